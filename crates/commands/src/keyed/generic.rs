//! Commands that work on a key of any kind.

use tenure_resp::{Reply, Request};

use crate::Keyspace;
use crate::failure::Outcome;

pub(crate) fn del(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let mut deleted = 0;
    for key in 0..request.argument_count() - 1 {
        if keys.get(key).is_some() {
            keys.delete(key);
            deleted += 1;
        }
    }
    reply.count(deleted);
    Ok(())
}
