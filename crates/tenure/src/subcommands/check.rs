//! `tenure check`.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tenure_partition::{Report, SpaceReport};

use crate::flags::PoolArgs;
use crate::table::table;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let report = args.pool.with_pool(async |pool| Ok(tenure_partition::check(&pool).await?))?;
    let text = if args.json { serde_json::to_string_pretty(&report)? } else { describe(&report) };
    let written = writeln!(io::stdout(), "{}", text.trim_end());
    ensure!(report.problems.is_empty(), "the pool has {} problems", report.problems.len());
    Ok(written?)
}

fn describe(report: &Report) -> String {
    let row = |(member, space): (&u16, &SpaceReport)| {
        let SpaceReport { total, free, reserved, used, pending, orphaned, stranded, invalid, live_bytes } =
            *space;
        format!(
            "{member}\t{total}\t{free}\t{reserved}\t{used}\t{pending}\t{orphaned}\t{stranded}\t{invalid}\t{}",
            ByteSize(live_bytes)
        )
    };
    let heading =
        "MEMORY\tSEGMENTS\tFREE\tRESERVED\tUSED\tPENDING\tORPHANED\tSTRANDED\tINVALID\tCHECKPOINTED";
    let way_forward =
        |member| format!("`tenure accept-loss --member {member}` gives up what that memory node lacks.");
    let verdict: Vec<_> =
        report.problems.iter().cloned().chain(report.damaged_members.iter().map(way_forward)).collect();
    format!(
        "{} keys in checkpoints, and {} records logged since. Segments are {}, and {} of them has one copy.\n{}\n{}{}",
        report.checkpointed_keys,
        report.logged_records,
        ByteSize(report.segment_bytes.into()),
        ByteSize(report.single_copy_bytes),
        table(heading, report.space.iter().map(row)),
        report.absences.iter().map(|absence| format!("! {absence}\n")).collect::<String>(),
        if verdict.is_empty() { "The pool is sound.".into() } else { verdict.join("\n") },
    )
}
