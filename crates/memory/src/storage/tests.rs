//! The storage against a model, over a disk that fails at every operation in turn, and that rots.

mod faulty_disk;
mod long_journal;
mod placing;

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_verbs::Point;
use zerocopy::IntoBytes;

use self::faulty_disk::{Fate, FaultyDisk};
use super::*;
use crate::Area;

const SIZE: usize = 3 * CHUNK_BYTES + 1000;
const TAIL_BYTES: usize = 64 << 10;
/// Three quarters of it outlast a lap of the array.
const LONG_JOURNAL_BYTES: usize = 8 * TAIL_BYTES;

/// Half have a journal that is longer than the tail, most of which only the index lists.
fn new_disk(seed: u64) -> FaultyDisk {
    disk_with_journal([TAIL_BYTES, LONG_JOURNAL_BYTES][seed as usize % 2], seed)
}

fn disk_with_journal(bytes: usize, seed: u64) -> FaultyDisk {
    FaultyDisk::holding([vec![0; bytes], vec![0; image_area_bytes(SIZE as u64) as usize]], seed)
}

fn run(test: impl Future<Output = ()> + 'static) {
    tenure_host::os::block_on(test).unwrap();
}

/// Starts the storage and runs `work` on it, unless the disk fails first.
async fn boot<T>(disk: &FaultyDisk, work: impl AsyncFnOnce(&Storage) -> T) -> Result<T, Error> {
    let storage = recover(disk, SIZE as u64).await?;
    match select(pin!(storage.run(disk)), pin!(work(&storage))).await {
        Either::Left((Err(error), _)) => Err(error),
        Either::Right((output, _)) => Ok(output),
    }
}

async fn read(storage: &Storage, range: Range<usize>) -> Vec<u8> {
    storage.progress.until(|| storage.demand(&range)).await;
    storage.image().read(&range).to_vec()
}

/// Every mutation that was accepted, and how much of that the outside has been told.
#[derive(Default)]
struct Model {
    /// Each mutation's address, and all that it wrote.
    mutations: RefCell<Vec<(usize, Vec<u8>)>>,
    /// By tag: the right answer, and the count that must be synced before it is given.
    unanswered: RefCell<BTreeMap<u32, (Status, u64)>>,
    revealed_count: Cell<u64>,
    last_start: Cell<Option<Point>>,
    answered: Signal,
    share: RefCell<Rc<Share>>,
}

impl Asker for Model {
    fn answer(&self, tag: u32, status: Status, synced_count: u64) {
        let (right_status, needed_count) = self.unanswered.borrow_mut().remove(&tag).expect("answered once");
        assert!(status == right_status && synced_count >= needed_count);
        self.revealed_count.set(synced_count);
        self.answered.notify();
    }
}

impl Model {
    fn contents(&self, range: &Range<usize>, count: u64) -> Vec<u8> {
        let mut contents = vec![0; range.len()];
        for (address, bytes) in &self.mutations.borrow()[..count as usize] {
            let (start, end) = (range.start.max(*address), range.end.min(address + bytes.len()));
            if start < end {
                contents[start - range.start..end - range.start]
                    .copy_from_slice(&bytes[start - address..end - address]);
            }
        }
        contents
    }

    /// After a start: nothing revealed is lost, and what survives is a prefix of what was accepted.
    fn resume(&self, storage: &Storage) {
        let greeting = storage.greeting();
        assert!(greeting.synced_count >= self.revealed_count.replace(greeting.synced_count));
        assert!(
            self.last_start.replace(Some(greeting.point())).is_none_or(|earlier| greeting.includes(earlier))
        );
        self.mutations.borrow_mut().truncate(greeting.synced_count as usize);
        self.unanswered.take();
        self.share.take();
    }

    async fn check(&self, storage: &Storage, range: Range<usize>) {
        let found = read(storage, range.clone()).await;
        self.revealed_count.set(storage.synced_count());
        assert!(found == self.contents(&range, storage.synced_count()), "wrong bytes in {range:?}");
    }

    async fn exercise(self: &Rc<Model>, storage: &Storage, random: &mut ChaCha8Rng, verbs: u32) {
        self.resume(storage);
        self.mix(storage, random, verbs).await;
    }

