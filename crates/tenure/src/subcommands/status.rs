//! `tenure status`.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;
use tenure_archive::Summary;

use crate::flags::PoolArgs;
use crate::survey::{self, Survey, Surveyor};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    #[command(flatten)]
    survey: survey::Args,
    /// Where `tenure archive` keeps the history: also show its lag, and the times that it covers
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    survey: Survey,
    archive: Option<Summary>,
    /// Why nothing is known of the archive that was named, if so.
    archive_error: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let trust = args.pool.trust.load()?;
    let (survey, pool_id) = args.pool.with_pool(async move |pool| {
        pool.keep_to_one_side();
        let survey = Surveyor::new(pool.clone(), &args.survey, trust)?.survey().await;
        for member in pool.unrecorded_members().into_iter().filter(|_| !args.json) {
            tracing::warn!(
                "memory node {member} does not answer at its recorded address. If it has moved, run `tenure move-memory`"
            );
        }
        Ok((survey, pool.layout().pool_id))
    })?;
    let archive = args.archive.map(|url| Summary::read(&url, &format!("{pool_id:032x}"))).transpose();
    let archive_error = archive.as_ref().err().map(|error| format!("{error:#}"));
    let status = Status { survey, archive: archive.unwrap_or_default(), archive_error };
    if args.json {
        return Ok(writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&status)?)?);
    }
    writeln!(io::stdout(), "{}", status.survey.to_string().trim_end())?;
    let error = status.archive_error.map(|error| format!("! {error}"));
    let archive = status.archive.map(|archive| archive.to_string()).or(error);
    Ok(archive.iter().try_for_each(|text| writeln!(io::stdout(), "\n{text}"))?)
}
