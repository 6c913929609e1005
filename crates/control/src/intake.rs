//! M2: how many partitions this worker has room to receive at once. Pure.
//!
//! Nothing else limits how long a move may take. Moves that are slow because they crowd a link need fewer at a time. Those
//! that are slow because the pool is far away, or because requests queue everywhere, need more. Their time cannot tell
//! which, but the worker's other traffic can: links that carry far more than the moves are not crowded by them. So the
//! room is as many as would load in a moment, or as all that traffic amounts to in one, whichever is more.
//! The wait for the giver does not count: one that is overloaded needs relief all the sooner.

use std::time::Duration;

use tenure_host::{Instant, hooks};

pub const FIRST_ROOM: u8 = 2;
pub const MOST_ROOM: u8 = 128;
/// The longest that loading should take...
const MOMENT: Duration = Duration::from_millis(250);
/// ...unless the pool is so far away that this many round trips take longer. Loading takes under half as many.
const ROUND_TRIPS: u32 = 24;
/// What a move costs besides its loading: looks at the seats, and the first misses and appends.
const OTHER_BYTES: u64 = 16 << 10;
/// One move is a small sample, so it adds no more than this, and takes away no more than half.
const MOST_GROWTH: u8 = 7;
/// A worker that could not receive a partition has no room for this long, so that its moves go elsewhere. Each failure
/// in a row adds as much again, or a few such workers could pass a partition round among them for ever.
const REST: Duration = Duration::from_secs(3);
const MOST_RESTS: u32 = 5;
/// Later moves may meet quite another load.
const MEMORY: Duration = Duration::from_secs(10);

/// How a partition was loaded.
#[derive(Clone, Copy)]
pub struct Loading {
    pub took: Duration,
    /// The pool's, when nothing queues.
    pub round_trip: Duration,
    pub bytes: u64,
    /// How many moves were under way, with this one.
    pub moves: usize,
    /// All that the worker exchanged with the pool meanwhile.
    pub traffic: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Intake {
    room: u8,
    failures: u32,
    holds_until: Instant,
}

impl Intake {
    pub fn room(self, now: Instant) -> u8 {
        if now < self.holds_until { self.room } else { FIRST_ROOM }
    }

    pub fn after_arrival(self, loading: Loading, now: Instant) -> Intake {
        let Loading { took, round_trip, bytes, moves, traffic } = loading;
        let by_time = moves as f64 * MOMENT.max(ROUND_TRIPS * round_trip).div_duration_f64(took);
        let by_bytes = traffic as f64 / (bytes + OTHER_BYTES) as f64 * MOMENT.div_duration_f64(took);
        let wanted = if hooks::sabotaged("steering: M2") { by_time } else { by_time.max(by_bytes) };
        let room = match self.room(now) {
            0 => return self,
            room => (wanted as u8).clamp(room / 2, room + MOST_GROWTH),
        };
        Intake { room: room.clamp(1, MOST_ROOM), failures: 0, holds_until: now + MEMORY }
    }

    pub fn after_failure(self, now: Instant) -> Intake {
        if self.room(now) == 0 {
            return self;
        }
        let failures = MOST_RESTS.min(self.failures + 1);
        Intake { room: 0, failures, holds_until: now + REST * failures }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The room in each of twenty rounds of moves, which take `millis(how many there are)`. Each reads 100 KB.
    fn rooms(round_trip_ms: u64, clients_kb_a_second: u64, millis: impl Fn(u64) -> u64) -> Vec<u8> {
        let (mut intake, mut now) = (Intake::default(), Instant(0));
        let mut round = || {
            let moves = intake.room(now);
            let ms = millis(moves.into());
            let [took, round_trip] = [ms, round_trip_ms].map(Duration::from_millis);
            let traffic = 100_000 * u64::from(moves) + clients_kb_a_second * ms;
            let loading = Loading { took, round_trip, bytes: 100_000, moves: moves.into(), traffic };
            now = now + took;
            (0..moves).for_each(|_| intake = intake.after_arrival(loading, now));
            moves
        };
        (0..20).map(|_| round()).collect()
    }

    #[test]
    fn a_distant_pool_gets_many_moves_at_once_and_a_narrow_link_few() {
        assert_eq!(rooms(150, 0, |_| 2000)[19], MOST_ROOM);
        assert_eq!(rooms(8, 0, |_| 60)[3], MOST_ROOM);
        let most = |each| rooms(1, 50, |moves| each * moves).into_iter().skip(10).max().unwrap();
        assert_eq!([50, 700, 20_000].map(most), [5, 1, 1]);
    }

    #[test]
    fn moves_that_are_slow_among_many_requests_go_on() {
        assert!(rooms(3, 10_000, |_| 700)[19] >= 25);
    }

    #[test]
    fn moves_do_not_flood_a_link_that_requests_nearly_fill() {
        assert!(rooms(1, 900, |moves| 1000 * moves)[19] <= 2);
    }

    #[test]
    fn blaming_moves_for_any_slowness_is_noticed() {
        crate::testing::assert_noticed("M2", moves_that_are_slow_among_many_requests_go_on);
    }

    #[test]
    fn a_worker_that_fails_has_no_room_for_a_while() {
        let intake = Intake::default().after_failure(Instant(0));
        assert_eq!([Instant(0), Instant(0) + REST].map(|now| intake.room(now)), [0, FIRST_ROOM]);
        let again = intake.after_failure(Instant(0) + REST);
        assert_eq!([2, 3].map(|rests| again.room(Instant(0) + REST * rests)), [0, FIRST_ROOM]);
    }
}
