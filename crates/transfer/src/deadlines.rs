//! Carrying an import's deadlines from the source's clock to the cluster's time. This machine's clock has no say.

use std::time::Instant;

use anyhow::{Context, Result};
use tenure_resp::Value;

use crate::cluster::Cluster;

/// A source whose clock is this close to the cluster's has its deadlines copied exactly.
pub(crate) const AGREEMENT_MS: i64 = 1000;

/// What the clock that a batch's deadlines go by showed, at some instant after `asked`.
pub(crate) struct SourceTime {
    pub unix_ms: i64,
    pub asked: Instant,
}

impl SourceTime {
    /// Leaves each key and field the time that it had left at the source. False if the two clocks were read too far apart.
    pub fn translate<'a>(
        &self,
        deadlines: impl Iterator<Item = &'a mut u64>,
        cluster: &mut Cluster,
    ) -> Result<bool> {
        let lag_ms = time_of(cluster)? - self.unix_ms;
        let apart_ms = self.asked.elapsed().as_millis() as i64;
        if apart_ms > AGREEMENT_MS {
            return Ok(false);
        }
        if !(-AGREEMENT_MS..=AGREEMENT_MS + apart_ms).contains(&lag_ms) {
            deadlines.for_each(|ms| *ms = (*ms as i64).saturating_add(lag_ms).max(1) as u64);
        }
        Ok(true)
    }
}

/// In Unix milliseconds.
pub(crate) fn time_of(cluster: &mut Cluster) -> Result<i64> {
    let reply = cluster.pipeline(&[0], |_, connection| connection.queue(&["TIME"]))?;
    unix_ms(&reply[0]).context("the reply to TIME is malformed")
}

pub(crate) fn unix_ms(time: &Value) -> Option<i64> {
    let [seconds, micros] = time.as_array()? else { return None };
    let number = |value: &Value| value.as_text()?.parse::<i64>().ok();
    Some(number(seconds)? * 1000 + number(micros)? / 1000)
}
