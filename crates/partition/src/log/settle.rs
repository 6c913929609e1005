//! C8: deciding where an open run ends, for a new owner. A copy is trusted if its node is still in the run's boot.
//!
//! | the heir has | it does |
//! |---|---|
//! | both copies trusted and re-stamped, at the same place | goes on in the same run |
//! | both trusted and re-stamped, apart | cuts at the shorter, since a saved write is on both |
//! | one trusted and re-stamped | cuts where both are known to reach, and keeps that copy's later batches too ([`LoneBatches`]) |
//! | neither trusted, both read | the same, from the longer |
//! | one untrusted copy only | waits |

use std::pin::pin;

use bytes::BytesMut;
use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use tenure_host::hooks;
use tenure_pool::{Lane, MemberId, PartitionId};

use super::overlap::MOST_IN_FLIGHT;
use super::replay::{Closed, Ending, Replay};
use super::{LoneBatches, Reach};
use crate::Error;
use crate::error::if_readable;
use crate::format::place::{Location, Place, UNIT};
use crate::format::record::{MARKER_BYTES, Marker, Record};
use crate::format::root::{LogPosition, Run};
use crate::segments::{Cursor, Segments};

/// One copy of the open run, as far as it has been read.
#[derive(Clone)]
pub(crate) struct Walk {
    pub member: MemberId,
    /// The run's.
    boot: u128,
    pub replay: Replay,
    /// `None` until it has been read.
    ending: Option<Ending>,
    /// It has been read to its end before.
    is_resumed: bool,
    /// C73: it was not read, and is taken to be like the other copy.
    is_guessed: bool,
    pub is_restamped: bool,
    /// Shared with the walk of the other copy.
    closed: Closed,
}

pub(crate) struct Settled {
    /// Up to where the new owner goes on.
    pub replay: Replay,
    /// `None` if the run ends there.
    pub cursor: Option<Cursor>,
    /// They follow `replay`. No root may end the run without them.
    pub lone: Option<LoneBatches>,
    /// C28: the end of all that is kept, if no trusted copy showed it.
    pub untrusted_end: Option<LogPosition>,
    pub reach: Reach,
}

impl Walk {
    /// From `replay`, which stands where the open run is to be read from.
    pub fn begin(replay: &Replay, run: &Run) -> Vec<Walk> {
        let closed = Closed::default();
        let walk = |(member, boot)| Walk {
            member,
            boot,
            replay: replay.clone(),
            ending: None,
            is_resumed: replay.was_listed(),
            is_guessed: false,
            is_restamped: false,
            closed: closed.clone(),
        };
        run.start.members().into_iter().zip(run.boots).map(walk).collect()
    }

    /// For walks that began where `ended` stands.
    pub fn put_behind(walks: &mut [Walk], ended: &Replay) {
        if let Some(Walk { closed, .. }) = walks.first() {
            let shift = ended.chain.links.len() - 1;
            closed.replace(
                closed.take().into_iter().map(|(place, segment)| (place + shift, segment)).collect(),
            );
        }
        for walk in walks {
            let later = std::mem::replace(&mut walk.replay, ended.clone());
            walk.replay.extend(later);
        }
    }

    pub fn marker(&self) -> Option<Marker> {
        if let Some(Ending::Marker(marker, _)) = self.ending { Some(marker) } else { None }
    }

    pub fn batches(&self) -> usize {
        self.replay.boundaries.len() - 1
    }

    /// Of the last ones, the most that the other copy may lack.
    fn unsaved_batches(&self) -> usize {
        self.marker().map_or(MOST_IN_FLIGHT, |marker| marker.unsaved_batches).into()
    }

    /// As far as no cut can undo.
    pub fn saved(&self) -> Replay {
        let mut replay = self.replay.clone();
        replay.cut_at(self.batches().saturating_sub(self.unsaved_batches()));
        replay
    }

    /// The records that this copy does not know the other to have.
    pub fn unsaved(&self) -> Vec<Location> {
        let unsaved = self.marker().map_or(0, |marker| marker.unsaved_batches.into());
        let listings = self.replay.committed_after(self.batches().saturating_sub(unsaved));
        listings.iter().map(|&(slot, listing)| self.replay.chain.locate(listing.pointer(slot))).collect()
    }

