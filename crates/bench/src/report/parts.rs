//! The file that each of several generators writes, and their merging.
//!
//! It is JSON, `[version, measurement]`, in gzip, which supplies the checksum.

use std::fs::File;
use std::io::{Write, read_to_string};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::de::IgnoredAny;

use super::Measurement;
use crate::check::check_across_parts;
use crate::history::Micros;

const VERSION: u32 = 2;

pub fn encode(measurement: &Measurement) -> Result<Vec<u8>> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
    encoder.write_all(&serde_json::to_vec(&(VERSION, measurement))?)?;
    Ok(encoder.finish()?)
}

fn read(path: &Path) -> Result<Measurement> {
    let json = read_to_string(GzDecoder::new(File::open(path)?))?;
    let (version, _): (u32, IgnoredAny) = serde_json::from_str(&json)?;
    ensure!(version == VERSION, "it has version {version}, and this build reads version {VERSION}");
    Ok(serde_json::from_str::<(u32, Measurement)>(&json)?.1)
}

pub fn merge(paths: &[PathBuf], clock_skew: Micros) -> Result<Measurement> {
    let parts =
        paths.iter().map(|path| read(path).with_context(|| format!("cannot read {}", path.display())));
    let mut parts = parts.collect::<Result<Vec<_>>>()?;
    parts.sort_by_key(|part| part.plan.keys.part.index);
    let identity = |Measurement { plan, .. }: &Measurement| {
        (plan.start_at, plan.warmup, plan.end, plan.keys.ordinary, plan.keys.part.count, plan.events.clone())
    };
    let first = parts.first().context("no part was given")?;
    ensure!(
        parts.iter().all(|part| identity(part) == identity(first)),
        "these are not parts of the same run"
    );
    let (indexes, count): (Vec<_>, _) =
        (parts.iter().map(|part| part.plan.keys.part.index).collect(), first.plan.keys.part.count);
    ensure!(indexes.iter().copied().eq(0..count), "the run had {count} parts, but these are {indexes:?}");

    let evidence: Vec<_> = parts.iter().map(|part| &part.evidence).collect();
    let across = check_across_parts(&evidence, clock_skew);
    let whole = parts.into_iter().reduce(|whole, part| Measurement {
        timing: whole.timing.merge(part.timing),
        incidents: whole.incidents.merge(part.incidents),
        findings: whole.findings.merge(part.findings),
        keys_unread: whole.keys_unread + part.keys_unread,
        ..whole
    });
    let whole = whole.expect("there is a first part");
    Ok(Measurement { findings: whole.findings.merge(across), merged: true, ..whole })
}