    async fn mix(self: &Rc<Model>, storage: &Storage, random: &mut ChaCha8Rng, verbs: u32) {
        for tag in 0..verbs {
            // Most verbs crowd round a chunk's end, so that they overlap and span chunks.
            let crowded = random.random_bool(0.7);
            let start =
                random.random_range(if crowded { CHUNK_BYTES - 300..CHUNK_BYTES + 300 } else { 0..SIZE });
            let longest = [20, 400, 400, 9000, 100_000][random.random_range(..5usize)];
            let range = start..SIZE.min(start + random.random_range(0..longest));
            if random.random_bool(0.2) {
                self.check(storage, range).await;
                tenure_host::next_turn().await;
            } else {
                self.mutate(storage, random, range, tag).await;
            }
        }
        self.answered.until(|| self.unanswered.borrow().is_empty()).await;
    }

    async fn mutate(
        self: &Rc<Model>,
        storage: &Storage,
        random: &mut ChaCha8Rng,
        range: Range<usize>,
        tag: u32,
    ) {
        let accepted = self.mutations.borrow().len() as u64;
        let (current, stale) =
            (self.contents(&range, accepted), self.contents(&range, storage.synced_count()));
        let expected = [None, Some(&current), Some(&current), Some(&stale)][random.random_range(..4usize)];
        let applies = expected.is_none_or(|expected| *expected == current);
        let expected = expected.map(|expected| crate::pages::without_trailing_zeros(expected));
        let mut bytes =
            vec![0; random.random_range(..=range.len().min(TAIL_BYTES / 4)) * random.random_range(..2usize)];
        random.fill(&mut bytes[..]);

        self.submit(storage, Mutation::new(range, &bytes), None, expected, applies, tag).await;
    }

    async fn submit(
        self: &Rc<Model>,
        storage: &Storage,
        mutation: Mutation<'_>,
        placement: Option<&Placement>,
        expected: Option<&[u8]>,
        applies: bool,
        tag: u32,
    ) {
        let (accepted, share) = (self.mutations.borrow().len() as u64, self.share.borrow().clone());
        let status = if applies { Status::Done } else { Status::Mismatch };
        self.unanswered.borrow_mut().insert(tag, (status, accepted + u64::from(applies)));
        let offer = |mutation| storage.offer(&mutation, expected, self, &share, tag);
        storage
            .progress
            .until(|| placement.map_or(Some(mutation.clone()), Placement::mutation).is_some_and(offer))
            .await;
        if applies {
            let mut bytes = mutation.bytes.to_vec();
            bytes.resize(mutation.range.len(), 0);
            self.mutations.borrow_mut().push((mutation.range.start, bytes));
        }
    }

    async fn check_all(&self, disk: &FaultyDisk) -> Result<(), Error> {
        boot(disk, async |storage| {
            self.resume(storage);
            self.check(storage, 0..SIZE).await;
        })
        .await
    }
}

#[test]
fn a_crash_at_any_disk_operation_loses_nothing_that_was_revealed() {
    run(async {
        for (seed, first_lifetime) in (0..8).flat_map(|seed| (0..80).map(move |lifetime| (seed, lifetime))) {
            let (disk, model) = (new_disk(seed + 8 * first_lifetime as u64), Rc::<Model>::default());
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            // The later crashes come during recovery, loading and the first write-back.
            for lifetime in [first_lifetime, first_lifetime % 11, first_lifetime % 37, first_lifetime / 2] {
                disk.lifetime.set(lifetime);
                let outcome =
                    boot(&disk, async |storage| model.exercise(storage, &mut random, u32::MAX).await).await;
                assert!(matches!(outcome, Err(Error::Disk(_))), "seed {seed}, {first_lifetime}: {outcome:?}");
                // Otherwise only the process dies, and its unsynced writes stay readable until a later loss.
                if random.random_bool(0.6) {
                    disk.lose_power();
                }
            }
            disk.lose_power();
            disk.lifetime.set(usize::MAX);
            model.check_all(&disk).await.unwrap();
        }
    });
}

/// A disk whose last batch has been sealed, after write-back has had time to end.
async fn used_disk(seed: u64) -> ([Vec<u8>; 2], Rc<Model>) {
    let (disk, model) = (new_disk(seed), Rc::<Model>::default());
    let work = async |storage: &Storage| {
        model.exercise(storage, &mut ChaCha8Rng::seed_from_u64(seed), 200).await;
        // Fills a long journal.
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for segment in (0..long_journal::SEGMENTS).cycle().take(40 * (seed % 2) as usize) {
            model.refill(storage, &mut random, segment).await;
        }
        tenure_host::sleep(Duration::from_millis(150)).await;
        for _ in 0..1000 {
            tenure_host::next_turn().await;
        }
    };
    boot(&disk, work).await.unwrap();
    model.last_start.take();
    (disk.visible.take(), model)
}