    pub async fn read(&mut self, segments: &Segments) -> Result<(), Error> {
        self.give_up_guess();
        self.ending = None;
        self.ending = Some(match segments.pool.is_lost(self.member) {
            // C13: a lost copy counts as untrusted, read and empty.
            true => Ending::Invalid,
            false => self.replay.walk(segments, self.member, self.is_resumed, &self.closed).await?,
        });
        self.is_resumed = true;
        Ok(())
    }

    fn give_up_guess(&mut self) {
        if std::mem::take(&mut self.is_guessed) {
            (self.replay, self.ending) = (self.saved(), None);
        }
    }

    /// Where appends would go on, if this copy is trusted and was read to a marker with nothing after it.
    pub fn cursor(&self, segments: &Segments, run: &Run) -> Option<Cursor> {
        let Some(Ending::Marker(marker, bytes)) = &self.ending else { return None };
        let is_sound = bytes.len() == MARKER_BYTES && segments.pool.boot(self.member) == Some(self.boot);
        is_sound.then(|| cursor_at(self.replay.position, *marker, run))
    }

    /// Reads to the end. If the copy is trusted, puts a marker there, so that no earlier epoch's append can follow.
    pub async fn fence(
        &mut self,
        segments: &Segments,
        partition: PartitionId,
        new: Marker,
    ) -> Result<(), Error> {
        let pool = &segments.pool;
        loop {
            let link = if pool.is_lost(self.member) {
                None
            } else {
                Some(pool.link(self.member, Lane::Request).await?)
            };
            let Some(link) = link.filter(|link| link.greeting().boot == self.boot) else {
                return self.read(segments).await;
            };
            // If the log has grown since it was read, the CAS fails.
            if let Some(Ending::Marker(found, bytes)) = &self.ending {
                if found.epoch > new.epoch {
                    hooks::probe("settle: a rival had fenced the log");
                    return Err(Error::Deposed);
                }
                let (segment, offset) = (self.replay.position.segment, self.replay.position.offset as usize);
                let address =
                    segments.address(segment.copy_on(self.member).expect("it was read there"), offset);
                let (new, mut encoded) =
                    (Marker { unsaved_batches: found.unsaved_batches, ..new }, BytesMut::new());
                new.encode(Place::new(partition, segment, offset), &mut encoded);
                if hooks::sabotaged("C8.restamp") {
                    self.is_restamped = true;
                    return Ok(());
                }
                if link.cas(address, bytes.len() as u32, bytes, encoded.clone().freeze()).await == Ok(true) {
                    (self.ending, self.is_restamped) = (Some(Ending::Marker(new, encoded.to_vec())), true);
                    self.is_guessed = false;
                    return Ok(());
                }
                hooks::probe("settle: the log grew before it was fenced");
            }
            self.read(segments).await?;
            // S5: a trusted copy ends only at its marker.
            if self.marker().is_none() && pool.boot(self.member) == Some(self.boot) {
                return Err(self.replay.broken_off());
            }
        }
    }

    /// C33: for a trusted copy that breaks off. The `sound` one is untrusted and may be short, so it only leads past the
    /// damage, and this one still says where the run ends. `None` if the damage may hide a later end.
    async fn fence_beyond_damage(
        mut self,
        segments: &Segments,
        partition: PartitionId,
        new: Marker,
        sound: &Walk,
    ) -> Result<Option<Walk>, Error> {
        for boundary in (sound.batches().saturating_sub(sound.unsaved_batches())..=sound.batches()).rev() {
            (self.replay, self.ending) = (sound.replay.clone(), None);
            self.replay.cut_at(boundary);
            if if_readable(self.fence(segments, partition, new).await)?.is_some() {
                return Ok(Some(self));
            }
        }
        // If no record follows the place of the marker, that itself is damaged, and no append can succeed there.
        let LogPosition { segment, offset, .. } = sound.replay.position;
        let (copy, after) =
            (segment.copy_on(self.member).expect("a run lies on one pair"), offset as usize + MARKER_BYTES);
        let bytes =
            segments.read_copy(copy, segment.at(0, segments.geometry.segment_bytes), Lane::Request).await?;
        let is_record =
            |at: usize| Record::decode(&bytes[at..], Place::new(partition, segment, at)).is_some();
        let has_record = (offset as usize..bytes.len()).step_by(UNIT).any(is_record);
        // C47: noise may cover later batches, but none that was saved unless the sound copy is an old disk.
        let hides_nothing = bytes[after..].iter().all(|&byte| byte == 0)
            || !has_record && (segments.pool.has_its_tallies(sound.member).await || hooks::sabotaged("C47"));
        Ok(hides_nothing.then(|| Walk { replay: sound.saved(), ..self }))
    }
}

