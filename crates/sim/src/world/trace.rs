//! A run's story on standard output: the nodes' own logs and the simulator's, with true time and thread.

use std::fmt::{self, Arguments};

use tracing::subscriber::DefaultGuard;
use tracing::{Event, Subscriber};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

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

struct Moves;

impl<S: Subscriber> Layer<S> for Moves {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if event.metadata().fields().field("partition").is_some()
            && let Some(world) = hooks::installed()
            && let Some(thread) = world.running.borrow().last()
        {
            world.health.read(event, thread.process.machine, world.now());
        }
    }
}

pub fn subscribe(prints: bool) -> DefaultGuard {
    let timer: fn(&mut Writer<'_>) -> fmt::Result =
        |writer| writer.write_str(&hooks::installed().map(|world| world.whereabouts()).unwrap_or_default());
    let story = prints.then(|| tracing_subscriber::fmt::layer().with_timer(timer));
    tracing::subscriber::set_default(tracing_subscriber::registry().with(Moves).with(story))
}
