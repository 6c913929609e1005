//! Closing a connection so that its client sends nothing again that has run.
//!
//! Everything that ran is answered first. But some libraries send a whole pipeline again if any of it is unanswered, so
//! the close must also fall between two bursts. A busy client leaves no longer a gap there than within one. So its
//! replies are withheld, and it cannot begin another: once it has fallen quiet, it gets them, and the close.
//!
//! A sender may also stall within a long burst. So that needs a longer quiet, if waiting for it cannot time the client out.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks, now, sleep, spawn};

use crate::client::{Connection, Stage};
use crate::routing::probe;
use crate::state::Front;

/// Quiet is counted in looks, so that this front's own pause is not taken for the client's. Replies are withheld for
/// under the 200 ms after which a tuned client would send its requests again.
const LOOK: Duration = Duration::from_millis(25);
const QUIET_LOOKS: u32 = 4;
/// After a long burst. Only a leaver has no refused request to keep waiting.
const LONG_QUIET: Duration = Duration::from_secs(1);
const LEAVERS_LONG_QUIET: Duration = Duration::from_secs(3);
/// For a transaction, a watch, or a pipeline that would be sent again whole.
const LONGEST_PATIENCE: Duration = Duration::from_secs(10);
/// A leaver serves as usual meanwhile.
const LEAVERS_PATIENCE: Duration = Duration::from_secs(5);
/// A request that meets a closed socket resets it, and its client may then drop the replies that it has not read...
const LINGER: Duration = Duration::from_millis(100);
/// ...but it reads this much in one go.
const FEW_BYTES: usize = 16 << 10;

/// Takes no more requests on any connection after `deadline`. It does not wait for clients that read no replies.
pub async fn retire_all(front: &Rc<Front>, deadline: Instant) {
    let deadline = deadline.min(now() + LONGEST_PATIENCE + 2 * LINGER);
    while front.clients.count() > 0 && now() < deadline {
        for connection in front.clients.all() {
            connection.retirement.want_within(LEAVERS_PATIENCE);
            attend(front, &connection);
        }
        sleep(LOOK).await;
    }
    front.clients.all().iter().for_each(|connection| front.clients.end(connection));
}

#[inline]
pub(super) fn attend(front: &Rc<Front>, connection: &Rc<Connection>) {
    if connection.retirement.has_begun() && !connection.retirement.is_attended.replace(true) {
        spawn(retire(front.clone(), connection.clone()));
    }
}

async fn retire(front: Rc<Front>, connection: Rc<Connection>) {
    let retirement = &connection.retirement;
    if let Stage::Considered(slot) = retirement.stage.get()
        && !probe(&front, connection.session_id, slot, &[b""])
            .await
            .is_err_and(|error| error.starts_with(b"-TRYAGAIN"))
    {
        retirement.want();
    }
    if let Stage::Wanted(patience) = retirement.stage.get() {
        let is_quiet = await_end_of_burst(&front, &connection, patience).await;
        end(&front, &connection, is_quiet && retirement.stage.get() != Stage::Lingering).await;
    } else if retirement.stage.get() == Stage::Lingering {
        end(&front, &connection, false).await;
    }
    retirement.stage.set(Stage::Kept);
    retirement.is_attended.set(false);
    front.clients.want_write(&connection);
}

/// False if none came in time.
async fn await_end_of_burst(front: &Front, connection: &Rc<Connection>, patience: Duration) -> bool {
    let (began, mut quiet_looks) = (now(), 0);
    let long_quiet = if patience == LEAVERS_PATIENCE { LEAVERS_LONG_QUIET } else { LONG_QUIET };
    while !connection.ending.get() {
        let received = || connection.input.borrow().received_bytes();
        let before = received();
        sleep(LOOK).await;
        front.clients.want_write(connection);
        let is_quiet = received() == before && connection.is_between_requests() && !connection.is_readable();
        quiet_looks = if is_quiet { quiet_looks + 1 } else { 0 };
        let patience = if connection.session.borrow().minds_a_close() { LONGEST_PATIENCE } else { patience };
        if !is_quiet && began.elapsed() >= patience {
            return false;
        }
        if quiet_looks == QUIET_LOOKS {
            let may_have_stalled =
                connection.has_long_burst() && connection.latest.get().began().elapsed() < long_quiet;
            if !may_have_stalled || !buy_time(connection) {
                break;
            }
            quiet_looks = 0;
        }
    }
    true
}

/// Whether the client can be left for another spell of quiet. One that times each reply by itself gets one for that.
fn buy_time(connection: &Connection) -> bool {
    let times_each_reply = connection.session.borrow().is_redis_py();
    !connection.owes_replies() || times_each_reply && connection.write_one_of_several().unwrap_or(false)
}

async fn end(front: &Front, connection: &Rc<Connection>, is_quiet: bool) {
    hooks::probe("front: retired a connection");
    connection.input.borrow_mut().drop_all();
    front.clients.end(connection);
    front.clients.want_visit(connection);
    if !is_quiet || connection.output.borrow().bytes() > FEW_BYTES {
        connection.retirement.stage.set(Stage::Lingering);
        while connection.owes_replies() {
            sleep(LOOK).await;
        }
        sleep(LINGER).await;
    }
}
