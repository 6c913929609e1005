//! Random calls, and what they do to a collection and to plain maps.

use std::collections::BTreeMap;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tenure_collections::{Collection, Cursor, Direction, Map, Result};

pub type Pairs = Vec<(Vec<u8>, Vec<u8>)>;
pub const MAPS: [Map; 3] = [0, 1, 7];
/// Its values are short, so that its keys may be removed unread.
const SHORT_MAP: Map = 1;

#[derive(Clone, Debug)]
pub enum Call {
    Put(Vec<u8>, Vec<u8>),
    PutNew(Vec<u8>, Vec<u8>),
    Remove(Vec<u8>),
    RemovePresent(Vec<u8>),
    RemoveRanks(u64, u64),
    RemoveRange(Vec<u8>, Option<Vec<u8>>),
    Get(Vec<u8>),
    Rank(Vec<u8>),
    Range(Vec<u8>, Option<Vec<u8>>, Direction, u64),
    Ranks(u64, u64, Direction),
    At(u64),
}

#[derive(Debug, PartialEq)]
pub enum Answer {
    Number(u64),
    Pairs(Pairs),
}

#[derive(Default)]
pub struct Model(pub BTreeMap<Map, BTreeMap<Vec<u8>, Vec<u8>>>);

/// How one stretch of a test draws its calls.
#[derive(Clone, Copy)]
pub struct Traffic {
    pub keys: u32,
    pub put_share: f64,
    /// Puts go to the end, and removals to the start.
    pub is_queue: bool,
    pub prefix_bytes: usize,
}

impl Traffic {
    fn key(&self, dice: &mut ChaCha8Rng) -> Vec<u8> {
        match dice.random_range(0..self.keys) {
            0 => Vec::new(),
            number if number % 97 == 0 => format!("{number}{}", "l".repeat(700)).into_bytes(),
            number => format!("{}{number}", "p".repeat(self.prefix_bytes)).into_bytes(),
        }
    }

    pub fn draw(&self, dice: &mut ChaCha8Rng, model: &mut Model) -> (Map, Call) {
        let map = MAPS[dice.random_range(0..MAPS.len())];
        let (plain, mut key) = (model.0.entry(map).or_default(), self.key(dice));
        let end = dice.random_bool(0.7).then(|| self.key(dice));
        let direction = if dice.random() { Direction::Up } else { Direction::Down };
        let rank = dice.random_range(0..plain.len() as u64 + 2);
        let count = if dice.random_bool(0.03) { dice.random_range(0..500) } else { dice.random_range(0..6) };
        let length = if map != SHORT_MAP && dice.random_bool(0.1) { 800 } else { 20 };
        let value = vec![dice.random(); dice.random_range(0..length)];
        let call = match dice.random_range(0..15) {
            0 => Call::Get(key),
            1 => Call::Rank(key),
            2 => Call::Range(key, end, direction, count),
            3 => Call::Ranks(rank, rank + count, direction),
            4 => Call::At(rank),
            _ if dice.random_bool(self.put_share) => {
                if self.is_queue {
                    let last =
                        plain.keys().next_back().and_then(|last| last.strip_prefix(b"q")?.try_into().ok());
                    key = [&b"q"[..], &last.map_or(0, |last| u32::from_be_bytes(last) + 1).to_be_bytes()]
                        .concat();
                }
                if plain.contains_key(&key) || dice.random() {
                    Call::Put(key, value)
                } else {
                    Call::PutNew(key, value)
                }
            }
            _ if self.is_queue => Call::RemoveRanks(0, 1),
            5 if self.put_share < 0.5 => Call::RemoveRanks(rank, rank + count),
            6 if self.put_share < 0.1 && dice.random_bool(0.1) => Call::RemoveRange(key, end),
            _ if map == SHORT_MAP && plain.contains_key(&key) => Call::RemovePresent(key),
            _ => Call::Remove(key),
        };
        (map, call)
    }
}

fn collect(cursor: Cursor<'_>) -> Result<Answer> {
    cursor
        .map(|pair| pair.map(|(key, value)| (key.to_vec(), value.to_vec())))
        .collect::<Result<_>>()
        .map(Answer::Pairs)
}

impl Call {
    pub fn run(&self, map: Map, on: &mut Collection<'_>) -> Result<Answer> {
        let one = |pair: Option<(&[u8], &[u8])>| {
            Answer::Pairs(pair.iter().map(|(k, v)| (k.to_vec(), v.to_vec())).collect())
        };
        Ok(Answer::Number(match self {
            Call::Put(key, value) => on.put(map, key, value)?.into(),
            Call::PutNew(key, value) => on.put_new(map, key, value).map(|()| 1)?,
            Call::Remove(key) => on.remove(map, key)?.into(),
            Call::RemovePresent(key) => on.remove_present(map, key).map(|()| 1)?,
            Call::RemoveRanks(start, end) => on.remove_ranks(map, *start..*end)?,
            Call::RemoveRange(start, end) => on.remove_range(map, start, end.as_deref())?,
            Call::Rank(key) => on.rank(map, key)?,
            Call::Get(key) => return Ok(one(on.get(map, key)?.map(|value| (&key[..], value)))),
            Call::At(rank) => return on.at(map, *rank).map(one),
            Call::Range(start, end, direction, count) => {
                return collect(on.range(map, start, end.as_deref(), *direction)?.limit(*count));
            }
            Call::Ranks(start, end, direction) => return collect(on.ranks(map, *start..*end, *direction)?),
        }))
    }

    pub fn expect(&self, map: Map, model: &mut Model) -> Answer {
        let plain = model.0.entry(map).or_default();
        let rank = |key: &Vec<u8>| plain.range::<Vec<u8>, _>(..key).count() as u64;
        let end_rank = |end: &Option<Vec<u8>>| end.as_ref().map_or(u64::MAX, rank);
        let pairs = |start: u64, end: u64, direction, count: u64| {
            let within = plain.iter().take(end as usize).skip(start as usize);
            let own = |(key, value): (&Vec<u8>, &Vec<u8>)| (key.clone(), value.clone());
            match direction {
                Direction::Up => within.take(count as usize).map(own).collect::<Pairs>(),
                Direction::Down => within.rev().take(count as usize).map(own).collect(),
            }
        };
        let doomed = match self {
            Call::Put(key, value) | Call::PutNew(key, value) => {
                return Answer::Number(plain.insert(key.clone(), value.clone()).is_none().into());
            }
            Call::Remove(key) | Call::RemovePresent(key) => {
                return Answer::Number(plain.remove(key).is_some().into());
            }
            Call::Rank(key) => return Answer::Number(rank(key)),
            Call::Get(key) => {
                return Answer::Pairs(
                    plain.get(key).iter().map(|&value| (key.clone(), value.clone())).collect(),
                );
            }
            Call::At(rank) => return Answer::Pairs(pairs(*rank, rank + 1, Direction::Up, 1)),
            Call::Range(start, end, direction, count) => {
                return Answer::Pairs(pairs(rank(start), end_rank(end), *direction, *count));
            }
            Call::Ranks(start, end, direction) => {
                return Answer::Pairs(pairs(*start, *end, *direction, u64::MAX));
            }
            Call::RemoveRanks(start, end) => pairs(*start, *end, Direction::Up, u64::MAX),
            Call::RemoveRange(start, end) => pairs(rank(start), end_rank(end), Direction::Up, u64::MAX),
        };
        Answer::Number(doomed.iter().filter_map(|(key, _)| plain.remove(key)).count() as u64)
    }
}
