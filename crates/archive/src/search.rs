//! Finds the keys that may have changed since a second, and what they were then. Memory does not grow with their number.
//!
//! 1. Choose each partition's base, and check that no commit is missing.
//! 2. Note each key that a later batch names. Those are the **suspects**. After a gap, every key is one.
//! 3. Note the suspects' earlier states, and those of all pages. Only indexes have been read so far.
//! 4. Sort the notes. A subject's state is its last batch before the second, or else its base's (H7).
//! 5. Fetch those values in the order of their packs, and sort them by partition.
//!
//! A search [at a commit's end](Search::at_end_of) is one for a second after all its batches.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{env, iter};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tenure_host::hooks;
use tenure_resp::key_slot;

use crate::fate::Evidence;
use crate::format::{Base, Pack, append};
use crate::pack::{Group, Origin, Spot, walk};
use crate::sorter::{Sorted, Sorter};
use crate::{Archive, Change, Commit, Coverage, Fate, Place, Second, Stored, Subject, Value, run_jobs};

/// Of the filter of suspects. When it is full, step 3 only notes more than it needs.
const FILTER_WORDS: usize = if cfg!(test) { 2 } else { 2 << 20 };
/// Blocks that lie closer are fetched by one request.
const NEAR_BYTES: u64 = 512 << 10;

/// The steps' progress: what is being done, and how much of how much.
pub type Progress<'a> = &'a (dyn Fn(&'static str, u64, u64) + Sync);

/// A state of one subject at that second. Within a partition, each head with pages is followed by them.
pub struct Found<'a> {
    pub partition: u16,
    pub change: Change<'a>,
    /// The key is known to be absent now.
    pub is_absent: bool,
    /// A second before which all its changes were made, if one is known.
    pub changed_before: Option<Second>,
    pub fate: Fate,
}

/// What goes with a value through the last sort.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Role {
    /// H36: the archive's last state of the key that comes next.
    Last,
    Then {
        is_absent: bool,
        changed_before: Option<Second>,
        evidence: Option<Evidence>,
    },
}

/// A subject's notes sort in this order, and then by their place in the archive.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Note {
    InBase(Located),
    Before(Option<Located>),
    /// `state` is kept only after a loss.
    Since {
        is_absent: bool,
        before: Option<Second>,
        state: Option<Located>,
    },
    Now {
        digest: u64,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Located {
    /// Its commit and id.
    pack: (u64, u64),
    spot: Spot,
}

/// Which keys a search at a commit's end is for, of those that match.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    /// These are in order.
    OfPartitions(&'a [u16]),
    /// Those that have pages, and all pages, in every partition that is not in a gap.
    WithPages,
}

/// A commit, a pack of it, and an entry of that.
type Position = (u64, u32, u32);

pub struct Search<'a> {
    archive: &'a Archive,
    second: Second,
    matches: &'a (dyn Fn(&[u8]) -> bool + Sync),
    jobs: u16,
    progress: Progress<'a>,
    /// In order.
    commits: Vec<u64>,
    /// `None` for a partition that is not wanted.
    bases: Vec<Option<Base>>,
    suspects_heads: bool,
    /// H18: for a copy.
    is_by_slot: bool,
    coverage: Coverage,
    is_after_loss: bool,
    /// After a loss: the cluster's time.
    now_ms: u64,
    /// By partition: changes since the second may be missing.
    has_gap: Vec<bool>,
    notes: Mutex<Sorter>,
    suspects: Filter,
    later_notes: AtomicU64,
}

