//! The chain of commits in a bucket.
//!
//! ```text
//! tenure-archive
//! commits/000/012/345
//! packs/000/012/345-<id>
//! ```
//!
//! A number is split over three levels, so that the newest commit is found by three short listings.

use std::ops::Range;
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tenure_host::hooks;

use crate::bucket::Bucket;
use crate::format::{Extent, Identity, Pack, append, decode, encode};
use crate::pack::{Draft, compress};
use crate::{Commit, Missing, Place, Sealed, Second};

const IDENTITY: &str = "tenure-archive";
const COMMITS: &str = "commits";
const PACKS: &str = "packs";
/// How many commits a name stands for, at each level.
const LEVELS: [u64; 3] = [1_000_000, 1000, 1];

/// The cluster whose history it is.
pub struct Source {
    pub pool: String,
    pub generation: u64,
    pub partitions: u16,
}

pub struct Archive {
    bucket: Bucket,
    identity: Identity,
}

impl Archive {
    pub fn open(url: &str) -> Result<Archive> {
        let bucket = Bucket::open(url, false)?;
        let identity = identity_in(&bucket)?.with_context(|| format!("there is no archive at {bucket}"))?;
        Ok(Archive { bucket, identity })
    }

    /// Makes the archive if there is none.
    pub fn open_to_append(url: &str, source: &Source) -> Result<Archive> {
        let (bucket, &Source { generation, partitions, .. }) = (Bucket::open(url, true)?, source);
        let new = Identity { id: rand::random(), pool: source.pool.clone(), generation, partitions };
        if identity_in(&bucket)?.is_none() {
            bucket.create(IDENTITY, encode(&new))?;
        }
        let identity =
            identity_in(&bucket)?.with_context(|| format!("{bucket} does not keep what is written"))?;
        let archive = Archive { bucket, identity };
        archive.check_pool(&source.pool)?;
        ensure!(
            archive.identity.generation >= generation,
            "since {archive} was begun, the cluster has accepted a loss or its pool was renamed. It can still be rewound \
             from; archive to a new URL"
        );
        ensure!(
            !archive.bucket.create(IDENTITY, encode(&archive.identity))?,
            "{archive} ignores conditions on writes, so two archivers could damage it; use a store that heeds them"
        );
        Ok(archive)
    }

    /// `pool` is the cluster's, as `INFO` names it.
    pub fn check_pool(&self, pool: &str) -> Result<()> {
        let (own, pool) = (self.identity.pool.escape_debug().to_string(), pool.escape_debug().to_string());
        ensure!(own == pool, "{self} is the archive of another pool, {own}; this cluster's is {pool}");
        Ok(())
    }

    /// False if it has been deleted or replaced since it was opened.
    pub fn is_still_there(&self) -> Result<bool> {
        Ok(self.bucket.read(IDENTITY, None)? == Some(encode(&self.identity)))
    }

    /// Random, and its own.
    pub fn id(&self) -> u64 {
        self.identity.id
    }

    /// As `INFO` names it.
    pub fn pool(&self) -> &str {
        &self.identity.pool
    }

    /// S83: the pool's, when it was begun.
    pub fn generation(&self) -> u64 {
        self.identity.generation
    }

    pub fn partitions(&self) -> u16 {
        self.identity.partitions
    }

    /// For `TENURE.CHANGES`. All its archivers share one hold, and none that has been killed keeps any of the log.
    pub fn reader(&self) -> u64 {
        self.identity.id >> 1
    }

    pub fn newest(&self) -> Result<Option<Commit>> {
        self.last_under(COMMITS, 0, &LEVELS)?.map(|number| self.commit(number)).transpose()
    }

    fn last_under(&self, folder: &str, base: u64, levels: &[u64]) -> Result<Option<u64>> {
        for (number, name) in self.numbered(folder, base, levels)?.into_iter().rev() {
            let last =
                if levels.len() == 1 { Some(number) } else { self.last_under(&name, number, &levels[1..])? };
            // A folder can be empty.
            if last.is_some() {
                return Ok(last);
            }
        }
        Ok(None)
    }

    /// The folder's names in order, each with its least commit. Whatever else lies there is left alone.
    fn numbered(&self, folder: &str, base: u64, levels: &[u64]) -> Result<Vec<(u64, String)>> {
        let listing = self.bucket.list(folder)?;
        let names = if levels.len() == 1 { listing.objects } else { listing.folders };
        let mut found = Vec::from_iter(names.into_iter().filter_map(|name| {
            let (digits, id) =
                name.split_once('-').filter(|_| folder.starts_with(PACKS)).unwrap_or((&name, "0"));
            let number = digits.parse::<u32>().ok().filter(|number| format!("{number:03}") == digits)?;
            u64::from_str_radix(id, 16).ok()?;
            Some((base + u64::from(number) * levels[0], format!("{folder}/{name}")))
        }));
        found.sort();
        Ok(found)
    }

