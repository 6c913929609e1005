//! Logs, on standard error.

use std::io::{self, IsTerminal, Write};
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result, ensure};
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

/// Enough for a takeover of every partition.
const MOST_WAITING_LINES: usize = 32_768;

static QUEUE: Mutex<Option<WorkerGuard>> = Mutex::new(None);
static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
#[group(skip)]
pub struct Args {
    /// What to log: a level, or a list such as `warn,tenure_control=debug`
    #[arg(long, global = true, value_name = "FILTER", default_value = "info", value_delimiter = ',', value_parser = directive)]
    log: Vec<String>,
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

/// The library takes any other word, such as `warning`, for a module's name, and would then log nothing.
fn directive(text: &str) -> Result<String> {
    ensure!(
        text.parse::<LevelFilter>().is_ok() || text.contains('=') || text.starts_with("tenure"),
        "expected error, warn, info, debug, trace, off or MODULE=LEVEL"
    );
    Ok(text.replace(' ', ""))
}

/// A node's lines go through a queue, so that it never waits for their reader.
pub fn start(args: Args, is_node: bool) -> Result<()> {
    let filter = EnvFilter::try_new(args.log.join(",")).context("cannot understand --log")?;
    let writer = if is_node { queue() } else { BoxMakeWriter::new(io::stderr) };
    // A full disk under the log must not stop a node.
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer).log_internal_errors(false);
    match args.log_format {
        Format::Text => logs.with_ansi(io::stderr().is_terminal()).init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
    Ok(())
}

/// Gives the lines that wait a second to be written.
pub fn finish() {
    QUEUE.lock().expect("no thread panics with it").take();
}

fn queue() -> BoxMakeWriter {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MOST_WAITING_LINES).thread_name("log");
    let (queue, guard) = builder.finish(Output { reported_drops: 0 });
    DROPPED.get_or_init(|| queue.error_counter());
    QUEUE.lock().expect("no thread panics with it").replace(guard);
    BoxMakeWriter::new(queue)
}

struct Output {
    reported_drops: usize,
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Not through `Stderr`, whose lock a panic would wait for. A line that cannot be written is given up.
        Ok(rustix::io::retry_on_intr(|| rustix::io::write(io::stderr(), bytes)).unwrap_or(bytes.len()))
    }

    /// Called whenever the queue has emptied.
    fn flush(&mut self) -> io::Result<()> {
        let dropped = DROPPED.get().map_or(0, ErrorCounter::dropped_lines);
        let lines = dropped - std::mem::replace(&mut self.reported_drops, dropped);
        if lines > 0 {
            tracing::warn!(lines, "dropped lines of this log, because its reader fell behind");
        }
        Ok(())
    }
}
