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

/// How far the source's clock is behind the cluster's, in milliseconds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lag(i64);

impl SourceTime {
    /// `None` if the two clocks were read too far apart.
    pub fn lag(&self, cluster: &mut Cluster) -> Result<Option<Lag>> {
        let lag_ms = time_of(cluster)? - self.unix_ms;
        let apart_ms = self.asked.elapsed().as_millis() as i64;
        let agree = (-AGREEMENT_MS..=AGREEMENT_MS + apart_ms).contains(&lag_ms);
        Ok((apart_ms <= AGREEMENT_MS).then_some(Lag(if agree { 0 } else { lag_ms })))
    }
}

impl Lag {
    /// Leaves a key or field the time that it had left at the source. A deadline of 0 means none.
    pub fn translate(self, deadline_ms: u64) -> u64 {
        if deadline_ms == 0 { 0 } else { (deadline_ms as i64).saturating_add(self.0).max(1) as u64 }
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
