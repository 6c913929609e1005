//! `tenure status`.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;
use tenure_archive::Summary;
use tenure_transfer::standby;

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
    /// The cluster is kept by `tenure standby`: also show its lag
    #[arg(long)]
    standby: bool,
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
    standby: Option<standby::Summary>,
    /// Likewise.
    standby_error: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let trust = args.pool.trust.load()?;
    let (survey, standby, pool_id) = args.pool.with_pool(async move |pool| {
        pool.keep_to_one_side();
        let mut surveyor = Surveyor::new(pool.clone(), &args.survey, trust)?;
        let survey = surveyor.survey().await;
        let standby = args.standby.then(|| surveyor.standby(&survey)).transpose();
        for member in pool.unrecorded_members().into_iter().filter(|_| !args.json) {
            tracing::warn!(
                "memory node {member} does not answer at its recorded address. If it has moved, run `tenure move-memory`"
            );
        }
        Ok((survey, standby, pool.layout().pool_id))
    })?;
    let archive = args.archive.map(|url| Summary::read(&url, &format!("{pool_id:032x}"))).transpose();
    let [archive_error, standby_error] =
        [archive.as_ref().err(), standby.as_ref().err()].map(|error| error.map(|error| format!("{error:#}")));
    let (archive, standby) = (archive.unwrap_or_default(), standby.unwrap_or_default());
    let status = Status { survey, archive, archive_error, standby, standby_error };
    if args.json {
        return Ok(writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&status)?)?);
    }
    writeln!(io::stdout(), "{}", status.survey.to_string().trim_end())?;
    let errors =
        [status.archive_error, status.standby_error].into_iter().flatten().map(|error| format!("! {error}"));
    let summaries = [status.archive.map(|it| it.to_string()), status.standby.map(|it| it.to_string())];
    Ok(summaries
        .into_iter()
        .flatten()
        .chain(errors)
        .try_for_each(|text| writeln!(io::stdout(), "\n{text}"))?)
}
