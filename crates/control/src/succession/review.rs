//! Deciding what to do about the watched ranges and the open cases.

use std::time::Duration;

use tenure_host::{Instant, hooks};
use tenure_pool::PartitionId;

use super::case::Finding;
use super::case::{Case, Seat};
use super::order::HEIRS;
use super::post::Overdue;
use super::timing::{BEAT, IDLE_BEAT, LONGEST};
use super::{Action, Cause, Local, REACH, Watch};

impl Watch {
    /// Opens cases for the watched ranges whose owners are overdue: at once for the first heir, and a beat later for the
    /// others, who may then find it in the seats and send clients there.
    pub(super) fn review_watched_ranges(&mut self, now: Instant) {
        let (majority, mut reach, mut due) = (self.seating.majority, HEIRS, Vec::new());
        self.reach = 0;
        for watched_range in self.watched_ranges.iter().filter(|_| !self.me.is_leaving) {
            if self.reach >= reach && watched_range.distance >= HEIRS {
                break;
            }
            self.reach += 1;
            let overdue = |member| match watched_range.owner {
                Some(cell) => self
                    .heard_beats
                    .overdue(member, cell, watched_range.partitions.clone(), now)
                    .map(|it| it.by),
                // A new planner, which waits for the fleet to gather, should have placed it by then.
                None => (now - self.unowned_since?).checked_sub(2 * LONGEST),
            };
            let is_overdue =
                |by| watched_range.seats.iter().filter(|&&it| overdue(it) >= Some(by)).count() >= majority;
            if is_overdue(Duration::ZERO) || self.is_out_of_reach(&watched_range.seats, now) {
                reach += REACH;
            }
            let renewed_at = self.opened.get(&watched_range.partitions.start);
            if is_overdue(Duration::ZERO) && renewed_at.is_none_or(|&then| now - then >= IDLE_BEAT) {
                let is_late = is_overdue(BEAT);
                due.extend(
                    watched_range.partitions.clone().filter(|&at| is_late || watched_range.rank(at) == 0),
                );
                self.opened.extend(is_late.then_some((watched_range.partitions.start, now)));
            }
        }
        due.into_iter().for_each(|partition| self.handle_discrepancy(partition, now));
    }

    pub(super) fn review_held(
        &self,
        partition: PartitionId,
        case: &mut Case,
        now: Instant,
    ) -> Option<Action> {
        let (seats, majority) = (self.seating.around(partition).1, self.seating.majority);
        let rival = case.holder(majority).filter(|&cell| cell != self.me.cell && self.beats_on(case, cell));
        let is_cut_off = self.is_out_of_reach(seats, now);
        // The plan names a new owner only once the planner has read the seats, which a stall of the pool prevents.
        let is_arriving = rival.is_none() && self.plan.plan.placement(partition).target == Some(self.me.cell);
        let is_planned = case.planned == Some(self.me.cell) || is_arriving;
        let owner = rival.or((!is_cut_off).then_some(self.me.cell));
        case.finding = Finding { owner, has_failed: false, is_here: owner == Some(self.me.cell) };
        (case.is_settled, case.is_marked, case.due_since) = (true, false, None);
        (!is_planned && !case.finding.is_here).then_some(Action::LetGo)
    }