impl<'a> Search<'a> {
    /// The caller must tell of all that has happened since `newest`.
    pub fn new(
        archive: &'a Archive,
        newest: &Commit,
        second: Second,
        matches: &'a (dyn Fn(&[u8]) -> bool + Sync),
        jobs: u16,
        progress: Progress<'a>,
    ) -> Result<Search<'a>> {
        newest.coverage.check(second)?;
        let search = Search::with(archive, Vec::new(), second, matches, jobs, progress);
        Ok(Search { coverage: newest.coverage.clone(), ..search })
    }

    /// `commit` is [kept](Archive::kept_commit). Only [`Self::finish`] is left to do, which gives the keys by slot.
    pub fn at_end_of(
        archive: &'a Archive,
        commit: &Commit,
        wanted: Wanted<'_>,
        matches: &'a (dyn Fn(&[u8]) -> bool + Sync),
        jobs: u16,
        progress: Progress<'a>,
    ) -> Result<Search<'a>> {
        let base = |(partition, place): (u16, Place)| {
            let base = place.base.filter(|_| place.lost_after.is_none());
            match wanted {
                Wanted::WithPages => Ok(base),
                Wanted::OfPartitions(these) if these.binary_search(&partition).is_err() => Ok(None),
                _ => {
                    base.map(Some).with_context(|| format!("partition {partition} has no base in {archive}"))
                }
            }
        };
        let bases = (0..).zip(archive.kept_places(commit)?).map(base).collect::<Result<Vec<_>>>()?;
        let begun = bases.iter().flatten().map(|base| base.begun);
        let first = if hooks::sabotaged("H16") { begun.max() } else { begun.min() }.unwrap_or(commit.number);
        let suspects_heads = matches!(wanted, Wanted::WithPages);
        let search =
            Search::with(archive, commit.numbers_from(first), Second(u32::MAX), matches, jobs, progress);
        Ok(Search {
            has_gap: vec![!suspects_heads; bases.len()],
            bases,
            suspects_heads,
            is_by_slot: true,
            ..search
        })
    }

    fn with(
        archive: &'a Archive,
        commits: Vec<u64>,
        second: Second,
        matches: &'a (dyn Fn(&[u8]) -> bool + Sync),
        jobs: u16,
        progress: Progress<'a>,
    ) -> Search<'a> {
        Search {
            archive,
            second,
            matches,
            jobs,
            progress,
            commits,
            bases: Vec::new(),
            suspects_heads: false,
            is_by_slot: false,
            coverage: Coverage::default(),
            is_after_loss: false,
            now_ms: 0,
            has_gap: vec![false; archive.partitions().into()],
            notes: Mutex::default(),
            suspects: Filter::new(),
            later_notes: AtomicU64::new(0),
        }
    }

    /// Does step 1. `places` are as of `newest`.
    pub fn choose_bases(&mut self, newest: &Commit, places: &[Place]) -> Result<()> {
        let (archive, second) = (self.archive, self.second);
        self.commits = newest.numbers_from(archive.start_for(newest, second)?);
        let bases = Mutex::new(vec![None::<Base>; places.len()]);
        self.each_commit("Reading the list of changes", |commit| {
            let bases = &mut *bases.lock().expect("no worker panics");
            for &(partition, base) in commit.bases.iter().filter(|(_, base)| base.from <= second) {
                let chosen = &mut bases[usize::from(partition)];
                let age = |base: Base| (base.stretch, base.from, base.begun);
                *chosen = chosen.filter(|&chosen| age(chosen) > age(base)).or(Some(base));
            }
            Ok(())
        })?;
        self.bases = bases.into_inner().expect("no worker panics");
        for ((has_gap, base), now) in self.has_gap.iter_mut().zip(&self.bases).zip(places) {
            let base =
                base.with_context(|| format!("the archive {archive} is damaged: a base is missing"))?;
            *has_gap |= base.stretch != now.stretch && !hooks::sabotaged("H10");
        }
        Ok(())
    }

    /// About how much of the archive it has to go through, as that is stored.
    pub fn stored_bytes(&self) -> Result<u64> {
        let bytes = AtomicU64::new(0);
        self.each_commit("Reading the list of changes", |commit| {
            bytes.fetch_add(commit.packs.iter().map(|pack| pack.index.range().end).sum(), Relaxed);
            Ok(())
        })?;
        Ok(bytes.into_inner())
    }

    /// If so, the caller must name all its present keys.
    pub fn has_gap(&self, partition: u16) -> bool {
        self.has_gap[usize::from(partition)]
    }

    pub fn note_gap(&mut self, partition: u16) {
        self.has_gap[usize::from(partition)] = true;
    }

    /// Tells of a change that is later than the archive's, and than those told before.
    pub fn note_change(
        &self,
        partition: u16,
        key: &[u8],
        is_absent: bool,
        second: Option<Second>,
    ) -> Result<()> {
        let note = Note::Since { is_absent, before: second.map(Second::next), state: None };
        self.note_since(partition, key, note, self.next_position())
    }

    /// H36: no changes can be told, so the caller must show every key that is [present](Self::note_present).
    pub fn follow_loss(&mut self, now_ms: u64) {
        (self.is_after_loss, self.now_ms) = (true, now_ms);
    }

    pub fn note_present(&self, partition: u16, key: &[u8], value: Value<'_>) -> Result<()> {
        self.note_since(partition, key, Note::Now { digest: value.digest() }, self.next_position())
    }

    fn next_position(&self) -> Position {
        let number = self.later_notes.fetch_add(1, Relaxed);
        (u64::MAX, (number >> 32) as u32, number as u32)
    }

    fn note_since(&self, partition: u16, key: &[u8], note: Note, position: Position) -> Result<()> {
        if !(self.matches)(key) {
            return Ok(());
        }
        self.suspects.insert(key);
        self.note(partition, Subject::Key(key), position, note)
    }

    fn note(&self, partition: u16, subject: Subject<'_>, position: Position, note: Note) -> Result<()> {
        let mut record = Vec::with_capacity(160);
        record.put_u16(partition);
        put_subject(&mut record, subject);
        record.put_u8(match note {
            Note::InBase(_) => 0,
            Note::Before(_) => 1,
            Note::Since { .. } => 2,
            Note::Now { .. } => 3,
        });
        record.put_u64(position.0);
        record.put_u32(position.1);
        record.put_u32(position.2);
        append(&mut record, &note);
        push(&self.notes, &[&record])
    }

    fn each_commit(&self, step: &'static str, visit: impl Fn(Commit) -> Result<()> + Sync) -> Result<()> {
        let (done, all) = (AtomicU64::new(0), self.commits.len() as u64);
        let links = Mutex::new(vec![(None, 0); all as usize]);
        run_jobs(self.jobs, &(), self.commits.iter().enumerate().map(Ok), |(), (at, &number)| {
            let commit = self.archive.commit(number)?;
            links.lock().expect("no worker panics")[at] = (commit.sequel.previous, commit.checksum);
            visit(commit)?;
            (self.progress)(step, done.fetch_add(1, Relaxed) + 1, all);
            Ok(())
        })?;
        let links = links.into_inner().expect("no worker panics");
        let mut pairs = self.commits.iter().copied().skip(1).zip(links.windows(2));
        pairs.try_for_each(|(number, pair)| self.archive.check_link(number, pair[1].0, pair[0].1))
    }

    fn each_entry(
        &self,
        step: &'static str,
        is_wanted: impl Fn(&Pack) -> bool + Sync,
        visit: impl Fn(Group, Subject<'_>, Option<Located>, Position) -> Result<()> + Sync,
    ) -> Result<()> {
        self.each_commit(step, |commit| {
            for (number, pack) in (0..).zip(&commit.packs).filter(|(_, pack)| is_wanted(pack)) {
                let (name, mut entry) = ((commit.number, pack.id), 0);
                walk(&self.archive.read_extent(name, pack.index)?, |group, subject, spot| {
                    entry += 1;
                    visit(
                        group,
                        subject,
                        spot.map(|spot| Located { pack: name, spot }),
                        (commit.number, number, entry),
                    )
                })?;
            }
            Ok(())
        })
    }

    /// Does the other steps. All that is needed has been read and checked before the first call of `visit`.
    pub fn finish(mut self, mut visit: impl FnMut(Found<'_>) -> Result<()>) -> Result<()> {
        self.note_archive()?;
        let (values, notes) = (Mutex::default(), std::mem::take(&mut self.notes));
        let (wanted, count) = self.choose(sorted(notes)?, &values)?;
        self.fetch(wanted, count, &values)?;
        // An archiver that woke from a long pause may have filled a deleted commit's place with one of its own.
        let first = self.archive.newest()?.map(|newest| newest.first);
        ensure!(
            first.is_some_and(|first| first <= self.commits[0]),
            "what was being read has become older than the archive keeps; raise the archiver's --keep"
        );
        let mut values = sorted(values)?;
        let mut last = None::<Stored>;
        while let Some(record) = values.next_with(&[])? {
            let mut rest = &record[..];
            let (partition, _slot, _collection) = (rest.get_u16(), rest.get_u16(), rest.get_u64());
            let subject = take_subject(&mut rest);
            let role;
            (role, rest) = postcard::take_from_bytes(rest)?;
            let then =
                rest.try_get_u8().ok().map(|kind| Value { kind, deadline_ms: rest.get_u64(), bytes: rest });
            let Role::Then { is_absent, changed_before, evidence } = role else {
                let (kind, deadline_ms, bytes) =
                    then.map(|it| (it.kind, it.deadline_ms, it.bytes)).context("a state is lost")?;
                last = Some(Stored { kind, deadline_ms, bytes: bytes.to_vec().into() });
                continue;
            };
            let stored = last.take();
            let last = stored.as_ref().map(|it| Value {
                kind: it.kind,
                deadline_ms: it.deadline_ms,
                bytes: &it.bytes,
            });
            let fate = evidence.map_or(Fate::Rewound, |evidence| {
                let has_expired =
                    |it: &Value<'_>| evidence.now.is_none() && (1..=self.now_ms).contains(&it.deadline_ms);
                let last = if evidence.has_changed() { last.filter(|it| !has_expired(it)) } else { then };
                evidence.fate(then.map(|it| it.digest()), last.map(|it| it.digest()))
            });
            let value = if fate == Fate::Revived { last } else { then };
            visit(Found { partition, change: Change { subject, value }, is_absent, changed_before, fate })?;
        }
        Ok(())
    }

    fn note_archive(&self) -> Result<()> {
        let reaches = |pack: &Pack| {
            self.suspects_heads || pack.seconds.is_some_and(|(_, greatest)| greatest >= self.second)
        };
        self.each_entry("Finding the changed keys", reaches, |group, subject, located, position| {
            match (group.origin, subject) {
                (Origin::Batch { second, is_timed, .. }, Subject::Key(key)) if second >= self.second => {
                    // H6: one with no time may belong to any second of the hole that follows it.
                    let before =
                        if is_timed { Some(second.next()) } else { self.coverage.first_from(second.next()) };
                    let state = located.filter(|_| self.is_after_loss);
                    self.note_since(
                        group.partition,
                        key,
                        Note::Since { is_absent: located.is_none(), before, state },
                        position,
                    )
                }
                (_, Subject::Key(key))
                    if self.suspects_heads && located.is_some_and(|it| it.spot.held.collection.is_some()) =>
                {
                    self.suspects.insert(key);
                    Ok(())
                }
                _ => Ok(()),
            }
        })?;
        let precedes = |pack: &Pack| pack.seconds.is_none_or(|(least, _)| least < self.second);
        self.each_entry("Finding their earlier values", precedes, |group, subject, located, position| {
            let Some(base) = self.bases[usize::from(group.partition)] else { return Ok(()) };
            let note = match (group.origin, located) {
                (Origin::Portion { base: id }, Some(located)) if id == base.id => Note::InBase(located),
                (Origin::Batch { stretch, second, .. }, _)
                    if stretch == base.stretch && second < self.second =>
                {
                    Note::Before(located)
                }
                _ => return Ok(()),
            };
            if let Subject::Key(key) = subject
                && !((self.is_after_loss || self.has_gap(group.partition) || self.suspects.may_have(key))
                    && (self.matches)(key))
            {
                return Ok(());
            }
            self.note(group.partition, subject, position, note)
        })
    }

    /// Step 4. Keys that were absent go straight to `values`. Returns the others by their places, and how many there are.
    fn choose(&self, mut notes: Sorted, values: &Mutex<Sorter>) -> Result<(Sorted, u64)> {
        let (wanted, mut count, mut collections) = (Mutex::default(), 0, HashMap::<u64, u16>::new());
        let mut last_partition = 0;
        while let Some(first) = notes.next_with(&[])? {
            let mut rest = &first[..];
            let (partition, subject) = (rest.get_u16(), take_subject(&mut rest));
            let prefix = &first[..first.len() - rest.len()];
            let (mut then, mut is_absent, mut next) = (None, None, Some(first.clone()));
            let has_gap = self.has_gap(partition);
            let (mut changed_before, mut last, mut evidence) = (None, None, Evidence::default());
            while let Some(record) = next {
                let note = postcard::from_bytes(&record[prefix.len() + 1 + size_of::<Position>()..])?;
                evidence.is_known |= has_gap || !matches!(note, Note::Now { .. });
                match note {
                    Note::InBase(located) => then = Some(located),
                    Note::Before(located) => then = located,
                    Note::Since { is_absent: now, before, state } => {
                        (is_absent, changed_before, last) = (Some(now), before.filter(|_| !has_gap), state);
                        let is_covered = before.is_some_and(|before| before <= self.coverage.until);
                        evidence.has_covered_change |= is_covered;
                        evidence.has_later_change |= !is_covered;
                    }
                    Note::Now { digest } => evidence.now = Some(digest),
                }
                next = notes.next_with(prefix)?;
            }
            if std::mem::replace(&mut last_partition, partition) != partition {
                collections.clear();
            }
            // A partition's keys sort before its pages.
            let collection = match subject {
                Subject::Key(_) if self.suspects_heads => {
                    let Some(collection) = then.and_then(|it| it.spot.held.collection) else { continue };
                    Some(collection)
                }
                Subject::Key(_) if self.is_after_loss || has_gap || is_absent.is_some() => {
                    then.and_then(|it| it.spot.held.collection)
                }
                // H51: a collection that is being loaded has no head in the archive yet.
                Subject::Page { collection, .. }
                    if then.is_some() && (self.suspects_heads || collections.contains_key(&collection)) =>
                {
                    Some(collection)
                }
                _ => continue,
            };
            let slot = match subject {
                _ if !self.is_by_slot => 0,
                Subject::Key(key) => key_slot(key),
                Subject::Page { collection, .. } => collections.get(&collection).copied().unwrap_or(0),
            };
            collections.extend(collection.map(|collection| (collection, slot)));
            let mut want = |role: Role, located: Option<Located>| {
                let mut head = Vec::new();
                head.put_u16(partition);
                head.put_u16(slot);
                head.put_u64(collection.unwrap_or(0));
                put_subject(&mut head, subject);
                append(&mut head, &role);
                let Some(located @ Located { pack, spot }) = located else { return push(values, &[&head]) };
                let mut order = [pack.0, pack.1, spot.block.offset].map(u64::to_be_bytes).concat();
                append(&mut order, &located);
                count += 1;
                push(&wanted, &[&order, &head])
            };
            if last.is_some() {
                want(Role::Last, last)?;
            }
            evidence.has_pages = last.is_some_and(|last| last.spot.held.collection.is_some());
            let evidence =
                Some(evidence).filter(|_| self.is_after_loss && matches!(subject, Subject::Key(_)));
            let is_absent = evidence.map_or(is_absent == Some(true) && !has_gap, |it| it.now.is_none());
            want(Role::Then { is_absent, changed_before, evidence }, then)?;
        }
        Ok((sorted(wanted)?, count))
    }

    /// Step 5.
    fn fetch(&self, mut wanted: Sorted, count: u64, values: &Mutex<Sorter>) -> Result<()> {
        let mut of_next_pack = || {
            let mut wants = Vec::<(Located, Vec<u8>)>::new();
            let (mut next, mut pack) = (wanted.next_with(&[])?, [0; 16]);
            while let Some(record) = next {
                pack.copy_from_slice(&record[..16]);
                let (located, head) = postcard::take_from_bytes(&record[24..])?;
                wants.push((located, head.to_vec()));
                next = wanted.next_with(&pack)?;
            }
            Ok(Some(wants).filter(|wants| !wants.is_empty()))
        };
        let done = AtomicU64::new(0);
        run_jobs(self.jobs, &(), iter::from_fn(|| of_next_pack().transpose()), |(), wants| {
            let block = |(located, _): &(Located, Vec<u8>)| located.spot.block;
            for near in wants.chunk_by(|one, next| block(next).offset < block(one).range().end + NEAR_BYTES) {
                let range = block(&near[0]).offset..block(&near[near.len() - 1]).range().end;
                self.archive.read_pack(near[0].0.pack, Some(range.clone()), |bytes| {
                    for same in near.chunk_by(|one, next| block(one) == block(next)) {
                        let plain = block(&same[0]).expand(bytes, range.start)?;
                        for (Located { spot, .. }, head) in same {
                            let value = plain.get(spot.in_block()).context("a block lacks a value")?;
                            push(
                                values,
                                &[head, &[spot.held.kind], &spot.held.deadline_ms.to_be_bytes(), value],
                            )?;
                        }
                    }
                    Ok(())
                })?;
            }
            let fetched = wants.len() as u64;
            (self.progress)("Fetching the values", done.fetch_add(fetched, Relaxed) + fetched, count);
            Ok(())
        })
    }
}

/// No subject's bytes begin another's.
fn put_subject(record: &mut Vec<u8>, subject: Subject<'_>) {
    match subject {
        Subject::Key(key) => {
            record.put_u8(0);
            record.put_u32(key.len() as u32);
            record.put_slice(key);
        }
        Subject::Page { collection, number } => {
            record.put_u8(1);
            record.put_u64(collection);
            record.put_u32(number);
        }
    }
}

fn take_subject<'a>(record: &mut &'a [u8]) -> Subject<'a> {
    if record.get_u8() == 1 {
        return Subject::Page { collection: record.get_u64(), number: record.get_u32() };
    }
    let length = record.get_u32() as usize;
    Subject::Key(record.split_off(..length).expect("it was written whole"))
}

