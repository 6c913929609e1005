//! Adding entries and removing them.

use tenure_collections::Direction;
use tenure_resp::{Reply, Request};

use super::id::number;
use super::{Id, Stream};
use crate::collection::MEMBERS;
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::keyed::arguments::Arguments;
use crate::{Rejection, Scope};

/// An approximate trim removes only whole hundreds, as Valkey removes whole nodes.
const TRIMMED_TOGETHER: u64 = 100;
const DEFAULT_TRIM_LIMIT: u64 = 100 * TRIMMED_TOGETHER;

enum Threshold {
    Length(u64),
    Id(Id),
}

#[derive(Default)]
struct Trim {
    threshold: Option<Threshold>,
    is_approximate: bool,
    /// Zero for none.
    limit: Option<u64>,
}

impl Trim {
    /// Returns whether the next argument was an option about trimming.
    fn take_option(&mut self, arguments: &mut Arguments<'_>) -> Outcome<bool> {
        if arguments.left() < 2 {
            return Ok(false);
        } else if arguments.take("limit") {
            let limit = u64::try_from(arguments.integer()?);
            self.limit = Some(limit.map_err(|_| Failure::Other("The LIMIT argument must be >= 0."))?);
            return Ok(true);
        }
        let is_by_length = arguments.take("maxlen");
        if !is_by_length && !arguments.take("minid") {
            return Ok(false);
        } else if self.threshold.is_some() {
            return Err(Failure::Other(
                "syntax error, MAXLEN and MINID options at the same time are not compatible",
            ));
        }
        if arguments.left() >= 2 && !arguments.take("=") {
            self.is_approximate = arguments.take("~");
        }
        self.threshold = Some(if is_by_length {
            let length = u64::try_from(arguments.integer()?);
            Threshold::Length(length.map_err(|_| Failure::Other("The MAXLEN argument must be >= 0."))?)
        } else {
            Threshold::Id(Id::parse(arguments.operand()?)?)
        });
        Ok(true)
    }

    fn check(&self, is_required: bool) -> Outcome {
        let error = match (&self.threshold, self.limit) {
            (None, Some(1..)) => "syntax error, LIMIT cannot be used without specifying a trimming strategy",
            (None, _) if is_required => "syntax error, XTRIM must be called with a trimming strategy",
            (_, Some(_)) if !self.is_approximate => {
                "syntax error, LIMIT cannot be used without the special ~ option"
            }
            _ => return Ok(()),
        };
        Err(Failure::Other(error))
    }

    /// Returns how many entries it removed. The stream can then only be finished.
    fn apply(&self, stream: &mut Stream<'_>) -> Outcome<u64> {
        let mut count = match self.threshold {
            None => return Ok(0),
            Some(Threshold::Length(length)) => stream.count().saturating_sub(length),
            Some(Threshold::Id(id)) => stream.open.rank(MEMBERS, &id.bytes())?,
        };
        if self.is_approximate {
            let hundreds = |count: u64| count - count % TRIMMED_TOGETHER;
            let due = if count < stream.count() { hundreds(count) } else { count };
            count = match self.limit.unwrap_or(DEFAULT_TRIM_LIMIT) {
                limit if limit == 0 || due <= limit => due,
                // Rounding this down would let the stream grow for ever.
                limit @ ..TRIMMED_TOGETHER => limit,
                limit => hundreds(limit),
            };
        }
        Ok(if count > 0 { stream.open.trim_off(MEMBERS, None, 0..count)? } else { 0 })
    }
}

fn trim_event(trimmed: u64) -> Option<Event> {
    (trimmed > 0).then_some(Event::stream("xtrim"))
}

enum NewId {
    Automatic,
    Within(u64),
    Given(Id),
}

