//! Every time constant on which a takeover depends.

use std::time::Duration;

/// Between beats, and between one heir's turn and the next's: long enough for a takeover's promises to land.
pub const BEAT: Duration = Duration::from_millis(40);
/// Between the beats of a worker that has no requests and watches none that has. It keeps an idle fleet cheap.
pub const IDLE_BEAT: Duration = Duration::from_millis(240);
/// The whole wait for an owner whose port refuses connections: just one look at its beat.
pub const HASTE: Duration = Duration::from_millis(5);
/// The wait for any other owner. Four beats, which leaves 50 ms of the 250 for the takeover itself.
pub const SILENCE: Duration = Duration::from_millis(150);
/// M47: the most that an owner adds to that because its packets have been held up. A frozen one is then still replaced within 1 s.
pub const MOST_FOR_HOLD_UPS: Duration = Duration::from_millis(300);
/// A memory node that owes an answer for this long is out of reach. TCP has by then sent the verb twice more.
pub const OUT_OF_REACH: Duration = Duration::from_millis(750);
/// The most that lateness adds to a wait, and the longest that anything unconfirmed is believed. It leaves a client
/// time for two time-outs within the promised 5 s.
pub const LONGEST: Duration = Duration::from_millis(1500);
