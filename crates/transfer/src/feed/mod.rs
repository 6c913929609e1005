//! `tenure changes`. It reads only the archive, so a slow consumer costs the cluster nothing.

mod cursor;
mod lines;
mod output;

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{process, thread};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tenure_archive::{Archive, Commit, Follower, Next, Saved, Second, Step, Stored};
use tenure_commands::{Contents, Database};
use tracing::warn;

use self::cursor::{Cursor, CursorFile, Feed, checksum};
use self::lines::{Key, Line, Place, Record, Shown, Update};
use self::output::Output;
use crate::log_page::slots_of;
use crate::parts;
use crate::replay::copy::Copy;
use crate::replay::{
    Mirror, POLL_PERIOD, PageChanges, Present, Stop, advance, await_first_copy, before_gaps, has_pages,
    outlasting, whole_before,
};
use crate::rewind::newest_for;
use crate::selection::{Selection, parse_database};
use crate::warnings::Warnings;

/// A change of a collection with more members is printed as an update.
const MOST_WHOLE_MEMBERS: u64 = 1000;
const JOBS: u16 = 16;
/// While it catches up. A cursor costs a wait for the reader, and for the disk.
const CURSOR_PERIOD: Duration = Duration::from_secs(1);
const STOPPING_TIME: Duration = Duration::from_secs(3);
const WORRYING_SILENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Where `tenure archive` keeps the cluster's history
    #[arg(long, value_name = "URL")]
    from: String,
    /// The keys to print, as for SCAN's MATCH; quote it, as in 'trip:*'
    #[arg(long = "match", value_name = "GLOB", default_value = "*")]
    pattern: OsString,
    /// The database that they are in [default: any]
    #[arg(long, value_name = "NUMBER", value_parser = parse_database)]
    db: Option<Database>,
    /// Keep the cursor in this file, and go on from it if it exists
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// Go on from this cursor, which an earlier run printed
    #[arg(long, value_name = "CURSOR", conflicts_with = "cursor_file")]
    after: Option<String>,
    /// With no cursor, begin at this time, or "now" [default: with a copy of all keys]
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Exit once all that was written before this time, or "now", is printed [default: never]
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// After a gap, go on with a fresh copy of its keys, and do not exit
    #[arg(long)]
    resync: bool,
}

struct Printer<'a> {
    archive: &'a Archive,
    selection: Selection,
    may_resync: bool,
    since: Second,
    output: Output,
    feed: Feed,
    file: Option<CursorFile>,
    stop: Stop,
    /// The last that has been printed.
    last: Commit,
    /// As this run began.
    newest: Commit,
    mirror: Option<Mirror>,
}

pub fn run(args: Args) -> Result<()> {
    let (selection, now) = (Selection::new(&args.pattern, args.db)?, Second::now());
    let time = |text: &Option<String>, present| {
        text.as_deref()
            .map(|text| if text == "now" { Ok(present) } else { Second::parse(text, now) })
            .transpose()
    };
    let (since, until) = (time(&args.since, now)?, time(&args.until, now.next())?);
    ensure!(since.zip(until).is_none_or(|(since, until)| since <= until), "--until is before --since");
    let archive = &Archive::open(&args.from)?;
    let present = (args.until.as_deref() == Some("now")).then(|| Present::at(archive, now)).transpose()?;
    let chosen = [&[args.db.map_or(u8::MAX, Database::number)], args.pattern.as_encoded_bytes()].concat();
    let feed = Feed { archive: archive.id(), selection: checksum(&chosen) };
    let (file, saved) = args.cursor_file.map(|path| CursorFile::open(&path, feed)).transpose()?.unzip();
    let given =
        args.after.map(|text| Cursor::parse(&text, feed)).transpose().context("cannot use --after")?;
    let (stop, resumed) = (Stop::listen()?, given.or(saved.flatten()));

    let cursor = match (resumed, since) {
        (Some(cursor), _) => cursor,
        (None, Some(since)) => Cursor {
            feed,
            commit: archive.commit_before(&newest_for(archive, since)?, since)?,
            is_copy_due: false,
        },
        (None, None) => Cursor { feed, commit: commit_to_copy(archive, &stop)?.number, is_copy_due: true },
    };
    let last = archive.kept_commit(cursor.commit)?;
    ensure!(resumed.is_some() || last.is_some(), "that time is about to be older than the archive keeps");
    let (since, output) = (since.filter(|_| resumed.is_none()).unwrap_or_default(), Output::open()?);
    ensure!(
        file.is_none() || output.can_confirm(),
        "standard output is a network's socket, so nothing shows which lines have been taken; keep the `cursor` lines, and use --after"
    );
    if resumed.is_some() {
        output.drop_torn_line().context("cannot go on in the file of standard output")?;
    }
    end_soon_after(stop.clone());
    let (may_resync, mirror) = (args.resync, None);
    let mut printer = Printer {
        archive,
        selection,
        may_resync,
        since,
        output,
        feed,
        file,
        stop,
        last: Commit::default(),
        newest: archive.newest()?.unwrap_or_default(),
        mirror,
    };
    let follower = match last {
        Some(last) => printer.begin(last, cursor.is_copy_due)?,
        None => printer.begin_afresh()?,
    };
    printer.follow(follower, until, present)
}

