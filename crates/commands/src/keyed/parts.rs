//! `TENURE.LOADPART` and `TENURE.ADOPT`: a collection that is too large for one request is built under a key of its
//! own, and then takes another's place. Versions and senders are as for [`TENURE.LOAD`](super::dump).

use tenure_collections::Collection;
use tenure_resp::{Reply, Request};

use super::dump::{check_sending, deadline, kind};
use super::{integer, put_unless_past};
use crate::failure::{Failure, Outcome};
use crate::{Scope, is_collection};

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
    store_part(keys, kind, deadline_ms, so_far.as_deref(), request.argument(4))
}

/// Gives the first key the collection whose head is `so_far`, with the part added.
pub(super) fn store_part(
    keys: &mut Scope<'_>,
    kind: u8,
    deadline_ms: Option<u64>,
    so_far: Option<&[u8]>,
    part: &[u8],
) -> Outcome {
    if deadline_ms.is_some_and(|deadline_ms| keys.has_passed(deadline_ms)) {
        keys.delete(0);
        return Ok(());
    }
    keys.stop_counting();
    let pages = &*keys;
    let mut collection = so_far.map_or(Ok(Collection::new(pages)), |head| Collection::open(head, pages))?;
    collection.absorb(part)?;
    let update = collection.finish()?;
    keys.put_collection(0, kind, deadline_ms, update);
    Ok(())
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
    if i64::try_from(Collection::open(built.value, keys)?.entries()) != Ok(entries) {
        return Err(lacking);
    }
    let (kind, head) = (built.kind, keys.bytes(1));
    put_unless_past(keys, 0, kind, deadline_ms, head);
    keys.delete(1);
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