    /// The commit and id of each pack in the folder that has this commit's.
    pub(crate) fn packs_beside(&self, commit: u64) -> Result<impl Iterator<Item = (u64, u64)>> {
        let name = name_of(PACKS, commit);
        let (folder, _) = name.rsplit_once('/').expect("it has levels");
        let packs = self.numbered(folder, commit - commit % LEVELS[1], &LEVELS[2..])?.into_iter();
        Ok(packs.filter_map(|(number, name)| {
            Some((number, u64::from_str_radix(name.rsplit_once('-')?.1, 16).ok()?))
        }))
    }

    pub fn find_commit(&self, number: u64) -> Result<Option<Commit>> {
        let name = name_of(COMMITS, number);
        let check = |bytes: Bytes| {
            let commit = Commit::decode(&bytes)?;
            ensure!((commit.archive, commit.number) == (self.identity.id, number), "it belongs elsewhere");
            Ok(commit)
        };
        self.bucket.read(&name, None)?.map(check).transpose().with_context(|| self.unusable(&name))
    }

    pub fn commit(&self, number: u64) -> Result<Commit> {
        self.find_commit(number)?.context(Missing).with_context(|| self.unusable(&name_of(COMMITS, number)))
    }

    /// H32. `previous` is the checksum that commit `number` names, and `found` that of the one before it.
    pub(crate) fn check_link(&self, number: u64, previous: Option<u64>, found: u64) -> Result<()> {
        ensure!(
            previous.is_none_or(|previous| previous == found) || hooks::sabotaged("H32.read"),
            "{}: it does not follow the commit before it",
            self.unusable(&name_of(COMMITS, number))
        );
        Ok(())
    }

    fn unusable(&self, name: &str) -> String {
        format!("cannot use {name} of the archive {self}")
    }

    /// Gives `read` those bytes of a pack, or all.
    pub(crate) fn read_pack<T>(
        &self,
        (commit, id): (u64, u64),
        range: Option<Range<u64>>,
        read: impl FnOnce(&[u8]) -> Result<T>,
    ) -> Result<T> {
        let name = name_of_pack(commit, id);
        let bytes = self.bucket.read(&name, range)?;
        bytes.context(Missing).and_then(|bytes| read(&bytes)).with_context(|| self.unusable(&name))
    }

    pub(crate) fn read_extent(&self, pack: (u64, u64), extent: Extent) -> Result<Vec<u8>> {
        self.read_pack(pack, Some(extent.range()), |bytes| extent.expand(bytes, extent.offset))
    }

    /// Every partition's, as of that commit.
    pub fn places(&self, last: Option<&Commit>) -> Result<Vec<Place>> {
        self.places_in(last.map(|last| last.numbers_from(last.whole_at)).unwrap_or_default())
    }

    /// The same from no commit that its bases do not need. Each partition's place changed when its base was finished.
    pub(crate) fn kept_places(&self, last: &Commit) -> Result<Vec<Place>> {
        self.places_in(last.numbers_from(last.whole_at.max(last.replay_from)))
    }

    fn places_in(&self, numbers: Vec<u64>) -> Result<Vec<Place>> {
        let unknown = Place { lost_after: Some(Second(0)), ..Place::default() };
        let mut places = vec![unknown; self.identity.partitions.into()];
        let changed_by = |number| {
            let Commit { packs, places, .. } = self.commit(number)?;
            let Some((pack, extent)) = packs.first().zip(places) else { return Ok(Vec::new()) };
            self.read_extent((number, pack.id), extent)
        };
        for numbers in numbers.chunks(16) {
            for bytes in
                side_by_side(numbers, |&number| changed_by(number))?.iter().filter(|it| !it.is_empty())
            {
                for (partition, place) in postcard::from_bytes::<Vec<(u16, Place)>>(bytes)? {
                    *places.get_mut(usize::from(partition)).context("a commit has too many partitions")? =
                        place;
                }
            }
        }
        Ok(places)
    }

