//! From a run's raw measurements to its timeline, chart and summary.

mod chart;
mod impact;
mod latencies;
mod parts;
mod summary;
mod timeline;
mod timing;

use std::fs;
use std::io::{Write, stdout};
use std::path::Path;

use anyhow::{Context, Result};
pub use latencies::Latencies;
pub use parts::merge;
use serde::{Deserialize, Serialize};
pub use summary::describe;
use timeline::Timeline;
pub use timing::Timing;

use crate::check::{Evidence, Findings};
use crate::client::Incidents;
use crate::plan::Plan;
use crate::scenario::Sample;

/// All that one generator, or several together, found.
#[derive(Serialize, Deserialize)]
pub struct Measurement {
    plan: Plan,
    timing: Timing,
    /// Only the first part takes these.
    samples: Vec<Sample>,
    incidents: Incidents,
    pub findings: Findings,
    pub evidence: Evidence,
    pub keys_unread: u64,
    pub crashes: Vec<String>,
    merged: bool,
}

impl Measurement {
    pub fn new(plan: Plan, timing: Timing, samples: Vec<Sample>, incidents: Incidents) -> Self {
        let (findings, evidence, crashes) = Default::default();
        Self { plan, timing, samples, incidents, findings, evidence, keys_unread: 0, crashes, merged: false }
    }
}

/// Writes the files, prints the summary, and returns whether the run was free of wrong answers and crashes.
pub fn publish(measurement: &Measurement, out: &Path) -> Result<bool> {
    let timeline = Timeline::of(measurement);
    let part = measurement.plan.keys.part;
    let files = if part.count > 1 && !measurement.merged {
        vec![(format!("part-{}.json.gz", part.index), parts::encode(measurement)?)]
    } else {
        let (json, svg) = (serde_json::to_vec_pretty(&timeline)?, chart::draw(&timeline)?);
        vec![("timeline.json".to_owned(), json), ("timeline.svg".to_owned(), svg.into_bytes())]
    };
    let mut text = summary::summarise(&timeline)?;
    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    for (name, bytes) in files {
        let path = out.join(name);
        fs::write(&path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
        crate::progress::say(&format!("wrote {}", path.display()));
    }
    text.insert(0, '\n');
    // A reader that has gone away must not turn a failed check into success.
    let _ = stdout().write_all(text.as_bytes());
    Ok(timeline.verdict.correct)
}
