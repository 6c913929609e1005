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
        pool.keep_to_one_side();
        let survey = Surveyor::new(pool.clone(), &args.survey, trust)?.survey().await;
        for member in pool.unrecorded_members().into_iter().filter(|_| !args.json) {
            tracing::warn!(
                "memory node {member} does not answer at its recorded address. If it has moved, run `tenure move-memory`"
            );
        }
        let text = if args.json { serde_json::to_string_pretty(&survey)? } else { survey.to_string() };
        Ok(writeln!(io::stdout(), "{}", text.trim_end())?)
    })
}
