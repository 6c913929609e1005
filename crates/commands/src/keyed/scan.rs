//! What `HSCAN`, `SSCAN` and `ZSCAN` share.

use tenure_collections::Pair;
use tenure_resp::{Reply, Request};

use super::arguments::Arguments;
use crate::collection::{MEMBERS, Open};
use crate::failure::{Failure, Outcome};
use crate::{HASH, Pattern, SET, SORTED_SET, Scope};

/// A collection of up to this many members comes in one page, as in Valkey.
const FEW_MEMBERS: u64 = 128;
/// A pattern takes this many times longer to pass over a byte than a copy does.
const MATCH_EFFORT: usize = 4;

pub(super) struct Scan {
    cursor: u64,
    count: usize,
    pattern: Option<Pattern>,
    with_values: bool,
}

impl Scan {
    pub fn cursor(request: &Request) -> Outcome<u64> {
        let cursor = str::from_utf8(request.argument(2)).ok().and_then(|text| text.parse().ok());
        cursor.ok_or(Failure::Other("invalid cursor"))
    }

    /// Valkey does not look at the options if the key is absent.
    pub fn parse(request: &Request, cursor: u64, kind: u8, exists: bool) -> Outcome<Scan> {
        let (mut count, mut pattern, mut with_values) = (10, None, kind != SET);
        let mut arguments = Arguments::from(request, 3);
        while let Some(option) = arguments.keyword().filter(|_| exists) {
            match (&option[..], kind) {
                (b"match", _) => pattern = Some(arguments.operand()?),
                (b"count", _) => {
                    count = usize::try_from(arguments.integer()?)
                        .ok()
                        .filter(|&count| count > 0)
                        .ok_or(Failure::Syntax)?;
                }
                (b"novalues", HASH) | (b"noscores", SORTED_SET) => with_values = false,
                (b"novalues", _) => return Err(Failure::Other("NOVALUES option can only be used in HSCAN")),
                (b"noscores", _) => return Err(Failure::Other("NOSCORES option can only be used in ZSCAN")),
                _ => return Err(Failure::Syntax),
            }
        }
        Ok(Scan { cursor, count, pattern: pattern.map(Pattern::new).transpose()?, with_values })
    }

    /// The next members with their stored values, and the cursor after them.
    pub fn page<'a>(&self, collection: &'a Open<'_>) -> Outcome<(Vec<Pair<'a>>, u64)> {
        self.page_of(collection, collection.count() <= FEW_MEMBERS)
    }

    /// Of one that `is_small`, it has as many as their bytes allow.
    pub fn page_of<'a>(&self, collection: &'a Open<'_>, is_small: bool) -> Outcome<(Vec<Pair<'a>>, u64)> {
        let count = if is_small { usize::MAX } else { self.count };
        Ok(collection.scan(MEMBERS, self.cursor, count)?)
    }

    pub fn reply(
        &self,
        (page, next): (Vec<Pair<'_>>, u64),
        keys: &Scope<'_>,
        reply: &mut Reply<'_>,
        write_value: impl Fn(&[u8], &mut Reply<'_>) -> Outcome,
    ) -> Outcome {
        let mut matches = Vec::new();
        for (member, value) in page {
            keys.work((1 + member.len()) * MATCH_EFFORT)?;
            if self.pattern.as_ref().is_none_or(|pattern| pattern.matches(member)) {
                matches.push((member, value));
            }
        }
        reply.array(2);
        reply.bulk(itoa::Buffer::new().format(next));
        reply.array(matches.len() * (1 + usize::from(self.with_values)));
        for (member, value) in matches {
            keys.hold(member.len() + value.len())?;
            reply.bulk(member);
            if self.with_values {
                write_value(value, reply)?;
            }
        }
        Ok(())
    }
}
