//! Sorted sets, sets, hashes and lists of up to thousands of members, in a few numbers.
//!
//! Members come in **batches**, which one command adds or removes whole. The batches' names and scores interleave, so a
//! command changes every part of a large collection, and one that is applied in part leaves a broken [`Run`].

use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::command::{Answer, Side};
use crate::wire::Reply;

const BATCH_SIZES: [u32; 6] = [1, 2, 12, 60, 250, 900];
const VERSIONS: u32 = 1 << 24;
const MARK: &str = "member:";
/// How many of a list's members a probe reads.
const WINDOW: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Sorted,
    Set,
    Hash,
    List,
}

pub const KINDS: [Kind; 4] = [Kind::Sorted, Kind::Set, Kind::Hash, Kind::List];

/// Consecutive members of a batch. The version is in their scores or values. A set has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Run {
    batch: usize,
    from: u32,
    to: u32,
    version: u32,
}

/// A list's runs are in its order, and the others' in that of their batches. With none, the key is absent.
pub type Collection = Vec<Run>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Add {
        batch: usize,
        version: u32,
    },
    /// A list loses as many from its front.
    Remove {
        batch: usize,
    },
    Delete,
    /// From this side to the other, as is `Copy`.
    Rename,
    Copy,
    Count,
    ReadAll,
    /// A rank, a presence, a value, or a list's members from that index on.
    Probe {
        batch: usize,
        index: u32,
    },
}

impl Kind {
    fn name(self, batch: usize, index: u32, version: u32) -> String {
        let version = if self == Self::List { version } else { 0 };
        format!("{MARK}{}:{index:03}:{batch}:{version}:{}", self as u8, ".".repeat(padding(batch, index)))
    }

    /// The score or the value, which a reply gives after the name.
    fn value(self, batch: usize, index: u32, version: u32) -> Option<String> {
        match self {
            Self::Sorted => Some(score(index, version).to_string()),
            Self::Hash => Some(format!("{:01$}", score(index, version), padding(batch, index))),
            Self::Set | Self::List => None,
        }
    }
}

fn padding(batch: usize, index: u32) -> usize {
    if (index as usize + batch) % 50 == 2 { 700 } else { index as usize % 20 }
}

fn score(index: u32, version: u32) -> i64 {
    i64::from(index) * i64::from(VERSIONS) + i64::from(version)
}

impl Action {
    pub fn random_read(random: &mut SmallRng) -> Self {
        let batch = random.random_range(0..BATCH_SIZES.len());
        match random.random_range(0..4) {
            0 => Self::Count,
            1 => Self::ReadAll,
            _ => Self::Probe { batch, index: random.random_range(0..BATCH_SIZES[batch]) },
        }
    }

    pub fn random_write(random: &mut SmallRng) -> Self {
        let batch = random.random_range(0..BATCH_SIZES.len()).min(random.random_range(0..9));
        match random.random_range(0..24) {
            0..14 => Self::Add { batch, version: random.random_range(0..VERSIONS) },
            14..21 => Self::Remove { batch },
            21 => Self::Delete,
            22 => Self::Rename,
            _ => Self::Copy,
        }
    }

    pub fn is_read(self) -> bool {
        matches!(self, Self::Count | Self::ReadAll | Self::Probe { .. })
    }

    pub fn names_both_sides(self) -> bool {
        matches!(self, Self::Rename | Self::Copy)
    }