fn commit_to_copy(archive: &Archive, stop: &Stop) -> Result<Commit> {
    outlasting(stop, || {
        await_first_copy(archive, stop).and_then(|newest| before_gaps(archive, &newest, newest.clone()))
    })
}

/// Its reader may have stalled. It is safe to end at any moment.
fn end_soon_after(stop: Stop) {
    thread::spawn(move || {
        while !stop.is_asked() {
            thread::sleep(POLL_PERIOD);
        }
        thread::sleep(STOPPING_TIME);
        eprintln!("error: stopped before the last lines were taken, so the next run repeats them");
        process::exit(1);
    });
}

impl<'a> Printer<'a> {
    fn begin(&mut self, last: Commit, is_copy_due: bool) -> Result<Follower<'a>> {
        let follower = outlasting(&self.stop, || Follower::after(self.archive, &last))?;
        let lacking = follower.lacking();
        (self.last, self.mirror) = (last, None);
        // H48. Any other cursor has passed their lines.
        if is_copy_due || self.since > Second::default() {
            let after = if is_copy_due { Second(0) } else { self.since };
            self.tell_gaps(&Vec::from_iter(lacking.iter().map(|&partition| (partition, after))))?;
        }
        let first = Cursor { feed: self.feed, commit: self.last.number, is_copy_due };
        if let Some(file) = self.file.as_mut().filter(|file| !file.exists()) {
            // H17: going on from a cursor with no copy would skip those lines.
            if !is_copy_due && !lacking.is_empty() {
                let time = whole_before(&self.last, &self.newest);
                self.output.confirm(&Line::Cursor { cursor: first.text(), time })?;
            }
            file.save(first)?;
        }
        if is_copy_due {
            let whole = (0..self.archive.partitions()).filter(|it| lacking.binary_search(it).is_err());
            self.copy(&Vec::from_iter(whole))?;
        }
        Ok(follower)
    }

    /// For a cursor that is older than the archive keeps.
    fn begin_afresh(&mut self) -> Result<Follower<'a>> {
        self.output.line(&Line::Gap { slots: slots_of(&[0], 1), after: None })?;
        self.pass_gap("the cursor is older than the archive keeps")?;
        self.begin(commit_to_copy(self.archive, &self.stop)?, true)
    }

    fn tell_gaps(&mut self, gaps: &[(u16, Second)]) -> Result<()> {
        for &(partition, after) in gaps {
            let slots = slots_of(&[partition], self.archive.partitions());
            self.output.line(&Line::Gap { slots, after: Some(after).filter(|after| after.0 > 0) })?;
        }
        if gaps.is_empty() { Ok(()) } else { self.pass_gap("the archive lacks some changes") }
    }

    fn pass_gap(&mut self, cause: &str) -> Result<()> {
        self.output.flush()?;
        ensure!(
            self.may_resync,
            "{cause}; the last lines name their slots. To go on with a copy of those, add --resync"
        );
        warn!("{cause}, so their keys are printed afresh");
        Ok(())
    }

    fn follow(
        &mut self,
        mut follower: Follower<'a>,
        until: Option<Second>,
        mut present: Option<Present>,
    ) -> Result<()> {
        let mut is_done = |printer: &Self| match &mut present {
            Some(present) => present.is_reached(&printer.last),
            None => until.is_some_and(|until| printer.time() >= until),
        };
        let (mut confirmed_at, mut is_confirmed) = (Instant::now(), false);
        let (mut heard_at, mut warnings) = (Instant::now(), Warnings::default());
        while !self.stop.is_asked() && !is_done(self) {
            let next = advance(&mut follower, &mut warnings)?;
            // Before a gap too, so that the run which passes it repeats nothing else.
            let is_due = !matches!(&next, Next::Step(step) if step.gaps.is_empty());
            if !is_confirmed && (is_due || confirmed_at.elapsed() >= CURSOR_PERIOD) {
                self.confirm()?;
                (confirmed_at, is_confirmed) = (Instant::now(), true);
            }
            match next {
                Next::Step(step) => self.print(*step)?,
                Next::Expired => follower = self.begin_afresh()?,
                Next::NotYet => {
                    if heard_at.elapsed() >= WORRYING_SILENCE {
                        warn!(
                            "{} has had nothing new for {WORRYING_SILENCE:?}; see to `tenure archive`",
                            self.archive
                        );
                        heard_at = Instant::now();
                    }
                    self.output.idle(POLL_PERIOD)?;
                    continue;
                }
            }
            (heard_at, is_confirmed) = (Instant::now(), false);
        }
        self.confirm()?;
        match until.filter(|_| !is_done(self)) {
            Some(until) => bail!("stopped before all was printed up to {until}"),
            None => Ok(()),
        }
    }

    /// All that was answered before it has been printed, but for gaps.
    fn time(&self) -> Second {
        whole_before(&self.last, &self.newest)
    }

    fn confirm(&mut self) -> Result<()> {
        let cursor = Cursor { feed: self.feed, commit: self.last.number, is_copy_due: false };
        let line = Line::Cursor { cursor: cursor.text(), time: self.time() };
        match &mut self.file {
            Some(file) => self.output.confirm(&line).and_then(|()| file.save(cursor)),
            None => self.output.line(&line).and_then(|()| self.output.flush()),
        }
    }

    fn print(&mut self, Step { commit, batches, gaps, whole_again }: Step) -> Result<()> {
        if !self.may_resync {
            self.tell_gaps(&gaps)?;
        }
        let needs_pages = |(key, stored): &(Bytes, Option<Stored>)| {
            stored.as_ref().is_some_and(has_pages) && self.selection.has(key)
        };
        if self.mirror.is_none() && batches.iter().flat_map(|batch| &batch.keys).any(needs_pages) {
            self.mirror = Some(outlasting(&self.stop, || Mirror::load(self.archive, &self.last, JOBS))?);
        }
        // A partition's batches from after a gap follow its line.
        let (based, others) = batches.into_iter().enumerate().partition(|(_, batch)| batch.is_based);
        let print_all = |printer: &mut Self, batches: Vec<(usize, Saved)>| {
            batches.into_iter().try_for_each(|(number, batch)| {
                printer.print_batch(
                    Place { commit: commit.number, batch: Some(number), second: batch.second },
                    batch,
                )
            })
        };
        print_all(self, based)?;
        self.tell_gaps(&gaps)?;
        print_all(self, others)?;
        self.last = commit;
        if !whole_again.is_empty() {
            self.mirror = None;
            self.copy(&whole_again)?;
        }
        Ok(())
    }

    fn print_batch(&mut self, place: Place, Saved { is_based, keys, pages, .. }: Saved) -> Result<()> {
        let (pages, output) = (PageChanges::from_iter(pages), &mut self.output);
        for (name, stored) in
            keys.iter().filter(|(key, _)| place.second >= self.since && self.selection.has(key))
        {
            let key = Key::at(place, name);
            let Some(stored @ Stored { kind, deadline_ms, bytes }) = stored else {
                output.line(&Line::Delete(key))?;
                continue;
            };
            let record = Record::of(*kind, *deadline_ms);
            if !has_pages(stored) {
                Contents::of_value(*kind, &[bytes], |value| {
                    output.line(&Line::Set { key, record, value: Shown(value) })
                })??;
            } else if is_based {
                self.mirror.as_ref().expect("it was loaded for this").show(name, bytes, &pages, |large| {
                    let differences = (large.new.len(0) > MOST_WHOLE_MEMBERS).then(|| large.differences());
                    output.line(&match differences.transpose()?.flatten() {
                        Some(differences) => {
                            Line::Update { key, record, update: Update::of(*kind, large, &differences)? }
                        }
                        None => {
                            let value = Contents::of_collection(*kind, std::slice::from_ref(&large.new))?;
                            Line::Set { key, record, value: Shown(value) }
                        }
                    })
                })?;
            }
        }
        let mirror = self.mirror.as_mut().filter(|_| is_based);
        mirror.map_or(Ok(()), |mirror| mirror.absorb(keys.iter().map(|(key, stored)| (key, stored)), &pages))
    }

    /// The partitions are in order.
    fn copy(&mut self, partitions: &[u16]) -> Result<()> {
        let Printer { archive, selection, output, last, stop, .. } = self;
        let copy = Copy { archive, commit: last, matches: &|key| selection.has(key), jobs: JOBS };
        let place = Place { commit: last.number, batch: None, second: last.latest() };
        for share in outlasting(stop, || copy.shares(partitions))? {
            // They wait until the share has been checked.
            let mut unannounced = share.chunk_by(|one, next| one + 1 == *next);
            let mut announce = |output: &mut Output| {
                unannounced.try_for_each(|run| {
                    output.line(&Line::Copy { slots: slots_of(run, archive.partitions()) })
                })
            };
            let mut print = |_, whole: crate::record::Record| {
                ensure!(!stop.is_asked(), "stopped during a copy, which the next run repeats");
                announce(output)?;
                let (key, record) = (Key::at(place, &whole.key), Record::of(whole.kind, whole.deadline_ms));
                let show = |value: Contents<'_>| output.line(&Line::Set { key, record, value: Shown(value) });
                Contents::of_value(whole.kind, &parts::of_record(&whole), show)?
            };
            outlasting(stop, || copy.read(share, &mut print))?;
            announce(output)?;
        }
        Ok(())
    }
}