fn cursor_at(position: LogPosition, marker: Marker, run: &Run) -> Cursor {
    let boot_of = |member| run.boots[usize::from(run.start.members()[0] != member)];
    let mut boots = position.segment.members().into_iter().map(boot_of);
    let boots = std::array::from_fn(|_| boots.next().unwrap_or(0));
    Cursor { segment: position.segment, offset: position.offset as usize, marker, boots }
}

/// Runs `step` on each walk. Once one that `suffices` has ended, the other is not waited for if its node lags.
/// Returns those on which it succeeded, and a failure if there was one.
async fn on_each(
    segments: &Segments,
    walks: Vec<Walk>,
    step: impl AsyncFn(&mut Walk) -> Result<(), Error>,
    suffices: impl Fn(&Walk) -> bool,
) -> (Vec<Walk>, Option<Error>) {
    let members: Vec<_> = walks.iter().map(|walk| walk.member).collect();
    let mut running: FuturesUnordered<_> =
        walks.into_iter().map(async |mut walk| step(&mut walk).await.map(|()| walk)).collect();
    let (mut done, mut failure) = (Vec::<Walk>::new(), None);
    loop {
        let enough = done.iter().find(|walk| suffices(walk)).map(|walk| walk.member);
        let is_spare =
            |member| enough.is_some_and(|enough| enough != member && !segments.pool.is_lost(member));
        match select(running.next(), pin!(segments.pool.straggler(&members, is_spare))).await {
            Either::Left((Some(Ok(walk)), _)) => done.push(walk),
            Either::Left((Some(Err(Error::Deposed)), _)) => return (Vec::new(), Some(Error::Deposed)),
            // Waiting may mend a failure of the pool, and then the damage does not matter.
            Either::Left((Some(Err(error @ Error::Pool(_))), _)) => failure = Some(error),
            Either::Left((Some(Err(error)), _)) => failure = failure.or(Some(error)),
            Either::Left((None, _)) => return (done, failure),
            Either::Right((member, _)) => return (done, Some(segments.pool.why_unsound(member).into())),
        }
    }
}

/// Reads the copies that are in reach, and changes nothing. Returns those, of which one at least ends in a marker.
pub(crate) async fn read_open_run(segments: &Segments, walks: Vec<Walk>) -> Result<Vec<Walk>, Error> {
    let has_marker = |walk: &Walk| walk.marker().is_some();
    let (walks, failure) = on_each(segments, walks, async |walk| walk.read(segments).await, has_marker).await;
    match walks.iter().any(has_marker) {
        true => Ok(walks),
        false => Err(failure.unwrap_or_else(|| longest(walks).replay.broken_off())),
    }
}

/// C73: as [`read_open_run`], for an heir that is about to [settle] it. If the better copy is trusted, the other is not read: it has
/// all that was saved, and its fence succeeds only on the same marker, which shows that it has the rest.
pub(crate) async fn skim_open_run(
    segments: &Segments,
    partition: PartitionId,
    run: &Run,
    mut walks: Vec<Walk>,
) -> Result<Vec<Walk>, Error> {
    let (members, best) = (run.start.members(), segments.by_preference(partition, run.start).0.member);
    walks.sort_by_key(|walk| walk.member != best);
    if let [first, second] = &mut walks[..] {
        let straggler = segments.pool.straggler(&members, |member| member == best);
        select(pin!(straggler), pin!(first.read(segments))).await;
        if first.cursor(segments, run).is_some() {
            hooks::probe("replay: an heir read only one copy");
            *second = Walk { member: second.member, boot: second.boot, is_guessed: true, ..first.clone() };
            // A batch that spans segments is a CAS in each, so its marker says nothing of the earlier ones.
            if first.saved().position.segment != first.replay.position.segment && !hooks::sabotaged("C73") {
                second.give_up_guess();
            }
            return Ok(walks);
        }
    }
    read_open_run(segments, walks).await
}