    /// The first commit that is needed for `second` or any later one.
    pub fn start_for(&self, newest: &Commit, second: Second) -> Result<u64> {
        let (mut start, mut unknown) = (newest.first, newest.first..newest.number + 1);
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            // H37: the next that is there stands in for one that is not.
            let mut later = (middle..unknown.end).filter(|&number| !newest.is_void(number));
            match later.find_map(|number| self.find_commit(number).transpose()).transpose()? {
                Some(found) if found.newest_base <= second => {
                    (start, unknown.start) = (start.max(found.replay_from), found.number + 1)
                }
                _ => unknown.end = middle,
            }
        }
        Ok(start)
    }

    /// Stores it behind `last`. H4: `None` if another archiver has gone on instead. After an error it can be called again.
    pub fn append(&self, last: Option<&Commit>, sealed: &Sealed) -> Result<Option<Commit>> {
        let mut commit = Commit { archive: self.identity.id, ..sealed.commit.clone() };
        commit.sequel.previous = last.map(|last| last.checksum);
        if !self.holds(last)? {
            return Ok(None);
        }
        let store = |draft: &Draft| {
            let (mut bytes, index) = draft.encode();
            let places = (draft.id == sealed.drafts[0].id).then(|| {
                let mut places = Vec::new();
                append(&mut places, &sealed.places);
                compress(&mut bytes, &places)
            });
            self.bucket.write(&name_of_pack(commit.number, draft.id), bytes.into())?;
            Ok((Pack { id: draft.id, index, seconds: draft.seconds }, places))
        };
        let stored = side_by_side(&sealed.drafts, store)?;
        commit.places = stored.first().and_then(|(_, places)| *places);
        commit.packs = stored.into_iter().map(|(pack, _)| pack).collect();
        let (name, bytes) = (name_of(COMMITS, commit.number), commit.encode());
        if hooks::sabotaged("H4") {
            self.bucket.write(&name, bytes.clone())?;
        } else {
            self.bucket.create(&name, bytes.clone())?;
        }
        // H32: only what is found again beside its predecessor is stored. A volume may have been away meanwhile.
        if !self.holds(last)? {
            return Ok(None);
        }
        let found = self.find_commit(commit.number)?.context("the commit is not stored yet")?;
        if found != Commit::decode(&bytes)? && !hooks::sabotaged("H4.loser") {
            return Ok(None);
        }
        ensure!(self.has_packs_of(&found)?, "{self} has not kept a pack");
        Ok(Some(found))
    }

    /// H32: whether that very commit is stored. It is an error if the whole archive is away.
    fn holds(&self, commit: Option<&Commit>) -> Result<bool> {
        let found = commit.map(|commit| self.find_commit(commit.number)).transpose()?.flatten();
        ensure!(found.is_some() || self.is_still_there()?, "the archive {self} is not there");
        Ok(found.as_ref() == commit || hooks::sabotaged("H32"))
    }

    fn has_packs_of(&self, commit: &Commit) -> Result<bool> {
        let find = |pack: &Pack| self.bucket.read(&name_of_pack(commit.number, pack.id), Some(0..1));
        Ok(side_by_side(&commit.packs, find)?.iter().all(Option::is_some))
    }

    /// H9: `stored` must be a commit that is in the archive. It also deletes the packs that no commit named.
    pub fn delete_before_first(&self, stored: &Commit) -> Result<()> {
        [PACKS, COMMITS].into_iter().try_for_each(|tree| self.delete_under(tree, 0, &LEVELS, stored.first))
    }

    fn delete_under(&self, folder: &str, base: u64, levels: &[u64], first: u64) -> Result<()> {
        let mut old = self.numbered(folder, base, levels)?.into_iter().filter(|(number, _)| *number < first);
        match levels {
            [_] => self.bucket.delete(old.map(|(_, name)| name).collect()),
            _ => old.try_for_each(|(number, name)| self.delete_under(&name, number, &levels[1..], first)),
        }
    }
}

impl fmt::Display for Archive {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.bucket.fmt(formatter)
    }
}

/// `None` if no archive has been begun there.
fn identity_in(bucket: &Bucket) -> Result<Option<Identity>> {
    // In this order, since an archiver may be making both.
    let has_commits = !bucket.list(COMMITS)?.folders.is_empty();
    let identity = bucket.read(IDENTITY, None)?.map(|bytes| decode(&bytes)).transpose();
    let identity = identity.with_context(|| format!("cannot use {IDENTITY} of the archive {bucket}"))?;
    ensure!(identity.is_some() || !has_commits, "the archive {bucket} is damaged: {IDENTITY} is missing");
    Ok(identity)
}

fn name_of(tree: &str, number: u64) -> String {
    format!("{tree}/{:03}/{:03}/{:03}", number / LEVELS[0], number / LEVELS[1] % 1000, number % 1000)
}

fn name_of_pack(commit: u64, id: u64) -> String {
    format!("{}-{id:016x}", name_of(PACKS, commit))
}

pub(crate) fn side_by_side<T: Sync, R: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|thread| thread.join().expect("no worker panics")).collect()
    })
}
