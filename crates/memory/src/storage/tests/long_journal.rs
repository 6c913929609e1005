//! The journal beyond its tail: the index, what is never written back, and the upgrade from version 1.

use super::*;

/// Fails the disk after a number of operations, then cuts the power or only kills.
pub async fn live_and_crash(
    disk: &FaultyDisk,
    random: &mut ChaCha8Rng,
    work: impl AsyncFnOnce(&Storage, &mut ChaCha8Rng),
) {
    let longest = [12, 60, 300][random.random_range(..3usize)];
    disk.lifetime.set(random.random_range(0..longest));
    let outcome = boot(disk, async |storage| work(storage, random).await).await;
    assert!(matches!(outcome, Err(Error::Disk(_))), "{outcome:?}");
    if random.random_bool(0.6) {
        disk.lose_power();
    }
    disk.lifetime.set(usize::MAX);
}

pub async fn superblock(disk: &FaultyDisk) -> Option<Superblock> {
    Superblock::fetch(disk).await.unwrap().map(|(superblock, _)| superblock)
}

impl Model {
    pub(super) async fn write(self: &Rc<Model>, storage: &Storage, range: Range<usize>, bytes: &[u8]) {
        let tag = self.mutations.borrow().len() as u32;
        self.submit(storage, Mutation::new(range, bytes), None, None, true, tag).await;
    }

    /// As the pool does: zeroes a segment that is not aligned to chunks, and appends until it is full.
    pub(super) async fn refill(self: &Rc<Model>, storage: &Storage, random: &mut ChaCha8Rng, segment: usize) {
        let (mut start, end) = ((1 + 6 * segment) * BLOCK_BYTES, (7 + 6 * segment) * BLOCK_BYTES);
        self.write(storage, start..end, &[]).await;
        while start < end {
            let bytes = vec![random.random_range(1..=255); random.random_range(500..5000).min(end - start)];
            self.write(storage, start..start + bytes.len(), &bytes).await;
            start += bytes.len();
        }
        self.answered.until(|| self.unanswered.borrow().is_empty()).await;
    }
}

pub const SEGMENTS: usize = 7;

#[test]
fn crashes_while_a_long_journal_and_its_index_fill_lose_nothing_that_was_revealed() {
    run(async {
        let (mut long_replays, mut full_indexes) = (0, 0);
        for seed in 0..20 {
            let (disk, model, mut random) = (
                disk_with_journal(LONG_JOURNAL_BYTES, seed),
                Rc::<Model>::default(),
                ChaCha8Rng::seed_from_u64(seed),
            );
            for _ in 0..16 {
                let work = async |storage: &Storage, random: &mut ChaCha8Rng| {
                    model.resume(storage);
                    loop {
                        match random.random_range(0..20) {
                            0 => model.check(storage, 0..SIZE).await,
                            1..4 => model.mix(storage, random, 20).await,
                            // More than the index can list, and enough to crowd a block.
                            4 if seed % 2 == 0 => {
                                for serial in 0..4000 {
                                    let start = random.random_range(..2usize) * random.random_range(..SIZE);
                                    model.write(storage, start..start + 1, &[serial as u8]).await;
                                    full_indexes += usize::from(storage.index.borrow().horizon() > 0);
                                }
                                model.answered.until(|| model.unanswered.borrow().is_empty()).await;
                            }
                            _ => {
                                let segment = random.random_range(..SEGMENTS);
                                model.refill(storage, random, segment).await;
                            }
                        }
                    }
                };
                live_and_crash(&disk, &mut random, work).await;
                let is_long = |found: Superblock| found.tail.position - found.oldest > TAIL_BYTES as u64;
                long_replays += usize::from(superblock(&disk).await.is_some_and(is_long));
            }
            disk.lose_power();
            model.check_all(&disk).await.unwrap();
        }
        assert!(long_replays > 20 && full_indexes > 0, "{long_replays} and {full_indexes}");
    });
}

#[test]
fn segments_that_are_refilled_in_turn_reach_the_disk_once() {
    run(async {
        let (disk, model, mut random) =
            (disk_with_journal(LONG_JOURNAL_BYTES, 0), Rc::<Model>::default(), ChaCha8Rng::seed_from_u64(0));
        let work = async |storage: &Storage| {
            for segment in (0..SEGMENTS).cycle().take(20 * SEGMENTS) {
                model.refill(storage, &mut random, segment).await;
            }
            let (began, before) = (tenure_host::now(), storage.meters.write_back_bytes.get());
            for segment in (0..SEGMENTS).cycle().take(20 * SEGMENTS) {
                model.refill(storage, &mut random, segment).await;
            }
            let trickled = CHUNK_BYTES + (began.elapsed().as_secs_f64() * TAIL_BYTES as f64 / 2.0) as usize;
            assert!(storage.meters.write_back_bytes.get() - before <= trickled as u64);
        };
        boot(&disk, work).await.unwrap();
        disk.lose_power();
        model.check_all(&disk).await.unwrap();
    });
}

#[test]
fn checkpoints_leave_a_crowded_chunk_alone_while_it_is_replayed() {
    run(async {
        let (disk, model) = (new_disk(0), Rc::<Model>::default());
        let crowd = async |storage: &Storage| {
            for start in 0..400 {
                model.write(storage, start..start + 1, &[1]).await;
            }
            model.answered.until(|| model.unanswered.borrow().is_empty()).await;
        };
        boot(&disk, crowd).await.unwrap();
        let write_elsewhere = async |storage: &Storage| {
            model.resume(storage);
            while storage.image().read(&(100..101)) == [0] {
                tenure_host::next_turn().await;
            }
            while !storage.is_loaded(&(0..1)) {
                model.write(storage, SIZE - 9000..SIZE, &[2; 9000]).await;
            }
            assert!(storage.superblock.borrow().tail.position > 0, "no checkpoint came meanwhile");
        };
        boot(&disk, write_elsewhere).await.unwrap();
        disk.lose_power();
        model.check_all(&disk).await.unwrap();
    });
}

/// Version 1 is version 2 without the extension and the index. The `tenure` crate's tests open real directories.
#[test]
fn a_crash_at_any_step_of_the_upgrade_loses_nothing() {
    run(async {
        let (disk, model) = (new_disk(0), Rc::<Model>::default());
        let work = async |storage: &Storage| {
            model.write(storage, 5..CHUNK_BYTES + 9, &[7; 5000]).await;
            model.answered.until(|| model.unanswered.borrow().is_empty()).await;
        };
        boot(&disk, work).await.unwrap();
        let mut areas = disk.visible.take();
        areas[1].truncate(index_extent(SIZE as u64).start as usize);
        for start in [0, 32 << 10] {
            areas[1].copy_within(start + 96..start + 8192, start + 64);
            set_version(&mut areas[1][start..], 1);
        }
        for (seed, lifetime) in (0..4).flat_map(|seed| (0..12).map(move |lifetime| (seed, lifetime))) {
            let disk = FaultyDisk::holding(areas.clone(), seed);
            assert_eq!(superblock(&disk).await.unwrap().version, 1);
            disk.lifetime.set(lifetime);
            _ = recover(&disk, SIZE as u64).await;
            disk.lose_power();
            disk.lifetime.set(usize::MAX);
            model.last_start.take();
            model.check_all(&disk).await.unwrap();
            assert_eq!(superblock(&disk).await.unwrap().version, 2);
        }
    });
}
