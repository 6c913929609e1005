//! `tenure costs`.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use tenure_compute::LONGEST_LOOK;

use crate::flags::PoolArgs;
use crate::survey::{self, Surveyor};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    #[command(flatten)]
    survey: survey::Args,
    /// How long to watch, up to a minute
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = humantime::parse_duration)]
    watch: Duration,
    /// Each list has the N costliest by time, and the N costliest by bytes
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    rows: u16,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let spans = Duration::from_millis(1)..=LONGEST_LOOK;
    ensure!(spans.contains(&args.watch), "--watch must be from 1ms to {}s", LONGEST_LOOK.as_secs());
    let trust = args.pool.trust.load()?;
    args.pool.with_pool(async move |pool| {
        pool.keep_to_one_side();
        let costs = Surveyor::new(pool, &args.survey, trust)?.costs(args.watch, args.rows.into()).await?;
        let text = if args.json { serde_json::to_string_pretty(&costs)? } else { costs.to_string() };
        Ok(writeln!(io::stdout(), "{}", text.trim_end())?)
    })
}
