//! M2: how many partitions this worker has room to receive at once. Pure.
//!
//! Only the receiver knows what a move costs it, and nothing else limits how long one may take. Moves that are slow
//! because they crowd one another or the requests need fewer at a time. Those that are slow because the pool is far away
//! need more. So a move counts as slow only if its loading took far longer than its round trips should. The wait for the
//! giver does not count: one that is overloaded needs relief all the sooner.

use std::time::Duration;

use tenure_host::Instant;

pub const FIRST_ROOM: u8 = 1;
const MOST_ROOM: u8 = 32;
const SLOW: Duration = Duration::from_millis(250);
/// Loading takes under half as many, one after another.
const ROUND_TRIPS: u32 = 24;
/// A worker that could not receive a partition has no room for this long, so that its moves go elsewhere. Each failure
/// in a row adds as much again, or a few such workers could pass a partition round among them for ever.
const REST: Duration = Duration::from_secs(3);
const MOST_RESTS: u32 = 5;
/// Later moves may meet quite another load.
const MEMORY: Duration = Duration::from_secs(10);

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

    /// `round_trip` is the pool's when nothing queues.
    pub fn after_arrival(self, took: Duration, round_trip: Duration, now: Instant) -> Intake {
        let room = match self.room(now) {
            0 => return self,
            room if took < SLOW.max(ROUND_TRIPS * round_trip) => room + 1,
            room => room / 2,
        };
        Intake { room: room.clamp(FIRST_ROOM, MOST_ROOM), failures: 0, holds_until: now + MEMORY }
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

    /// The most room in the later of many rounds of moves, which take `millis(how many there are)`.
    fn room(round_trip_ms: u64, millis: impl Fn(u64) -> u64) -> u8 {
        let (mut intake, mut now) = (Intake::default(), Instant(0));
        let mut round = || {
            let moves = intake.room(now);
            let [took, round_trip] = [millis(moves.into()), round_trip_ms].map(Duration::from_millis);
            now = now + took;
            (0..moves).for_each(|_| intake = intake.after_arrival(took, round_trip, now));
            moves
        };
        (0..20).map(|_| round()).skip(10).max().unwrap()
    }

    #[test]
    fn a_distant_pool_gets_many_moves_at_once_and_a_narrow_link_few() {
        assert_eq!(room(150, |_| 2000), MOST_ROOM);
        assert_eq!([50, 700, 20_000].map(|each| room(1, |moves| each * moves)), [8, 1, 1]);
    }

    #[test]
    fn a_worker_that_fails_has_no_room_for_a_while() {
        let intake = Intake::default().after_failure(Instant(0));
        assert_eq!([Instant(0), Instant(0) + REST].map(|now| intake.room(now)), [0, FIRST_ROOM]);
        let again = intake.after_failure(Instant(0) + REST);
        assert_eq!([2, 3].map(|rests| again.room(Instant(0) + REST * rests)), [0, FIRST_ROOM]);
    }
}
