//! `SORT`. Its patterns cannot name other keys, since a command's keys must be known before it runs.

use tenure_collections::{Direction, member_of};
use tenure_resp::{Reply, Request};

use super::arguments::Arguments;
use super::list::List;
use super::sort_by;
use super::sorted::ORDER;
use crate::collection::{MEMBERS, Open};
use crate::events::Event;
use crate::failure::{Failure, Outcome, failure};
use crate::{LIST, SET, SORTED_SET, Scope, double};

#[derive(Default)]
struct Options {
    is_descending: bool,
    is_by_bytes: bool,
    is_unsorted: bool,
    limit: Option<(i64, i64)>,
    /// For each `GET`, whether it is `#`. Any other pattern without a star finds nothing.
    gets: Vec<bool>,
    stores: bool,
}

impl Options {
    fn parse(request: &Request, may_store: bool) -> Outcome<Options> {
        let (mut options, mut arguments) = (Options::default(), Arguments::from(request, 2));
        while let Some(option) = arguments.keyword() {
            match (&option[..], arguments.left()) {
                (b"asc" | b"desc", _) => options.is_descending = &option[..] == b"desc",
                (b"alpha", _) => options.is_by_bytes = true,
                (b"limit", 2..) => options.limit = Some((arguments.integer()?, arguments.integer()?)),
                (b"store", 1..) if may_store => options.stores = arguments.operand().is_ok(),
                (b"by" | b"get", 1..) => match (arguments.operand()?, &option[..] == b"by") {
                    (pattern, _) if pattern.contains(&b'*') => {
                        let name = option.to_ascii_uppercase();
                        return Err(failure!(
                            "ERR {} option of SORT denied: its pattern names other keys",
                            name.escape_ascii()
                        ));
                    }
                    (_, true) => options.is_unsorted = true,
                    (pattern, false) => options.gets.push(pattern == b"#"),
                },
                _ => return Err(Failure::Syntax),
            }
        }
        if options.gets.is_empty() {
            options.gets.push(true);
        }
        Ok(options)
    }

    fn elements<'a>(&self, source: &'a Open<'_>, keys: &Scope<'_>) -> Outcome<Vec<&'a [u8]>> {
        // What is stored must not depend on the order of a set.
        let is_forced = self.is_unsorted && self.stores && source.kind == SET;
        let (is_sorted, mut elements) = (!self.is_unsorted || is_forced, Vec::new());
        for pair in source.iter(if source.kind == SORTED_SET { ORDER } else { MEMBERS })? {
            let element = match (source.kind, pair?) {
                (SET, (key, _)) => member_of(key),
                (SORTED_SET, (key, _)) => key.get(size_of::<f64>()..).unwrap_or_default(),
                (_, (_, value)) => value,
            };
            let number =
                if self.is_unsorted || self.is_by_bytes { Some(0.0) } else { double::parse(element) };
            elements.push((
                number.ok_or(Failure::Other("One or more scores can't be converted into double"))? + 0.0,
                element,
            ));
        }
        if is_sorted {
            sort_by(&mut elements, keys, &|one, other| {
                one.0.total_cmp(&other.0).then_with(|| one.1.cmp(other.1))
            })?;
        }
        if self.is_descending {
            elements.reverse();
        }
        let (skipped, count) = self.limit.unwrap_or((0, -1));
        Ok(elements
            .into_iter()
            .skip(skipped.max(0) as usize)
            .take(count as usize)
            .map(|(_, element)| element)
            .collect())
    }
}

pub(crate) fn sort<const MAY_STORE: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let options = Options::parse(request, MAY_STORE)?;
    let stored = {
        let kind = keys.get(0).map(|entry| entry.kind).filter(|kind| [SET, SORTED_SET].contains(kind));
        let source = Open::existing(keys, 0, kind.unwrap_or(LIST))?;
        let elements = options.elements(&source, keys)?;
        let count = elements.len() * options.gets.len();
        let results = elements
            .iter()
            .flat_map(|&element| options.gets.iter().map(move |is_itself| is_itself.then_some(element)));
        if !options.stores {
            reply.array(count);
            for result in results {
                keys.hold(result.map_or(0, <[u8]>::len))?;
                reply.bulk_or_null(result);
            }
            return Ok(());
        }
        let mut list = List(Open::replacing(keys, 1, LIST));
        results.into_iter().try_for_each(|result| list.push(Direction::Down, result.unwrap_or_default()))?;
        reply.count(count);
        list.finish()?
    };
    stored.store(keys, Event::list("sortstore"))
}
