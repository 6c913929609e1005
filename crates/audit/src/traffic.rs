//! What one client asks for next.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::command::{Answer, Command, FIELDS, Request, Side};
use crate::text::{Piece, Text};

/// Writes go to a window of groups that slides on. So few writes of unknown outcome pile up in any group,
/// which keeps the check quick, and the groups left behind must survive checkpoints and cleaning.
const WINDOW: u32 = 96;
const GROUPS_A_SECOND: f64 = 24.0;
/// Outside the window: it has only its counter.
pub const HOT_GROUP: u32 = u32::MAX;

pub struct Traffic {
    pub random: SmallRng,
    largest_value: u32,
    /// The latest value read from a left string, and its group: something for `IFEQ` to match.
    seen: Option<(u32, Text)>,
}

/// Every group below this may have been written.
pub fn group_count(elapsed: Duration) -> u32 {
    WINDOW + (elapsed.as_secs_f64() * GROUPS_A_SECOND) as u32
}

pub fn read_everything() -> Request {
    Request::Transaction(vec![Command::GetBoth, Command::GetCounter, Command::GetFields, Command::GetLock])
}

impl Traffic {
    pub fn new(seed: u64, largest_value: u32) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), largest_value, seen: None }
    }

    pub fn observe(&mut self, group: u32, request: &Request, answer: &Answer) {
        if let (Request::Single(Command::Get(Side::Left)), Answer::Text(text)) = (request, answer) {
            self.seen = Some((group, text.clone()));
        }
    }

    pub fn live_group(&mut self, elapsed: Duration) -> u32 {
        group_count(elapsed) - self.random.random_range(1..=WINDOW)
    }

    /// Up to three requests for one group.
    pub fn burst(&mut self, elapsed: Duration, unix_ms: u64) -> (u32, Vec<Request>) {
        if self.random.random_ratio(1, 5) {
            let group = self.random.random_range(0..group_count(elapsed));
            return (group, vec![Request::Single(self.read())]);
        }
        if let Some((group, old)) = self.seen.take() {
            return (group, vec![Request::Single(Command::SetIfEqual(Side::Left, self.piece(), old))]);
        }
        let count = self.random.random_range(1..=3);
        (self.live_group(elapsed), (0..count).map(|_| self.request(unix_ms)).collect())
    }

    pub fn hot_pipeline(&mut self) -> Vec<(u32, Request)> {
        let mut requests = vec![(HOT_GROUP, Request::Single(Command::GetCounter)); 128];
        requests[self.random.random_range(0..128)].1 = Request::Single(Command::Increment(1));
        requests
    }

    pub fn watched_writes(&mut self) -> Vec<Command> {
        vec![Command::Set(Side::Left, self.piece()), Command::Increment(self.step())]
    }

    fn request(&mut self, unix_ms: u64) -> Request {
        match self.random.random_range(0..20) {
            0..8 => Request::Single(self.read()),
            8..18 => Request::Single(self.write(unix_ms)),
            18 => Request::Transaction(vec![self.write(unix_ms), self.read(), self.write(unix_ms)]),
            _ => read_everything(),
        }
    }

    fn read(&mut self) -> Command {
        match self.random.random_range(0..6) {
            0..2 => Command::Get(self.side()),
            2 => Command::GetBoth,
            3 => Command::GetCounter,
            4 => Command::GetFields,
            _ => Command::GetLock,
        }
    }

    fn write(&mut self, unix_ms: u64) -> Command {
        let field = self.random.random_range(0..FIELDS.len());
        match self.random.random_range(0..12) {
            0..2 => Command::Set(self.side(), self.piece()),
            2 => Command::SetIfAbsent(self.side(), self.piece()),
            3 => Command::Append(self.side(), self.piece_of_up_to(200)),
            4 => Command::Delete(self.side()),
            5 => Command::SetBoth(self.piece(), self.piece()),
            6..8 => Command::Increment(self.step()),
            8 => Command::SetField(field, self.piece_of_up_to(3000)),
            9 => Command::DeleteField(field),
            _ => Command::Lock {
                holder: self.piece_of_up_to(50),
                // From 4 ms to 16 s: some expire under contention, others after their group is left behind.
                until_unix_ms: unix_ms + (1 << self.random.random_range(2..15)),
                if_absent: self.random.random(),
            },
        }
    }

    fn side(&mut self) -> Side {
        if self.random.random() { Side::Left } else { Side::Right }
    }

    /// Different each time, so that a count shows which increments it holds.
    fn step(&mut self) -> i64 {
        self.random.random_range(1..1 << 32)
    }

    fn piece(&mut self) -> Piece {
        let limit = match self.random.random_range(0..1000) {
            0..2 => self.largest_value,
            2..60 => 40_000,
            60..400 => 2000,
            _ => 40,
        };
        self.piece_of_up_to(limit)
    }

    fn piece_of_up_to(&mut self, bytes: u32) -> Piece {
        let filler_bytes = self.random.random_range(0..=bytes.min(self.largest_value));
        Piece { id: self.random.random(), filler_bytes }
    }
}