/// Whether a new owner could settle the run from the copies that these walks have read.
pub(crate) fn can_settle(segments: &Segments, run: &Run, walks: &[Walk]) -> bool {
    let is_trusted = |walk: &Walk| segments.pool.boot(walk.member) == Some(walk.boot);
    walks.len() == run.start.copies().len() || walks.iter().any(is_trusted)
}

pub(crate) fn longest(walks: Vec<Walk>) -> Walk {
    let rank = |walk: &Walk| (walk.is_restamped, walk.batches(), walk.marker().is_some());
    walks.into_iter().max_by_key(rank).expect("a copy was read")
}

/// `read` are the walks that have been made already. `replay` stands where the others begin.
pub(crate) async fn settle(
    segments: &Segments,
    partition: PartitionId,
    epoch: u32,
    run: &Run,
    (replay, read): (&Replay, Vec<Walk>),
) -> Result<Settled, Error> {
    let mut walks = Walk::begin(replay, run);
    for walk in read {
        walks.iter_mut().for_each(|fresh| fresh.closed = walk.closed.clone());
        // What was read of a copy that has restarted since may be gone.
        let is_current = segments.pool.boot(walk.member) == Some(walk.boot);
        walks
            .iter_mut()
            .filter(|fresh| is_current && fresh.member == walk.member)
            .for_each(|fresh| *fresh = walk.clone());
    }
    let marker = Marker::fresh(epoch, 0);
    let fence = async |walk: &mut Walk| walk.fence(segments, partition, marker).await;
    let (mut walks, failure) = on_each(segments, walks, fence, |walk| walk.is_restamped).await;
    if let ([sound], Some(Error::Damaged { .. })) = (&walks[..], &failure)
        && !sound.is_restamped
        && !hooks::sabotaged("C33")
        && sound.marker().is_some()
    {
        let damaged = Walk::begin(replay, run).into_iter().find(|walk| walk.member != sound.member);
        let damaged = damaged.expect("the other copy failed");
        walks.extend(damaged.fence_beyond_damage(segments, partition, marker, sound).await?);
    }

    let is_all_read = walks.len() == run.start.copies().len();
    let restamped = walks.iter().filter(|walk| walk.is_restamped).count();
    if !is_all_read && restamped == 0 && (walks.is_empty() || !hooks::sabotaged("C8.untrusted")) {
        hooks::probe("settle: waited for a second copy");
        return Err(failure.expect("a copy was not read"));
    }
    let is_all_trusted = is_all_read && restamped == walks.len();
    let end = |walk: &Walk| (walk.replay.position, walk.marker());
    let is_level = walks.iter().all(|walk| end(walk) == end(&walks[0]));
    let has_marker = walks.iter().any(|walk| walk.marker().is_some());
    let common = walks.iter().map(Walk::batches).min().filter(|_| is_all_read).unwrap_or(0);
    let reach = Reach::new(run, replay, &walks);
    let source = longest(walks);
    if !has_marker {
        return Err(source.replay.broken_off());
    }
    if is_all_trusted && is_level {
        hooks::probe("settle: went on in the same run");
        let cursor = cursor_at(source.replay.position, source.marker().expect("it was re-stamped"), run);
        return Ok(Settled {
            replay: source.replay,
            cursor: Some(cursor),
            lone: None,
            untrusted_end: None,
            reach,
        });
    }

    let (kept, lone) = if is_all_trusted {
        hooks::probe("settle: cut at the shorter of two trusted copies");
        (if hooks::sabotaged("C8.longer") { source.batches() } else { common }, None)
    } else {
        hooks::probe(if restamped > 0 {
            "settle: cut by one trusted copy"
        } else {
            "settle: cut by untrusted copies"
        });
        let kept = common.max(source.batches().saturating_sub(source.unsaved_batches()));
        (
            kept,
            LoneBatches::after(kept, source.member, source.replay.clone(), segments.geometry.segment_bytes),
        )
    };
    assert!(kept >= common, "C8: no batch that both copies have is cut off");
    let mut replay = source.replay;
    replay.cut_at(replay.boundaries.len() - 1);
    let untrusted_end = (restamped == 0).then_some(replay.position);
    replay.cut_at(kept);
    Ok(Settled {
        replay,
        cursor: None,
        lone: lone.filter(|_| !hooks::sabotaged("C8.again")),
        untrusted_end,
        reach,
    })
}