    pub fn words(self, kind: Kind, side: Side, tag: &str) -> Vec<Vec<u8>> {
        let key = |side: Side| format!("{{{tag}}}:{kind:?}{}", side as u8);
        let line = |names: [&str; 4], rest: Vec<String>| {
            [names[kind as usize].into(), key(side)].into_iter().chain(rest).map(String::into_bytes).collect()
        };
        let name = |batch, index| kind.name(batch, index, 0);
        match (self, kind) {
            (Self::Add { batch, version }, _) => {
                let member = |index| {
                    let mut pair =
                        [Some(kind.name(batch, index, version)), kind.value(batch, index, version)];
                    pair.rotate_left((kind == Kind::Sorted).into());
                    pair.into_iter().flatten()
                };
                line(["ZADD", "SADD", "HSET", "RPUSH"], (0..BATCH_SIZES[batch]).flat_map(member).collect())
            }
            (Self::Remove { batch }, Kind::List) => line(["LPOP"; 4], vec![BATCH_SIZES[batch].to_string()]),
            (Self::Remove { batch }, _) => line(
                ["ZREM", "SREM", "HDEL", ""],
                (0..BATCH_SIZES[batch]).map(|it| name(batch, it)).collect(),
            ),
            (Self::Delete, _) => line(["DEL"; 4], Vec::new()),
            (Self::Rename, _) => line(["RENAME"; 4], vec![key(side.other())]),
            (Self::Copy, _) => line(["COPY"; 4], vec![key(side.other()), "REPLACE".into()]),
            (Self::Count, _) => line(["ZCARD", "SCARD", "HLEN", "LLEN"], Vec::new()),
            (Self::ReadAll, _) => {
                let rest =
                    ["0", "-1", "WITHSCORES"][..[3, 0, 0, 2][kind as usize]].iter().map(|&it| it.into());
                line(["ZRANGE", "SMEMBERS", "HGETALL", "LRANGE"], rest.collect())
            }
            (Self::Probe { index, .. }, Kind::List) => {
                line(["LRANGE"; 4], vec![index.to_string(), (index + WINDOW - 1).to_string()])
            }
            (Self::Probe { batch, index }, _) => {
                line(["ZRANK", "SISMEMBER", "HGET", ""], vec![name(batch, index)])
            }
        }
    }

    pub fn apply(self, kind: Kind, side: Side, sides: &mut [Collection; 2]) -> Answer {
        let (own, flag) = (&mut sides[side as usize], |is_set: bool| Answer::Number(is_set.into()));
        let find = |own: &Collection, batch| own.iter().position(|run| run.batch == batch);
        match (self, kind) {
            (Self::Add { batch, version }, _) => {
                let version = if kind == Kind::Set { 0 } else { version };
                let (run, before) = (Run { batch, from: 0, to: BATCH_SIZES[batch], version }, count(own));
                if kind == Kind::List {
                    own.push(run);
                    return Answer::Number(count(own));
                }
                own.retain(|run| run.batch != batch);
                own.insert(own.partition_point(|run| run.batch < batch), run);
                Answer::Number(count(own) - before)
            }
            (Self::Remove { .. }, Kind::List) if own.is_empty() => Answer::Nil,
            (Self::Remove { batch }, Kind::List) => {
                let front = slice(own, 0, BATCH_SIZES[batch]);
                *own = slice(own, BATCH_SIZES[batch], u32::MAX);
                answer_with(front)
            }
            (Self::Remove { batch }, _) => {
                Answer::Number(find(own, batch).map_or(0, |place| count(&[own.remove(place)])))
            }
            (Self::Delete, _) => flag(!std::mem::take(own).is_empty()),
            (Self::Rename, _) if own.is_empty() => Answer::NoSuchKey,
            (Self::Copy, _) if own.is_empty() => flag(false),
            (Self::Rename, _) => {
                sides[side.other() as usize] = std::mem::take(own);
                Answer::Ok
            }
            (Self::Copy, _) => {
                sides[side.other() as usize] = own.clone();
                flag(true)
            }
            (Self::Count, _) => Answer::Number(count(own)),
            (Self::ReadAll, _) => answer_with(own.clone()),
            (Self::Probe { index, .. }, Kind::List) => answer_with(slice(own, index, index + WINDOW)),
            (Self::Probe { batch, .. }, Kind::Set) => flag(find(own, batch).is_some()),
            (Self::Probe { batch, index }, _) => {
                let Some(Run { version, .. }) = find(own, batch).map(|place| own[place]) else {
                    return Answer::Nil;
                };
                let ahead =
                    |run: &Run| run.to.min(index + u32::from((run.version, run.batch) < (version, batch)));
                let rank = own.iter().map(ahead).sum::<u32>().into();
                Answer::Number(if kind == Kind::Sorted { rank } else { score(index, version) })
            }
        }
    }
}

fn count(runs: &[Run]) -> i64 {
    runs.iter().map(|run| i64::from(run.to - run.from)).sum()
}

