//! The ordinary commands that make a stored value again, in Valkey or Redis.

use tenure_collections::{Collection, Error, Map, Pair, Summary, member_of};

use crate::collection::MEMBERS;
use crate::keyed::hash::flat;
use crate::keyed::hash::mapped::decode;
use crate::keyed::sorted::decode_score;
use crate::stored::WHOLE;
use crate::{HASH, LIST, SET, SORTED_SET, STREAM, double_text, may_have_field_deadlines};

/// Of one command. It is even, so that pairs stay together.
const MOST_WORDS: usize = 1024;

pub(crate) struct Rebuilder<'a, E> {
    key: &'a [u8],
    parts: &'a [Collection<'a>],
    emit: Emit<'a, E>,
}

type Emit<'a, E> = &'a mut dyn FnMut(&[&[u8]]) -> Result<(), E>;

/// Gives `emit` each command, for a key that is absent. `parts`: a collection's, or the one value of a small hash.
pub fn rebuild<E: From<Error>>(
    key: &[u8],
    kind: u8,
    parts: &[impl AsRef<[u8]>],
    emit: Emit<'_, E>,
) -> Result<(), E> {
    if let (HASH, [value]) = (kind, parts) {
        let pairs = flat::decode(value.as_ref()).map_err(|_| Error::Damaged)?;
        let words = Vec::from_iter(pairs.iter().flat_map(|&(name, value)| [name, value]));
        return Rebuilder { key, parts: &[], emit }.say_all("HSET", &words);
    }
    let parts =
        parts.iter().map(|part| Collection::open(part.as_ref(), WHOLE)).collect::<Result<Vec<_>, _>>()?;
    let mut rebuilder = Rebuilder { key, parts: &parts, emit };
    if kind == STREAM {
        rebuilder.stream()
    } else {
        parts.iter().try_for_each(|part| rebuilder.add(kind, part))
    }
}

impl<'a, E: From<Error>> Rebuilder<'a, E> {
    /// The key comes between the two.
    pub fn say(&mut self, command: &str, arguments: &[&[u8]]) -> Result<(), E> {
        let words = command.split(' ').map(str::as_bytes).chain([self.key]).chain(arguments.iter().copied());
        (self.emit)(&Vec::from_iter(words))
    }

    fn say_all(&mut self, command: &str, words: &[&[u8]]) -> Result<(), E> {
        words.chunks(MOST_WORDS).try_for_each(|words| self.say(command, words))
    }

    pub fn meta(&self) -> &'a [u8] {
        self.parts.first().map_or(&[], Collection::meta)
    }

    /// In all the parts.
    pub fn for_each(
        &mut self,
        map: Map,
        mut visit: impl FnMut(&mut Self, Pair<'a>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.parts.iter().try_for_each(|part| part.iter(map)?.try_for_each(|pair| visit(self, pair?)))
    }

    fn add(&mut self, kind: u8, part: &Collection<'_>) -> Result<(), E> {
        let pairs = part.iter(MEMBERS)?.collect::<Result<Vec<_>, _>>()?;
        match kind {
            SET => self.say_all("SADD", &Vec::from_iter(pairs.iter().map(|(key, _)| member_of(key)))),
            LIST => self.say_all("RPUSH", &Vec::from_iter(pairs.iter().map(|&(_, element)| element))),
            SORTED_SET => {
                let scores = pairs.iter().map(|(_, score)| decode_score(score).map(double_text));
                let scores = scores.collect::<Result<Vec<_>, _>>()?;
                let words = scores
                    .iter()
                    .zip(&pairs)
                    .flat_map(|(score, (key, _))| [score.as_bytes(), member_of(key)]);
                self.say_all("ZADD", &Vec::from_iter(words))
            }
            _ if may_have_field_deadlines(kind) => self.add_fields(Summary::decode(part.meta())?, &pairs),
            _ => Err(Error::Damaged.into()),
        }
    }

    fn add_fields(&mut self, summary: Summary, pairs: &[Pair<'_>]) -> Result<(), E> {
        let fields = pairs
            .iter()
            .map(|&(key, stored)| decode(stored).map(|(arrival, field)| (arrival, member_of(key), field)));
        let mut fields = fields.collect::<Result<Vec<_>, _>>()?;
        fields.retain(|(_, _, field)| field.deadline_ms.is_none_or(|ms| ms > summary.horizon_ms));
        fields.sort_by_key(|&(arrival, ..)| arrival);
        self.say_all(
            "HSET",
            &Vec::from_iter(fields.iter().flat_map(|&(_, name, field)| [name, field.value])),
        )?;
        for (_, name, field) in fields {
            if let Some(deadline_ms) = field.deadline_ms {
                self.say("HPEXPIREAT", &[deadline_ms.to_string().as_bytes(), b"FIELDS", b"1", name])?;
            }
        }
        Ok(())
    }
}
