//! `tenure top`: `status`, redrawn, with the busiest nodes first.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use rustix::termios::tcgetwinsize;
use tenure_host::{now, sleep_until};

use crate::flags::PoolArgs;
use crate::survey::{self, Surveyor};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    #[command(flatten)]
    survey: survey::Args,
    /// The time between frames
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Stop after this many [default: run until Ctrl-C]
    #[arg(long, value_name = "N")]
    frames: Option<u64>,
}

pub fn run(args: Args) -> Result<()> {
    let trust = args.pool.trust.load()?;
    args.pool.with_pool(async move |pool| {
        pool.keep_to_one_side();
        let (mut surveyor, mut due) = (Surveyor::new(pool, &args.survey, trust)?, now());
        for _ in 0..args.frames.unwrap_or(u64::MAX) {
            sleep_until(due).await;
            due = now() + args.interval;
            let text = surveyor.survey().await.busiest_first().to_string();
            match tcgetwinsize(io::stdout()) {
                Ok(window) if window.ws_row > 1 => {
                    let visible: Vec<&str> = text.lines().take(usize::from(window.ws_row) - 1).collect();
                    writeln!(io::stdout(), "{CLEAR_SCREEN}{}", visible.join("\n"))?;
                }
                _ => writeln!(io::stdout(), "{text}")?,
            }
        }
        Ok(())
    })
}
