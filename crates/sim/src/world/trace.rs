//! A run's story on standard output: the nodes' own logs and the simulator's, with true time and thread.

use std::fmt::{self, Arguments};

use tracing::subscriber::DefaultGuard;
use tracing_subscriber::fmt::format::Writer;

use super::{World, hooks};

impl World {
    pub fn note(&self, text: Arguments<'_>) {
        if self.tracing {
            println!("{} {text}", self.whereabouts());
        }
    }

    fn whereabouts(&self) -> String {
        let running = self.running.borrow();
        format!("{:10.6} {:<12}", self.now().as_secs_f64(), running.last().map_or("", |thread| &thread.name))
    }
}

pub fn subscribe() -> DefaultGuard {
    let timer: fn(&mut Writer<'_>) -> fmt::Result =
        |writer| writer.write_str(&hooks::installed().map(|world| world.whereabouts()).unwrap_or_default());
    let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).with_timer(timer);
    tracing::subscriber::set_default(subscriber.finish())
}
