//! The state that one worker's control tasks share.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Signal, now};
use tenure_pool::Pool;

use crate::board::heartbeat::Heartbeat;
use crate::plan::log::PlanLog;
use crate::succession::Watch;
use crate::succession::timing::LONGEST;
use crate::view::View;
use crate::worker::{Identity, NodeId, State, Worker};

/// The counts are of partitions, since the worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Not counting unowned partitions.
    pub takeovers: u64,
    pub moves_in: u64,
    pub moves_out: u64,
    pub is_planner: bool,
}

pub struct Shared {
    pub pool: Pool,
    pub identity: Rc<Identity>,
    pub heartbeat: Heartbeat,
    pub log: PlanLog,
    /// `None` until the worker has a cell.
    pub watch: RefCell<Option<Watch>>,
    /// The plan, corrected by what the watch has found.
    pub view: RefCell<Rc<View>>,
    pub view_changed: Signal,
    /// While some seats are out of reach: the addresses of the nodes that may be on their side of a split.
    pub unheard: RefCell<Vec<String>>,
    /// Notified when the watch has been told something.
    pub news: Signal,
    /// When the next tick is due.
    pub due: Cell<Instant>,
    /// Brings the next tick forward.
    pub alarm: Signal,
    /// The next tick takes the report to every keeper.
    pub has_news: Cell<bool>,
    /// Leaving, with nobody to hand over to.
    pub releasing: Cell<bool>,
    /// Partitions held and changes of hands under way, when the mover last looked.
    pub unfinished: Cell<usize>,
    /// Leaving, and able to serve some partition, when the mover last looked.
    pub is_serving: Cell<bool>,
    /// Of its quickest beat lately.
    pub round_trip: Cell<Duration>,
    pub stats: Cell<Stats>,
}

impl Shared {
    pub fn new(pool: Pool, heartbeat: Heartbeat) -> Shared {
        let (log, identity) =
            (PlanLog::new(pool.clone()), Rc::new(heartbeat.report.borrow().identity.clone()));
        Shared {
            view: RefCell::new(log.view()),
            pool,
            identity,
            heartbeat,
            log,
            watch: RefCell::default(),
            view_changed: Signal::default(),
            unheard: RefCell::default(),
            news: Signal::default(),
            due: Cell::new(now()),
            alarm: Signal::default(),
            has_news: Cell::default(),
            releasing: Cell::default(),
            unfinished: Cell::default(),
            is_serving: Cell::default(),
            round_trip: Cell::new(LONGEST),
            stats: Cell::default(),
        }
    }

    /// A plan that does not know this occupant speaks of the cell's last one.
    pub fn me_in<'a>(&self, view: &'a View) -> Option<&'a Worker> {
        let occupant = self.heartbeat.occupant()?;
        view.worker(occupant.cell).filter(|worker| worker.occupant == occupant)
    }

    pub fn is_planner(&self) -> bool {
        self.heartbeat.occupant().is_some_and(|me| self.log.view().plan.planner == Some(me))
    }

    pub fn with_watch<T: Default>(&self, action: impl FnOnce(&mut Watch) -> T) -> T {
        self.watch.borrow_mut().as_mut().map(action).unwrap_or_default()
    }

    /// The node's process has ended.
    pub fn note_gone(&self, node: NodeId) {
        for worker in self.view.borrow().node(node).into_iter().flat_map(|node| &node.workers) {
            self.with_watch(|watch| watch.handle_gone(worker.occupant.cell, now()));
        }
        self.alarm.notify();
    }

    pub fn report_now(&self) {
        self.has_news.set(true);
        self.alarm.notify();
    }

    pub fn announce(&self, state: State) {
        self.heartbeat.report.borrow_mut().state = state;
        self.report_now();
    }
}