#[test]
fn rot_in_the_journal_or_its_index_is_harmless_or_refused_and_in_one_copy_of_the_rest_is_harmless() {
    run(async {
        let (mut random, mut refusals) = (ChaCha8Rng::seed_from_u64(1), [0; 2]);
        for seed in 0..8 {
            let (areas, model) = used_disk(seed).await;
            let index = index_extent(SIZE as u64).start as usize..areas[1].len();
            let regions = [
                (Area::Journal, 0..areas[0].len()),
                (Area::Image, 0..chunk_offset(0) as usize),
                (Area::Image, index.start - 2 * BLOCK_BYTES..index.start),
                (Area::Image, index.clone()),
            ];
            for (area, region) in regions.iter().cycle().take(400) {
                let mut rotten = areas.clone();
                let block = random.random_range(region.clone()) / BLOCK_BYTES * BLOCK_BYTES;
                let block = &mut rotten[*area as usize][block..][..BLOCK_BYTES];
                match random.random_range(0..4) {
                    0 => block.fill(0),
                    1 => random.fill(block),
                    2 => block[random.random_range(..64usize)] ^= 1 << random.random_range(0..8),
                    _ => block[random.random_range(..BLOCK_BYTES)] ^= 1 << random.random_range(0..8),
                }
                model.last_start.take();
                match model.check_all(&FaultyDisk::holding(rotten, seed)).await {
                    Err(Error::Damaged(_)) if *area == Area::Journal || *region == index => {
                        refusals[*area as usize] += 1
                    }
                    outcome => outcome.unwrap(),
                }
            }
        }
        assert!(!refusals.contains(&0), "{refusals:?}");
    });
}

#[test]
fn damage_from_any_answered_batch_to_the_end_of_the_journal_is_refused() {
    run(async {
        let (disk, model) = (new_disk(0), Rc::<Model>::default());
        let write_three = async |storage: &Storage| {
            for byte in 1..=3 {
                model.write(storage, 0..9, &[byte; 9]).await;
                model.answered.until(|| model.unanswered.borrow().is_empty()).await;
            }
        };
        boot(&disk, write_three).await.unwrap();
        for (batch, filling) in (0..3).flat_map(|batch| [(batch, 0), (batch, b'x')]) {
            let damaged = FaultyDisk::holding(disk.visible.borrow().clone(), 0);
            damaged.mark.set(disk.mark.get());
            damaged.visible.borrow_mut()[Area::Journal as usize][batch * BLOCK_BYTES..].fill(filling);
            assert!(matches!(boot(&damaged, async |_| ()).await, Err(Error::Damaged(_))), "batch {batch}");
        }
        // A loss of power may tear the mark.
        disk.mark.set([0xff; _]);
        model.check_all(&disk).await.unwrap();
    });
}

#[test]
fn batches_with_valid_checksums_and_random_bodies_never_panic() {
    run(async {
        let (disk, mut random) = (new_disk(0), ChaCha8Rng::seed_from_u64(2));
        let identity = boot(&disk, async |storage| storage.greeting().disk).await.unwrap();
        let mut outcomes = [0, 0];
        for _ in 0..1000 {
            let mut body = vec![7; 36];
            Mutation::new(SIZE - 40..SIZE - 10, &[1; 20]).encode(&mut body);
            body[random.random_range(..16usize)] = random.random();
            let batch = [journal::Header::new(identity, 0, &body).as_bytes(), &body].concat();
            let mut areas = disk.visible.borrow().clone();
            areas[0][..batch.len()].copy_from_slice(&batch);
            let outcome =
                boot(&FaultyDisk::holding(areas, 0), async |storage| read(storage, 0..SIZE).await).await;
            assert!(matches!(outcome, Ok(_) | Err(Error::Damaged(_))));
            outcomes[usize::from(outcome.is_ok())] += 1;
        }
        assert!(outcomes.iter().all(|&count| count > 0));
    });
}

/// In the copy of the superblock at the front of `bytes`.
fn set_version(bytes: &mut [u8], version: u8) {
    bytes[16] = version;
    let checksum = journal::checksum(&bytes[8..8192]);
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
}

