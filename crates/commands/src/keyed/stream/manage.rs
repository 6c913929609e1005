//! `XGROUP`.

use tenure_resp::{Reply, Request};

use super::groups::Group;
use super::{Id, Stream};
use crate::database::plain_name;
use crate::events::Event;
use crate::failure::{Failure, Outcome, failure};
use crate::keyed::arguments::Arguments;
use crate::{Scope, quote};

/// For options that the subcommand does not have.
pub(super) fn misused(request: &Request) -> Failure {
    let (command, subcommand) = (request.argument(0).to_ascii_uppercase(), quote(request.argument(1)));
    failure!(
        "ERR unknown subcommand or wrong number of arguments for '{subcommand}'. Try {} HELP.",
        quote(&command)
    )
}

/// For a subcommand that begins `key group`.
pub(super) fn named_group(stream: &Stream<'_>, request: &Request) -> Outcome<Group> {
    let [key, group] = [plain_name(request.argument(2)), request.argument(3)].map(quote);
    stream
        .group(request.argument(3))?
        .ok_or_else(|| failure!("NOGROUP No such consumer group '{group}' for key name '{key}'"))
}

fn open<'a>(keys: &'a Scope<'_>, may_create: bool) -> Outcome<Stream<'a>> {
    Some(Stream::open(keys, 0)?).filter(|stream| stream.exists() || may_create).ok_or(Failure::Other(
        "The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option to \
         create an empty stream automatically.",
    ))
}

/// `CREATE` and `SETID`.
pub(crate) fn place<const IS_NEW: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let (mut arguments, mut may_create, mut entries_read) = (Arguments::from(request, 5), false, None);
    while let Some(option) = arguments.keyword() {
        match (&option[..], arguments.left()) {
            (b"mkstream", _) if IS_NEW => may_create = true,
            (b"entriesread", 1..) => match arguments.integer()? {
                ..-1 => return Err(Failure::Other("value for ENTRIESREAD must be positive or -1")),
                count => entries_read = u64::try_from(count).ok(),
            },
            _ => return Err(misused(request)),
        }
    }
    let (mut stream, name) = (open(keys, may_create)?, request.argument(3));
    if !IS_NEW {
        named_group(&stream, request)?;
    }
    let last_id = match request.argument(4) {
        _ if request.argument_count() > 8 => return Err(misused(request)),
        b"$" => stream.history.last_id,
        text if IS_NEW => Id::parse(text)?,
        text => Id::parse_loosely(text, 0)?,
    };
    if IS_NEW && stream.group(name)?.is_some() {
        return Err(failure!("BUSYGROUP Consumer Group name already exists"));
    }
    stream.put_group(name, Group { last_id, entries_read })?;
    reply.ok();
    stream
        .finish()?
        .store_telling(keys, [Event::stream(if IS_NEW { "xgroup-create" } else { "xgroup-setid" })])
}

pub(crate) fn destroy(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut stream = open(keys, false)?;
    let existed = stream.remove_group(request.argument(3))?;
    reply.count(existed.into());
    stream.finish()?.store_telling(keys, existed.then_some(Event::stream("xgroup-destroy")))
}

pub(crate) fn createconsumer(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut stream, group, name) = (open(keys, false)?, request.argument(3), request.argument(4));
    named_group(&stream, request)?;
    let is_new = stream.consumer(group, name)?.is_none();
    if is_new {
        stream.note_consumer(group, name, keys.now_ms(), false)?;
    }
    reply.count(is_new.into());
    let event = stream.consumer_event();
    stream.finish()?.store_telling(keys, event)
}

pub(crate) fn delconsumer(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut stream = open(keys, false)?;
    named_group(&stream, request)?;
    let existed = stream.consumer(request.argument(3), request.argument(4))?.is_some();
    reply.count(stream.remove_consumer(request.argument(3), request.argument(4))?);
    stream.finish()?.store_telling(keys, existed.then_some(Event::stream("xgroup-delconsumer")))
}
