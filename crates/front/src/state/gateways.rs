//! The connections that gateways have to this node.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use tenure_host::{Ends, Instant, Signal, now};

/// Above the id of any client.
const FIRST_ID: u64 = 1 << 48;

#[derive(Default)]
pub struct Gateways {
    open: RefCell<BTreeMap<u64, (Option<Ends>, Instant)>>,
    opened: Cell<u64>,
    pub(crate) users_changed: Signal,
}

impl Gateways {
    pub fn count(&self) -> usize {
        self.open.borrow().len()
    }

    /// Counts a connection for as long as it is `served`.
    pub async fn during(&self, ends: Option<Ends>, served: impl Future<Output = ()>) {
        let id = FIRST_ID + self.opened.replace(self.opened.get() + 1);
        self.open.borrow_mut().insert(id, (ends, now()));
        served.await;
        self.open.borrow_mut().remove(&id);
    }

    /// Their lines in `CLIENT LIST`, with the fields that a client has.
    pub(crate) fn describe(&self, now: Instant) -> String {
        let describe = |(id, &(ends, opened)): (&u64, &(Option<Ends>, Instant))| {
            let (Ends { local, remote }, age) = (ends?, (now - opened).as_secs());
            Some(format!(
                "id={id} addr={remote} laddr={local} name= age={age} idle=0 flags=G db=0 qbuf=0 omem=0 tot-mem=0 \
                 cmd=tenure.peer user= resp=2 lib-name=tenure-gateway lib-ver=\n"
            ))
        };
        self.open.borrow().iter().filter_map(describe).collect()
    }
}
