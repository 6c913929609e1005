//! `tenure status`.

use std::io::{self, Write};

use anyhow::Result;

use crate::flags::PoolArgs;
use crate::survey::{self, Surveyor};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    #[command(flatten)]
    survey: survey::Args,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let trust = args.pool.trust.load()?;
    args.pool.with_pool(async move |pool| {
        let survey = Surveyor::new(pool, &args.survey, trust)?.survey().await;
        let text = if args.json { serde_json::to_string_pretty(&survey)? } else { survey.to_string() };
        Ok(writeln!(io::stdout(), "{}", text.trim_end())?)
    })
}