#[test]
fn disks_that_cannot_be_trusted_are_refused_by_name() {
    run(async {
        let ((areas, _), (other_areas, _)) = (used_disk(1).await, used_disk(3).await);
        let refusal = async |change: &dyn Fn(&mut [Vec<u8>; 2])| {
            let mut areas = areas.clone();
            change(&mut areas);
            boot(&FaultyDisk::holding(areas, 0), async |_| ()).await.unwrap_err()
        };
        assert!(matches!(refusal(&|areas| areas[1].fill(0)).await, Error::Damaged(_)));
        assert!(matches!(refusal(&|areas| areas[0].fill(0)).await, Error::Damaged(_)));
        assert!(matches!(refusal(&|areas| areas[1].truncate(SIZE)).await, Error::Damaged(_)));
        assert!(matches!(
            refusal(&|areas| areas[1][chunk_offset(4) as usize..].fill(0)).await,
            Error::Damaged(_)
        ));
        assert!(matches!(refusal(&|areas| areas[0].clone_from(&other_areas[0])).await, Error::Foreign(_)));
        assert!(matches!(
            refusal(&|areas| areas.iter_mut().for_each(|area| area.fill(b'x'))).await,
            Error::Foreign(_)
        ));
        for length in [TAIL_BYTES / 2, TAIL_BYTES, LONG_JOURNAL_BYTES - TAIL_BYTES] {
            assert!(
                matches!(refusal(&|areas| areas[0].truncate(length)).await, Error::Damaged(_)),
                "{length}"
            );
        }
        assert!(matches!(refusal(&|areas| set_version(&mut areas[1], 4)).await, Error::Version(4)));
    });
}

#[test]
fn the_history_stays_bounded_and_usable_after_many_starts() {
    run(async {
        let disk = new_disk(0);
        let first = boot(&disk, async |storage| storage.greeting().point()).await.unwrap();
        for start in 2..Greeting::MAX_STARTS + 10 {
            let greeting = boot(&disk, async |storage| storage.greeting()).await.unwrap();
            assert_eq!(greeting.starts.len(), start.min(Greeting::MAX_STARTS));
            assert!(greeting.includes(first) && !greeting.includes(Point { count: 1, ..first }));
        }
    });
}

/// Two kills leave a write of the superblock unsynced each. If those are to different copies, the power cut
/// that follows can tear both.
#[test]
fn two_kills_and_a_power_cut_leave_a_superblock() {
    run(async {
        let disk = new_disk(0);
        let first = boot(&disk, async |storage| storage.greeting().point()).await.unwrap();
        for lifetimes in (0..12).flat_map(|first| (0..12).map(move |second| [first, second])) {
            let disk = FaultyDisk::holding(disk.visible.borrow().clone(), 0);
            for lifetime in lifetimes {
                disk.lifetime.set(lifetime);
                _ = recover(&disk, SIZE as u64).await;
            }
            disk.tear_all_unsynced();
            disk.lifetime.set(usize::MAX);
            let outcome = boot(&disk, async |storage| storage.greeting().includes(first)).await;
            assert!(matches!(outcome, Ok(true)), "killed after {lifetimes:?} operations: {outcome:?}");
        }
    });
}

/// A client sends one of two lost mutations again. The first power cut keeps only a batch's first block, and the second
/// only the rest, which is the same in both.
#[test]
fn a_torn_batch_that_a_start_has_dropped_is_not_completed_by_the_next_one() {
    run(async {
        let (disk, model) = (new_disk(0), Rc::<Model>::default());
        for (byte, fates) in [(1, [Fate::Kept, Fate::Lost]), (2, [Fate::Lost, Fate::Kept])] {
            let work = async |storage: &Storage| {
                model.resume(storage);
                model.check(storage, 0..SIZE).await;
                disk.lifetime.set(0);
                model.write(storage, 0..9, &[byte; 9]).await;
                model.write(storage, 100..5100, &[7; 5000]).await;
                std::future::pending::<()>().await;
            };
            boot(&disk, work).await.unwrap_err();
            disk.lose_power_with(|_, offset| fates[offset / BLOCK_BYTES]);
            disk.lifetime.set(usize::MAX);
        }
        model.check_all(&disk).await.unwrap();
    });
}

#[test]
fn long_turns_do_not_hold_a_batch_to_one_slice_each() {
    run(async {
        let (disk, model) = (new_disk(0), Rc::<Model>::default());
        let count_turns = async |storage: &Storage| {
            read(storage, 0..SIZE).await;
            let bytes = vec![1; storage.slice_bytes()];
            for tag in 0..40 {
                let mutation = Mutation::new(0..bytes.len(), &bytes);
                model.submit(storage, mutation, None, None, true, tag).await;
            }
            let mut turns = 0;
            while !model.unanswered.borrow().is_empty() {
                turns += usize::from(storage.synced_count() > 0);
                std::thread::sleep(Duration::from_millis(2));
                tenure_host::next_turn().await;
            }
            turns
        };
        let turns = boot(&disk, count_turns).await.unwrap();
        assert!(turns <= 10, "40 slices took {turns} turns");
    });
}
