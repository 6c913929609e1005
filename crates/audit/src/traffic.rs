//! What one client asks for next.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::collection::{Action, KINDS};
use crate::command::{Answer, Command, FIELDS, Request, Side};
use crate::text::{Piece, Text};

/// Writes go to a window of groups that slides on. So few writes of unknown outcome pile up in any group,
/// which keeps the check quick, and the groups left behind must survive checkpoints and cleaning.
const WINDOW: u32 = 96;
const GROUPS_A_SECOND: f64 = 24.0;
/// Beyond any that the window reaches.
pub const FIRST_SENTRY_GROUP: u32 = 1 << 31;
/// Outside the window: only hot clients use it.
const HOT_GROUP: u32 = u32::MAX;

pub struct Traffic {
    pub random: SmallRng,
    largest_value: u32,
    has_collections: bool,
    /// The latest value read from a left string, and its group: something for `IFEQ` to match.
    seen: Option<(u32, Text)>,
}

/// Every group below this may have been written.
pub fn group_count(elapsed: Duration) -> u32 {
    WINDOW + (elapsed.as_secs_f64() * GROUPS_A_SECOND) as u32
}

pub fn read_everything() -> Request {
    Request::Transaction(vec![
        Command::GetBoth,
        Command::GetCounter,
        Command::GetFields,
        Command::GetLock,
        Command::GetDeadline,
    ])
}

pub fn read_collections() -> Request {
    let both = |kind| [Side::Left, Side::Right].map(|side| Command::Collection(kind, side, Action::ReadAll));
    Request::Transaction(KINDS.into_iter().flat_map(both).collect())
}

impl Traffic {
    pub fn new(seed: u64, largest_value: u32, has_collections: bool) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), largest_value, has_collections, seen: None }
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
            let write = match self.random.random_range(0..4) {
                0 => Command::DeleteIfEqual(Side::Left, old),
                _ => Command::SetIfEqual(Side::Left, self.piece(), old),
            };
            return (group, vec![Request::Single(write)]);
        }
        let count = self.random.random_range(1..=3);
        (self.live_group(elapsed), (0..count).map(|_| self.request(unix_ms)).collect())
    }

    /// Many reads of one key, and one write among them. Relays must notice a delete and an expiry too.
    pub fn hot_pipeline(&mut self, unix_ms: u64) -> Vec<(u32, Request)> {
        let (read, write) = match self.random.random_range(0..8) {
            0..4 => (Command::GetCounter, Command::Increment(1)),
            4..6 => (Command::Get(Side::Right), Command::Set(Side::Right, self.piece_of_up_to(200))),
            6 => (Command::Get(Side::Right), Command::Delete(Side::Right)),
            _ => (Command::GetLock, self.lock(unix_ms)),
        };
        let mut requests = vec![(HOT_GROUP, Request::Single(read)); 128];
        requests[self.random.random_range(0..128)].1 = Request::Single(write);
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

    /// Two times in three, if there are collections.
    fn on_collection(&mut self, action: fn(&mut SmallRng) -> Action) -> Option<Command> {
        (self.has_collections && self.random.random_ratio(2, 3)).then(|| {
            let kind = KINDS[self.random.random_range(0..KINDS.len())];
            Command::Collection(kind, self.side(), action(&mut self.random))
        })
    }

    fn read(&mut self) -> Command {
        if let Some(command) = self.on_collection(Action::random_read) {
            return command;
        }
        match self.random.random_range(0..15) {
            0..4 => Command::Get(self.side()),
            4..6 => Command::GetBoth,
            6..8 => Command::GetCounter,
            8..10 => Command::GetFields,
            10..12 => Command::GetLock,
            12 => Command::GetDeadline,
            13 => Command::Length(self.side()),
            _ => Command::CountBoth,
        }
    }

    fn write(&mut self, unix_ms: u64) -> Command {
        if let Some(command) = self.on_collection(Action::random_write) {
            return command;
        }
        let field = self.random.random_range(0..FIELDS.len());
        match self.random.random_range(0..47) {
            0..6 => Command::Set(self.side(), self.piece()),
            6..9 => Command::SetIfAbsent(self.side(), self.piece()),
            9..12 => Command::Append(self.side(), self.piece_of_up_to(200)),
            12..14 => Command::Delete(self.side()),
            14..17 => Command::SetBoth(self.piece(), self.piece()),
            17..23 => Command::Increment(self.step()),
            23..27 => Command::SetField(field, self.piece_of_up_to(3000)),
            27..30 => Command::DeleteField(field),
            30..36 => self.lock(unix_ms),
            36..38 => Command::SetDeadline(self.deadline(unix_ms)),
            38 => Command::Persist,
            39 => Command::SetEmpty(self.side()),
            40 => Command::Exchange(self.side(), self.piece()),
            41 => Command::Take(self.side()),
            42 => Command::Rename(self.side()),
            43 => Command::Copy(self.side()),
            44 => Command::SetBothIfAbsent(self.piece(), self.piece()),
            45 => Command::DeleteBoth,
            _ => Command::DeleteHash,
        }
    }

    fn lock(&mut self, unix_ms: u64) -> Command {
        Command::Lock {
            holder: self.piece_of_up_to(50),
            until_unix_ms: self.deadline(unix_ms),
            if_absent: self.random.random(),
        }
    }

    /// From 4 ms to 16 s away: some pass under contention, others after their group is left behind.
    fn deadline(&mut self, unix_ms: u64) -> u64 {
        unix_ms + (1 << self.random.random_range(2..15))
    }

    fn side(&mut self) -> Side {
        if self.random.random() { Side::Left } else { Side::Right }
    }

    /// Different each time, so that a count shows which increments it holds.
    pub fn step(&mut self) -> i64 {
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
