//! What the types do to a collection, a change at a time.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_collections::{Collection, Direction, KeyBuffer, Misses, Result, scattered};

const BY_MEMBER: u8 = 0;
const BY_SCORE: u8 = 1;
/// A city is 2^16 steps across, which at 0.6 m is 39 km.
const CITY_BITS: u32 = 16;
/// About 40 m.
const MOVE_STEPS: i32 = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A geo set, in which a random driver moves a little.
    Positions,
    /// A sorted set, in which each driver in turn gets the present time.
    Pings,
    /// A hash, in which a random field gets a new value.
    Fields,
    /// A list, which is pushed to and popped in turn.
    Queue,
    /// A stream, which only grows.
    Appends,
}

pub struct Workload {
    pub kind: Kind,
    pub members: u32,
    /// Of a member's name in a sorted set, and otherwise of a value.
    pub item_bytes: usize,
    places: Vec<(u16, u16)>,
    dice: ChaCha8Rng,
    clock: u64,
}

/// One change, which can be run again.
pub enum Step {
    Score(Vec<u8>, u64),
    Field(KeyBuffer, Vec<u8>),
    Push(u64, Vec<u8>),
    Pop,
}

/// Neighbouring cells of one size are ranges of this number.
fn geohash((x, y): (u16, u16)) -> u64 {
    let spread = |n: u16| (0..CITY_BITS).map(|bit| u64::from(n >> bit & 1) << (2 * bit)).sum::<u64>();
    ((0xa5a5a << 32 | spread(x) << 1 | spread(y)) as f64).to_bits()
}

impl Workload {
    pub fn new(kind: Kind, members: u32, item_bytes: usize) -> Workload {
        let mut dice = ChaCha8Rng::seed_from_u64(members.into());
        let places = (0..members).map(|_| dice.random()).collect();
        Workload { kind, members, item_bytes, places, dice, clock: 0 }
    }

    pub fn any(&mut self) -> u32 {
        self.dice.random_range(0..self.members)
    }

    fn name(&self, member: u32) -> Vec<u8> {
        format!("{member:0>width$}", width = self.item_bytes).into_bytes()
    }

    pub fn key(&self, member: u32) -> KeyBuffer {
        match self.kind {
            Kind::Positions | Kind::Pings => scattered(&self.name(member)),
            Kind::Fields => scattered(format!("field:{member}").as_bytes()),
            Kind::Queue | Kind::Appends => (self.clock - u64::from(member) % 100).to_be_bytes()[..].into(),
        }
    }

    /// Adds the member, or changes it.
    pub fn write(&mut self, member: u32) -> Step {
        self.clock += 1;
        match self.kind {
            Kind::Positions => {
                let mut moved = |at: u16| {
                    at.saturating_add_signed(self.dice.random_range(-MOVE_STEPS..=MOVE_STEPS) as i16)
                };
                let (x, y) = self.places[member as usize];
                self.places[member as usize] = (moved(x), moved(y));
                Step::Score(self.name(member), geohash(self.places[member as usize]))
            }
            Kind::Pings => {
                Step::Score(self.name(member), ((1_800_000_000_000 + self.clock) as f64).to_bits())
            }
            Kind::Fields => Step::Field(self.key(member), vec![self.clock as u8; self.item_bytes]),
            Kind::Queue | Kind::Appends => Step::Push(self.clock, vec![0; self.item_bytes]),
        }
    }

    pub fn step(&mut self, number: u64) -> Step {
        let member =
            if self.kind == Kind::Pings { (number % u64::from(self.members)) as u32 } else { self.any() };
        if self.kind == Kind::Queue && number % 2 == 1 { Step::Pop } else { self.write(member) }
    }

    /// The nine cells around a driver, of a size that holds 5 to 20 drivers each.
    pub fn cells(&mut self) -> Vec<[[u8; 8]; 2]> {
        let bits = CITY_BITS - ((self.members / 5).max(16).ilog2() / 2).min(CITY_BITS);
        let (member, last) = (self.any() as usize, ((1_u32 << bits) - 1) as u16);
        let around = |at: u16| [-1, 0, 1].map(|by: i32| (i32::from(at & !last) + (by << bits)) as u16);
        let (xs, ys) = (around(self.places[member].0), around(self.places[member].1));
        let corners = xs.into_iter().flat_map(|x| ys.map(|y| (x, y)));
        corners
            .map(|(x, y)| [geohash((x, y)), geohash((x | last, y | last)) + 1].map(u64::to_be_bytes))
            .collect()
    }
}

/// Returns how many drivers are in the cells.
pub fn search(collection: &Collection<'_>, cells: &[[[u8; 8]; 2]]) -> Result<usize> {
    let (mut count, mut misses) = (0, Misses::default());
    for [start, end] in cells {
        let mut drivers = collection.range(BY_SCORE, start, Some(end), Direction::Up)?;
        misses.note(drivers.try_for_each(|pair| pair.map(|_| count += 1)))?;
    }
    misses.end().map(|()| count)
}

impl Step {
    pub fn run(&self, on: &mut Collection<'_>) -> Result<()> {
        match self {
            Step::Score(name, score) => {
                let (key, score) = (scattered(name), score.to_be_bytes());
                let ordered = |score: &[u8]| score.iter().chain(name).copied().collect::<KeyBuffer>();
                let old = on.get(BY_MEMBER, &key)?.map(ordered);
                if let Some(old) = old {
                    on.remove_present(BY_SCORE, &old)?;
                    on.remove_present(BY_MEMBER, &key)?;
                }
                on.put_new(BY_MEMBER, &key, &score)?;
                on.put_new(BY_SCORE, &ordered(&score), &[])
            }
            Step::Field(key, value) => on.put(0, key, value).map(drop),
            Step::Push(place, value) => on.put_new(0, &place.to_be_bytes(), value),
            Step::Pop => {
                on.at(0, 0)?;
                on.remove_ranks(0, 0..1).map(drop)
            }
        }
    }
}
