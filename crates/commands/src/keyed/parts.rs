//! `TENURE.LOADPART` and `TENURE.ADOPT`: a collection that is too large for one request is built under a key of its
//! own, and then takes another's place. Versions and senders are as for [`TENURE.LOAD`](super::dump).

use tenure_collections::{Collection, Error, Lifetime, UNFINISHED, Update};
use tenure_resp::{Reply, Request};

use super::dump::{RESTORE, check_sending, deadline, kind};
use super::integer;
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::{Scope, is_collection, may_have_field_deadlines};

const NOT_A_COLLECTION: Failure = Failure::Other("that kind of value does not come in parts");

/// `TENURE.LOADPART key kind deadline part [version [sending]]`
pub(crate) fn load_part(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (kind, deadline_ms) = (Some(kind(request)?).filter(|&kind| is_collection(kind)), deadline(request)?);
    let kind = kind.ok_or(NOT_A_COLLECTION)?;
    check_sending(request, keys)?;
    let so_far = match keys.get(0) {
        Some(entry) if entry.kind != kind => return Err(Failure::WrongType),
        entry => entry.map(|_| keys.bytes(0)),
    };
    reply.ok();
    change(keys, kind, deadline_ms, so_far.as_deref(), |collection| {
        mark_finished(collection, kind)?;
        collection.absorb(request.argument(4))?;
        mark_unfinished(collection, kind)
    })
}

/// S49: no field expires in a hash that lacks some of its parts. The marks are counted, since the parts may be those of a
/// hash that was saved while it was being loaded.
fn mark_unfinished(collection: &mut Collection<'_>, kind: u8) -> Result<(), Error> {
    if may_have_field_deadlines(kind) {
        collection.put(UNFINISHED, &collection.len(UNFINISHED).to_be_bytes(), &[])?;
    }
    Ok(())
}

fn mark_finished(collection: &mut Collection<'_>, kind: u8) -> Result<(), Error> {
    if let Some(last) = collection.len(UNFINISHED).checked_sub(1).filter(|_| may_have_field_deadlines(kind)) {
        collection.remove(UNFINISHED, &last.to_be_bytes())?;
    }
    Ok(())
}

/// Gives the first key the collection whose head is `so_far`, as `edit` leaves it.
pub(super) fn change(
    keys: &mut Scope<'_>,
    kind: u8,
    deadline_ms: Option<u64>,
    so_far: Option<&[u8]>,
    edit: impl FnOnce(&mut Collection<'_>) -> Result<(), Error>,
) -> Outcome {
    keys.stop_counting();
    let pages = &*keys;
    let mut collection = so_far.map_or(Ok(Collection::new(pages)), |head| Collection::open(head, pages))?;
    edit(&mut collection)?;
    let update = collection.finish()?;
    put(keys, 0, kind, deadline_ms, update);
    Ok(())
}

/// Unless its time has passed.
pub(super) fn put(keys: &mut Scope<'_>, key: usize, kind: u8, deadline_ms: Option<u64>, update: Update) {
    match Lifetime::of(kind, deadline_ms, &update.head).end_ms {
        Some(end_ms) if keys.has_passed(end_ms) => keys.delete_telling(key, Event::EXPIRED),
        _ => {
            keys.put_collection(key, kind, deadline_ms, update);
            keys.tell(key, RESTORE);
        }
    }
}

/// `TENURE.ADOPT key entries deadline built [version [sending]]`
pub(crate) fn adopt(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (entries, deadline_ms) = (integer(request.argument(2))?, deadline(request)?);
    if request.argument(1) == request.argument(4) {
        return Err(Failure::Other("source and destination objects are the same"));
    }
    check_sending(request, keys)?;
    let lacking = Failure::Other("the key that it was built under lacks some parts, and may have expired");
    let Some(built) = keys.get(1) else { return Err(lacking) };
    if !is_collection(built.kind) {
        return Err(NOT_A_COLLECTION);
    }
    let (kind, head) = (built.kind, keys.bytes(1));
    let mut finished = Collection::open(&head, keys)?;
    mark_finished(&mut finished, kind)?;
    if i64::try_from(finished.entries()) != Ok(entries) {
        return Err(lacking);
    }
    change(keys, kind, deadline_ms, Some(&head), |built| mark_finished(built, kind))?;
    keys.delete_telling(1, Event::DEL);
    reply.ok();
    Ok(())
}

/// `TENURE.ADOPTNX`, which answers null if the key exists.
pub(crate) fn adoptnx(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    if keys.get(0).is_none() {
        return adopt(request, keys, reply);
    }
    reply.null();
    Ok(())
}
