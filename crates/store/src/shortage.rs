//! S10: while puts wait for room, the rest of a partition's work goes on.
//!
//! Tombstones may use the reserve, but not in a batch that has a put. So in a shortage the two take turns: while a batch
//! of puts is in flight, and for a moment after one has failed, further puts are *barred*. They stand in their keys'
//! lines, so only work on other keys passes them, and the next batch has only tombstones.

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_host::{hooks, now, sleep};
use tenure_partition::{Error, Partition};

use crate::holding::UNSENT_PATIENCE;
use crate::job::Job;
use crate::ownership::{Finished, Ownership};
use crate::{Access, Operation, Outcome};

/// Waits for room that keep a put for no more ticks than this are not worth the cost of turns.
const SLOW_PUTS: u32 = 3;
/// How long puts stay barred for the jobs that a failed batch has undone to load their keys again.
const RELOADING_PATIENCE: Duration = Duration::from_millis(300);

impl<O: Operation> Ownership<O> {
    pub fn is_short_of_room(&self) -> bool {
        self.shared.shortage_tick.get().is_some_and(|then| self.ticks_since(then) <= UNSENT_PATIENCE)
    }

    /// For a batch of puts whose append has just ended.
    pub fn note_puts(&self, appended: &Result<(), Error>) {
        let queues = &mut *self.queues.borrow_mut();
        let is_slow = |job: &Job<O>| self.ticks_since(job.submitted_tick) > SLOW_PUTS;
        let has_failed = appended.as_ref().is_err_and(Error::is_lack_of_room);
        if has_failed
            || appended.is_ok()
                && queues.flying.oldest_job().is_some_and(is_slow)
                && self.shared.site.delays_puts()
        {
            self.shared.shortage_tick.set(Some(self.shared.tick.get()));
        }
        queues.bars_puts |= has_failed;
    }

    /// Afterwards the staged batch has only tombstones, or else it is the puts' turn again.
    pub async fn lift_bar(self: &Rc<Self>, partition: &Rc<Partition>, has_failed: bool) {
        // Else an undone delete would miss every turn, since each failure makes it load again.
        let deadline = now() + RELOADING_PATIENCE;
        while has_failed && self.serving().is_some() && self.is_redoing() && now() < deadline {
            sleep(Duration::from_millis(1)).await;
        }
        self.refuse_overdue_puts();
        self.queues.borrow_mut().bars_puts = false;
        if self.queues.borrow().staged.jobs.is_empty() {
            self.admit_crowded_out(partition);
        }
    }

    fn is_redoing(&self) -> bool {
        let queues = self.queues.borrow();
        queues.held.front().is_some_and(|job| job.was_undone)
            || queues.lines.busy_jobs().any(|job| job.was_undone && !job.puts)
    }

    /// If one is overdue, refuses them all, since their lane takes no new work until all are answered.
    ///
    /// A refused job will be sent again, so nothing of its session may pass it on its keys. Other sessions' writes to those
    /// keys go too, as they have yet to show whether they are puts.
    fn refuse_overdue_puts(self: &Rc<Self>) {
        let is_put = |job: &Job<O>| job.puts && job.refusal.is_none();
        let is_overdue = |job: &Job<O>| is_put(job) && self.ticks_since(job.submitted_tick) > UNSENT_PATIENCE;
        let mut refused = Finished::new();
        let refusal = {
            let queues = &mut *self.queues.borrow_mut();
            // A full pool gives them its own answer.
            if self.shared.site.is_full() || !queues.held.iter().chain(queues.lines.jobs()).any(is_overdue) {
                return;
            }
            hooks::probe("store: puts were refused for want of room");
            self.take_back_lines(queues);
            let (mut keys, mut sessions_keys) = (FxHashSet::default(), FxHashSet::default());
            for job in std::mem::take(&mut queues.held) {
                let is_behind = job.hashes.iter().any(|hash| match job.access {
                    Access::Read => sessions_keys.contains(&(job.session, hash.full)),
                    Access::Overwrite | Access::Update => keys.contains(&hash.full),
                });
                if is_put(&job) || is_behind {
                    keys.extend(job.hashes.iter().map(|hash| hash.full));
                    sessions_keys.extend(job.hashes.iter().map(|hash| (job.session, hash.full)));
                    refused.push(job);
                } else {
                    queues.held.push_back(job);
                }
            }
            self.refusal_for(queues.obstacle.take().or(Some(Error::NO_ROOM)), true)
        };
        refused.tell(&Outcome::Refused(refusal));
    }
}