pub(crate) fn xadd(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut arguments, mut trim, mut may_create) = (Arguments::from(request, 2), Trim::default(), true);
    loop {
        if arguments.take("nomkstream") {
            may_create = false;
        } else if !trim.take_option(&mut arguments)? {
            break;
        }
    }
    let wanted = match arguments.operand().unwrap_or(b"*") {
        b"*" => NewId::Automatic,
        [ms @ .., b'-', b'*'] => NewId::Within(number(ms)?),
        text => NewId::Given(Id::parse(text)?),
    };
    trim.check(false)?;
    if arguments.left() == 0 || !arguments.left().is_multiple_of(2) {
        return Err(Rejection::WrongArity("xadd").into());
    } else if matches!(wanted, NewId::Given(Id::ZERO)) {
        return Err(Failure::Other("The ID specified in XADD must be greater than 0-0"));
    }
    let mut stream = Stream::open(keys, 0)?;
    if !stream.exists() && !may_create {
        reply.null();
        return Ok(());
    }
    let least = stream.history.last_id.next();
    let least = least
        .ok_or(Failure::Other("The stream has exhausted the last possible ID, unable to add more items"))?;
    let id = match wanted {
        NewId::Automatic => Id::new(keys.now_ms(), 0).max(least),
        NewId::Within(ms) if ms == least.ms() => least,
        NewId::Within(ms) => Id::new(ms, 0),
        NewId::Given(id) => id,
    };
    if id < least {
        return Err(Failure::Other(
            "The ID specified in XADD is equal or smaller than the target stream top item",
        ));
    }
    stream.append(id, request.arguments_from(arguments.position))?;
    stream.history.last_id = id;
    stream.history.entries_added = stream.history.entries_added.saturating_add(1);
    let trimmed = trim.apply(&mut stream)?;
    id.reply(reply);
    stream.finish()?.store_telling(keys, [Event::stream("xadd")].into_iter().chain(trim_event(trimmed)))
}

pub(crate) fn xtrim(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut arguments, mut trim) = (Arguments::from(request, 2), Trim::default());
    while trim.take_option(&mut arguments)? {}
    arguments.end().and_then(|()| trim.check(true))?;
    let mut stream = Stream::open(keys, 0)?;
    let trimmed = trim.apply(&mut stream)?;
    reply.count(trimmed as usize);
    if stream.exists() { stream.finish()?.store_telling(keys, trim_event(trimmed)) } else { Ok(()) }
}

pub(crate) fn xdel(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut stream = Stream::open(keys, 0)?;
    if !stream.exists() {
        reply.count(0);
        return Ok(());
    }
    let (ids, before) =
        (request.arguments_from(2).map(Id::parse).collect::<Outcome<Vec<_>>>()?, stream.count());
    stream.open.prefetch(MEMBERS, ids.iter().map(|id| id.bytes()))?;
    for id in ids {
        if stream.open.remove(MEMBERS, &id.bytes())? {
            stream.history.max_deleted_id = stream.history.max_deleted_id.max(id);
        }
    }
    let deleted = before - stream.count();
    reply.count(deleted as usize);
    stream.finish()?.store_telling(keys, (deleted > 0).then_some(Event::stream("xdel")))
}

pub(crate) fn xsetid(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (id, mut added, mut max_deleted) = (Id::parse(request.argument(2))?, None, Id::ZERO);
    let mut arguments = Arguments::from(request, 3);
    while let Some(option) = arguments.keyword() {
        match &option[..] {
            b"entriesadded" => {
                let count = u64::try_from(arguments.integer()?);
                added = Some(count.map_err(|_| Failure::Other("entries_added must be positive"))?);
            }
            b"maxdeletedid" => max_deleted = Id::parse(arguments.operand()?)?,
            _ => return Err(Failure::Syntax),
        }
        if id < max_deleted {
            return Err(Failure::Other(
                "The ID specified in XSETID is smaller than the provided max_deleted_entry_id",
            ));
        }
    }
    let mut stream = Stream::open(keys, 0)?;
    if !stream.exists() {
        return Err(Failure::Other("no such key"));
    } else if id < stream.history.max_deleted_id {
        return Err(Failure::Other(
            "The ID specified in XSETID is smaller than current max_deleted_entry_id",
        ));
    } else if Some(id) < stream.end(Direction::Down)? {
        return Err(Failure::Other("The ID specified in XSETID is smaller than the target stream top item"));
    } else if added.is_some_and(|added| added < stream.count()) {
        return Err(Failure::Other(
            "The entries_added specified in XSETID is smaller than the target stream length",
        ));
    }
    let history = &mut stream.history;
    (history.last_id, history.entries_added) = (id, added.unwrap_or(history.entries_added));
    if max_deleted != Id::ZERO {
        history.max_deleted_id = max_deleted;
    }
    reply.ok();
    stream.finish()?.store_telling(keys, [Event::stream("xsetid")])
}
