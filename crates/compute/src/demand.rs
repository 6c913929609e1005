//! S222: this node's share of the nodes that the cluster's load needs. The sum of all shares is what a scaler should run.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{now, sleep, time_busy};

/// Of a thread's time. The rest is for bursts, uneven shares and a failed node's keys.
const WANTED_BUSYNESS: f64 = 0.55;
const STEP: Duration = Duration::from_secs(1);
/// Enough to even out a cycle or a move, and few enough that a scaler sees a rise at its next look.
const STEPS: usize = 10;

/// Keeps `share` up to date, in processes that have so many `threads`.
pub async fn follow(share: Rc<Cell<f64>>, threads: usize) {
    let mut readings = VecDeque::from([(now(), time_busy())]);
    loop {
        sleep(STEP).await;
        let (began, busy_before) = readings[0];
        let busyness = time_busy().saturating_sub(busy_before).div_duration_f64(began.elapsed());
        share.set(busyness.min(1.0) / WANTED_BUSYNESS / threads as f64);
        if readings.len() == STEPS {
            readings.pop_front();
        }
        readings.push_back((now(), time_busy()));
    }
}