fn no_room() -> String {
    format!("cannot sort in {}; set TMPDIR", env::temp_dir().display())
}

fn push(sorter: &Mutex<Sorter>, pieces: &[&[u8]]) -> Result<()> {
    sorter.lock().expect("no worker panics").push(pieces).with_context(no_room)
}

fn sorted(sorter: Mutex<Sorter>) -> Result<Sorted> {
    sorter.into_inner().expect("no worker panics").finish().with_context(no_room)
}

/// A Bloom filter that sets three bits of one word for a key.
struct Filter {
    words: Vec<AtomicU64>,
    hasher: RandomState,
}

impl Filter {
    fn new() -> Filter {
        Filter {
            words: iter::repeat_with(AtomicU64::default).take(FILTER_WORDS).collect(),
            hasher: RandomState::new(),
        }
    }

    fn bits(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = self.hasher.hash_one(key);
        let bits = [0, 6, 12].into_iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        (&self.words[(hash >> 18) as usize % FILTER_WORDS], bits)
    }

    fn insert(&self, key: &[u8]) {
        let (word, bits) = self.bits(key);
        word.fetch_or(bits, Relaxed);
    }

    fn may_have(&self, key: &[u8]) -> bool {
        let (word, bits) = self.bits(key);
        word.load(Relaxed) & bits == bits
    }
}