    /// The rule itself.
    pub(super) fn review_absent(
        &self,
        at: PartitionId,
        case: &mut Case,
        turn: Duration,
        now: Instant,
    ) -> Option<Action> {
        let (me, majority, planned) = (self.me.cell, self.seating.majority, case.planned);
        let answers = |member| self.heard_beats.count([member], |post| post.takes_beats(now)) > 0;
        let (holder, latest) = (case.holder(majority), case.latest().filter(|seat| answers(seat.member)));
        let is_split =
            holder.is_none() && case.seats.iter().all(|it| it.reading.is_some() || !answers(it.member));
        let is_mine = |seat: &Seat| seat.names(None) == Some(me);
        let mends = is_split
            && case.failures > 0
            && latest.is_some_and(is_mine)
            && !hooks::sabotaged("steering: M51");
        let overdue = |seat: &Seat| match seat.names(planned) {
            _ if !answers(seat.member) => None,
            _ if mends => Some(Overdue { by: Duration::MAX, is_marked: false }),
            None => match case.appointee.filter(|&cell| cell != me) {
                None => Some(Overdue { by: now - case.opened_at, is_marked: false }),
                // Two that take at once may split the seats, and to mend that revokes all that one of them has.
                Some(cell) => self.heard_beats.overdue(seat.member, cell, at..at + 1, now).or_else(|| {
                    let by = (case.wanted_at? - case.opened_at).checked_sub(LONGEST)?;
                    Some(Overdue { by, is_marked: false })
                }),
            },
            Some(cell) if cell == me => Some(Overdue { by: Duration::MAX, is_marked: false }),
            Some(cell) => self.heard_beats.overdue(seat.member, cell, at..at + 1, now),
        };
        let votes = || case.seats.iter().filter_map(|seat| Some((seat, overdue(seat)?)));
        let has_failed = votes().filter(|(seat, _)| seat.names(planned) != Some(me)).count() >= majority;
        let is_settled = !has_failed && holder.is_some_and(|cell| cell != me && !self.still_fails(cell, at));
        let is_named = case.seats.iter().any(is_mine);

        // A leaver takes only what it was given, and failed to open. It can hand that on without anyone's being deposed.
        let may_take = !self.me.is_leaving || holder == Some(me) || mends;
        // A rival that has the latest promise is likely to have the next on its way, and a higher bid would undo both.
        // It gets as long as this worker would need, so one with bad links holds up nobody with good ones.
        let round_trips = BEAT + self.heard_beats.lateness;
        let has_rival = latest.is_some_and(|seat| seat.names(None).is_some() && overdue(seat).is_none());
        let turn =
            if has_rival && !hooks::sabotaged("steering: M51.defers") { turn + round_trips } else { turn };
        let due = || votes().filter(|(_, overdue)| overdue.by >= turn && may_take);
        let due_since = (due().count() >= majority).then(|| case.due_since.unwrap_or(now));
        let confirmed =
            || due().filter(|(seat, _)| due_since.is_some_and(|since| seat.was_read_since(since)));
        let action = (confirmed().count() >= majority).then(|| {
            let from = holder
                .or(mends.then_some(me))
                .or_else(|| confirmed().find_map(|(seat, _)| seat.names(planned)));
            let cause = match from {
                _ if confirmed().filter(|it| !it.1.is_marked).count() < majority => Cause::Marked,
                None => Cause::Unowned,
                Some(cell) if cell == me => Cause::Named,
                Some(cell) if self.heard_beats.gone.contains_key(&cell) => Cause::Gone,
                Some(_) => Cause::Silent,
            };
            Action::TakeOver { epoch: case.greatest_epoch(), from, cause }
        });

        let has_readings = case.seats.iter().any(|seat| seat.reading.is_some());
        if has_readings {
            // A lost race says nothing against a mender, and its mark would call heirs to depose it.
            let has_failed_alone = case.failures > u32::from(mends);
            case.is_marked = is_named && !is_settled && (action.is_none() || has_failed_alone);
        }
        let owner = if has_readings { holder } else { case.finding.owner };
        case.finding = Finding { owner: owner.filter(|_| owner != planned), has_failed, is_here: false };
        (case.is_settled, case.due_since) = (is_settled, due_since);
        action
    }

    pub(super) fn is_over(&self, case: &Case, local: Local, now: Instant) -> bool {
        let is_listed_alive =
            case.planned.and_then(|cell| self.plan.worker(cell)).is_some_and(|it| it.is_alive());
        match local {
            Local::Held => case.planned == Some(self.me.cell),
            _ if case.finding.owner.is_some() || case.is_marked => false,
            _ => case.is_settled && is_listed_alive || now - case.doubted_at > LONGEST,
        }
    }
}
