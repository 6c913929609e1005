//! `tenure check`.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tenure_partition::{Report, SpaceReport};

use super::patience::insist_on_answers;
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
    let (report, copies) = args.pool.with_pool(async |pool| {
        pool.keep_to_one_side();
        insist_on_answers(&pool, pool.members()).await?;
        Ok((tenure_partition::check(&pool).await?, pool.layout().copies))
    })?;
    let text = if args.json { serde_json::to_string_pretty(&report)? } else { describe(&report, copies) };
    let written = writeln!(io::stdout(), "{}", text.trim_end());
    ensure!(report.problems.is_empty(), "the pool has {} problems", report.problems.len());
    ensure!(report.is_sound(copies), "some copies are damaged, missing or out of reach");
    Ok(written?)
}

fn describe(report: &Report, copies: u32) -> String {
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
    let bad = |(member, count)| format!("Memory node {member} has {count} damaged or missing copies.");
    let mut verdict = Vec::from_iter(report.bad_copies.iter().map(bad));
    for (member, space) in report.space.iter().filter(|(_, space)| copies > 1 && space.invalid > 0) {
        verdict.push(format!("The header is invalid in {} segments of memory node {member}.", space.invalid));
    }
    if report.same_zone_bytes > 0 {
        let bytes = ByteSize(report.same_zone_bytes);
        verdict.push(format!(
            "{bytes} has both copies on one host or in one zone. `tenure repair` separates them."
        ));
    }
    verdict.extend(report.problems.iter().cloned().chain(report.damaged_members.iter().map(way_forward)));
    if report.is_sound(copies) {
        verdict.push("The pool is sound.".into());
    } else if report.problems.is_empty() {
        verdict.push("Every key can be read, but not everything has two sound copies. Start any memory node that is down, and run `tenure repair`.".into());
    }
    format!(
        "{} keys in checkpoints, and {} records logged since. Segments are {}, and {} of them has one copy.\n{}\n{}{}",
        report.checkpointed_keys,
        report.logged_records,
        ByteSize(report.segment_bytes.into()),
        ByteSize(report.single_copy_bytes),
        table(heading, report.space.iter().map(row)),
        report.absences.iter().map(|absence| format!("! {absence}\n")).collect::<String>(),
        verdict.join("\n"),
    )
}