fn slice(list: &[Run], from: u32, to: u32) -> Collection {
    let mut passed = 0;
    let part = |&run: &Run| {
        let within = |place: u32| run.from + place.saturating_sub(passed).min(run.to - run.from);
        let part = Run { from: within(from), to: within(to), ..run };
        passed += run.to - run.from;
        (part.from < part.to).then_some(part)
    };
    list.iter().filter_map(part).collect()
}

fn answer_with(runs: Collection) -> Answer {
    if runs.is_empty() { Answer::List(Vec::new()) } else { Answer::Members(runs) }
}

/// `None` if the array does not begin with a member.
pub fn read_members(replies: &[Reply]) -> Option<Answer> {
    let Some(Reply::Bulk(first)) = replies.first() else { return None };
    let kind = *KINDS.get(usize::from(first.strip_prefix(MARK.as_bytes())?.first()?.wrapping_sub(b'0')))?;
    let garbled = || Answer::Garbled(format!("a member of a {kind:?} is wrong, or out of order"));
    Some(runs_of(kind, replies).map_or_else(garbled, Answer::Members))
}

fn runs_of(kind: Kind, replies: &[Reply]) -> Option<Collection> {
    let width = 1 + usize::from(kind.value(0, 0, 0).is_some());
    let mut members = replies.chunks(width).map(|member| parse(kind, member)).collect::<Option<Vec<_>>>()?;
    if kind == Kind::Sorted && !members.is_sorted_by_key(|it| (it.from, it.version, it.batch)) {
        return None;
    }
    if kind != Kind::List {
        members.sort();
    }
    let follows =
        |one: &Run, next: &Run| (one.batch, one.version, one.to) == (next.batch, next.version, next.from);
    Some(members.chunk_by(follows).map(|run| Run { to: run[run.len() - 1].to, ..run[0] }).collect())
}

/// `None` unless every byte is right.
fn parse(kind: Kind, member: &[Reply]) -> Option<Run> {
    let text = |place| {
        if let Some(Reply::Bulk(bytes)) = member.get(place) { str::from_utf8(bytes).ok() } else { None }
    };
    let (name, value) = (text(0)?, text(1));
    let mut numbers = name.split(':').skip(2).map(|number| number.parse::<u32>().ok());
    let (index, batch, mut version) = (numbers.next()??, numbers.next()?? as usize, numbers.next()??);
    if let Some(value) = value {
        version = (value.parse::<u64>().ok()? % u64::from(VERSIONS)) as u32;
    }
    (name == kind.name(batch, index, version) && value == kind.value(batch, index, version).as_deref())
        .then_some(Run { batch, from: index, to: index + 1, version })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_missing_repeated_changed_or_misplaced_member_goes_unnoticed() {
        for kind in KINDS {
            let (add, mut sides) = (Action::Add { batch: 2, version: 7 }, Default::default());
            add.apply(kind, Side::Left, &mut sides);
            let right = Some(Action::ReadAll.apply(kind, Side::Left, &mut sides));
            let member =
                |index| [Some(kind.name(2, index, 7)), kind.value(2, index, 7)].into_iter().flatten();
            let read = |words: &[String]| {
                read_members(&Vec::from_iter(words.iter().map(|it| Reply::Bulk(it.clone().into()))))
            };
            let read_at = |indices: &[u32]| read(&Vec::from_iter(indices.iter().copied().flat_map(member)));
            let all = Vec::from_iter(0..BATCH_SIZES[2]);
            assert_eq!(read_at(&all), right);
            assert_ne!(read_at(&[&all[..5], &all[6..]].concat()), right);
            assert_ne!(read_at(&[&all[..6], &all[5..]].concat()), right);
            let has_no_order = matches!(kind, Kind::Set | Kind::Hash);
            assert_eq!(read_at(&[&all[6..], &all[..6]].concat()) == right, has_no_order);
            let words = Vec::from_iter(all.iter().copied().flat_map(member));
            for place in 0..words.len() {
                let mut changed = words.clone();
                changed[place].push('1');
                assert_ne!(read(&changed), right);
            }
        }
    }
}
