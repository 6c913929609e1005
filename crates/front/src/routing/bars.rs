//! M6: telling the control plane which slots would cost connections if they came back. See `client::refusals`.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::next_tick;

use crate::state::Front;

const LOOK: Duration = Duration::from_millis(250);
/// Bars also go when their connections close, which is in no hurry to be known.
const LOOKS_PER_SWEEP: u64 = 8;

pub(super) async fn keep_up_to_date(front: Rc<Front>) {
    let mut redirects = 0;
    for look in 0_u64.. {
        next_tick(LOOK).await;
        if std::mem::replace(&mut redirects, front.counters.redirects.get()) != redirects
            || look.is_multiple_of(LOOKS_PER_SWEEP)
        {
            let connections = front.clients.connections.borrow();
            let parts = connections.values().fold(0, |parts, it| parts | it.refusals.borrow().past_parts);
            front.heat.barred_parts.set(parts);
        }
    }
}
