//! D1: mutations that go straight to the image file, among rivals and crashes.

use std::collections::VecDeque;

use super::long_journal::{live_and_crash, superblock};
use super::*;

const SEGMENT_BYTES: usize = 4 * BLOCK_BYTES;
const SEGMENTS: usize = 9;

/// Not aligned to chunks.
fn segment(number: usize) -> Range<usize> {
    BLOCK_BYTES + number * SEGMENT_BYTES..BLOCK_BYTES + (number + 1) * SEGMENT_BYTES
}

/// A mutation that has arrived on a connection of its own, and has not been offered yet.
struct Arrival {
    range: Range<usize>,
    bytes: Vec<u8>,
    placement: Option<Rc<Placement>>,
}

fn arrive(storage: &Storage, random: &mut ChaCha8Rng, number: usize) -> Arrival {
    let margins = [0; 2].map(|_| random.random_range(..2usize) * random.random_range(..5000usize));
    let range = segment(number).start + margins[0]..segment(number).end - margins[1];
    let bytes = vec![random.random_range(1..=255); range.len() - random.random_range(..9usize)];
    Arrival { placement: storage.place(&Mutation::new(range.clone(), &bytes)), range, bytes }
}

impl Model {
    /// As a `CAS` that expects zeros, or as a `WRITE`.
    async fn admit(self: &Rc<Model>, storage: &Storage, arrival: Arrival, compares: bool) {
        let accepted = self.mutations.borrow().len() as u64;
        let applies = !compares || is_zero(&self.contents(&arrival.range, accepted));
        let tag = self.unanswered.borrow().keys().last().map_or(0, |last| last + 1).max(1 << 30);
        let mutation = Mutation::new(arrival.range, &arrival.bytes);
        self.submit(storage, mutation, arrival.placement.as_deref(), compares.then_some(&[]), applies, tag)
            .await;
    }

    async fn settle(&self) {
        self.answered.until(|| self.unanswered.borrow().is_empty()).await;
    }
}

#[test]
fn placements_among_rivals_and_crashes_lose_nothing_that_was_revealed() {
    run(async {
        let placed_bytes = Cell::new(0);
        for seed in 0..120 {
            let (disk, model, mut random) =
                (new_disk(seed), Rc::<Model>::default(), ChaCha8Rng::seed_from_u64(seed));
            for _ in 0..8 {
                let before = placed_bytes.get();
                let work = async |storage: &Storage, random: &mut ChaCha8Rng| {
                    model.resume(storage);
                    let mut arrivals = VecDeque::new();
                    loop {
                        let number = random.random_range(..SEGMENTS);
                        match random.random_range(0..24) {
                            0 => model.check(storage, 0..SIZE).await,
                            1 => drop(arrivals.pop_front()),
                            2..6 => model.settle().await,
                            6..10 => model.write(storage, segment(number), &[]).await,
                            10..12 => {
                                let start = random.random_range(segment(number));
                                model.write(storage, start..start + 9, &[number as u8 + 1; 9]).await;
                            }
                            // Brings write-back and checkpoints nearer.
                            12..15 => model.write(storage, SIZE - 16_000..SIZE, &[7; 16_000]).await,
                            15..19 => arrivals.push_back(arrive(storage, random, number)),
                            _ => {
                                let Some(arrival) = arrivals.pop_front() else { continue };
                                model.admit(storage, arrival, random.random()).await;
                            }
                        }
                        placed_bytes.set(before + storage.meters.placed_bytes.get());
                    }
                };
                live_and_crash(&disk, &mut random, work).await;
                if random.random() {
                    model.check_all(&disk).await.unwrap();
                }
            }
            disk.lose_power();
            model.check_all(&disk).await.unwrap();
        }
        assert!(placed_bytes.get() > 1000 * SEGMENT_BYTES as u64, "{placed_bytes:?}");
    });
}

#[test]
fn a_placed_mutation_reaches_the_disk_once_and_only_that_raises_the_version() {
    run(async {
        let (disk, model, mut random) = (new_disk(0), Rc::<Model>::default(), ChaCha8Rng::seed_from_u64(0));
        let work = async |storage: &Storage| {
            model.write(storage, 0..9, &[1; 9]).await;
            model.settle().await;
            assert_eq!(superblock(&disk).await.unwrap().version, 2);
            for number in 0..SEGMENTS {
                let (range, bytes) = (segment(number), vec![random.random_range(1..=255); SEGMENT_BYTES]);
                let placement = storage.place(&Mutation::new(range.clone(), &bytes));
                model.admit(storage, Arrival { range, bytes, placement }, true).await;
            }
            model.settle().await;
            assert!(storage.meters.journal_bytes.get() <= ((SEGMENTS + 1) * 2 * BLOCK_BYTES) as u64);
            // Several laps of the journal.
            for _ in 0..60 {
                model.write(storage, 0..9, &[]).await;
                model.settle().await;
            }
            assert_eq!(storage.meters.placed_bytes.get(), (SEGMENTS * SEGMENT_BYTES) as u64);
            assert!(storage.meters.write_back_bytes.get() <= BLOCK_BYTES as u64);
        };
        boot(&disk, work).await.unwrap();
        disk.tear_all_unsynced();
        assert_eq!(superblock(&disk).await.unwrap().version, 3);
        model.check_all(&disk).await.unwrap();
    });
}

/// Write-back may have put a rival's bytes in its blocks by the time that its turn comes.
#[test]
fn a_placement_that_is_spoiled_before_its_turn_is_not_written() {
    run(async {
        let (disk, model, mut random) = (new_disk(0), Rc::<Model>::default(), ChaCha8Rng::seed_from_u64(0));
        let work = async |storage: &Storage| {
            let arrival = arrive(storage, &mut random, 0);
            assert!(arrival.placement.is_some());
            model.write(storage, segment(0), &[7; SEGMENT_BYTES]).await;
            model.settle().await;
            model.admit(storage, arrive(storage, &mut random, 1), true).await;
            model.admit(storage, arrival, true).await;
            model.settle().await;
        };
        boot(&disk, work).await.unwrap();
        let file = &disk.visible.borrow()[Area::Image as usize][chunk_offset(0) as usize..];
        assert!(is_zero(&file[segment(0)]) || file[segment(0)] == [7; SEGMENT_BYTES]);
    });
}

/// D2: else what the blocks held before they were zeroed would land over the placement.
#[test]
fn blocks_that_write_back_has_in_flight_are_not_placed_but_others_are() {
    run(async {
        let (disk, model, mut random) = (new_disk(0), Rc::<Model>::default(), ChaCha8Rng::seed_from_u64(0));
        let work = async |storage: &Storage| {
            model.admit(storage, arrive(storage, &mut random, 7), true).await;
            disk.stalled_at.set(Some(chunk_offset(0) + segment(0).start as u64));
            model.write(storage, segment(0), &[7; 9000]).await;
            while disk.in_flight(Area::Image).iter().all(|extent| Some(extent.start) != disk.stalled_at.get())
            {
                tenure_host::next_turn().await;
            }
            model.write(storage, segment(0), &[]).await;
            model.settle().await;
            let arrivals = [0, 8].map(|number| arrive(storage, &mut random, number));
            assert_eq!(arrivals.each_ref().map(|arrival| arrival.placement.is_some()), [false, true]);
            for arrival in arrivals {
                model.admit(storage, arrival, true).await;
            }
            model.settle().await;
        };
        boot(&disk, work).await.unwrap();
        disk.stalled_at.take();
        disk.lose_power();
        model.check_all(&disk).await.unwrap();
    });
}

#[test]
fn a_placement_shows_in_no_read_before_its_turn_even_one_that_is_not_yet_sent() {
    run(async {
        let (disk, model, mut random) = (new_disk(0), Rc::<Model>::default(), ChaCha8Rng::seed_from_u64(0));
        let work = async |storage: &Storage| {
            let earlier = storage.image().lend(segment(0));
            let arrival = arrive(storage, &mut random, 0);
            assert!(earlier.is_some() && arrival.placement.is_some());
            model.check(storage, segment(0)).await;
            let later = storage.image().lend(segment(0));
            model.admit(storage, arrival, true).await;
            model.settle().await;
            assert!(earlier.iter().chain(&later).all(|loan| is_zero(storage.image().lent(loan))));
            model.check(storage, segment(0)).await;
        };
        boot(&disk, work).await.unwrap();
    });
}

const HEADER_BYTES: usize = 48;

/// As the cleaner's: all of a segment but its header.
fn arrive_behind_header(storage: &Storage, random: &mut ChaCha8Rng, number: usize) -> Arrival {
    let range = segment(number).start + HEADER_BYTES..segment(number).end;
    let bytes = vec![random.random_range(1..=255); range.len()];
    Arrival { placement: storage.place(&Mutation::new(range.clone(), &bytes)), range, bytes }
}

#[test]
fn leads_among_rivals_and_crashes_lose_nothing_that_was_revealed() {
    run(async {
        for seed in 0..120 {
            let (disk, model, mut random) =
                (new_disk(seed), Rc::<Model>::default(), ChaCha8Rng::seed_from_u64(seed));
            for _ in 0..8 {
                let work = async |storage: &Storage, random: &mut ChaCha8Rng| {
                    model.resume(storage);
                    loop {
                        let (number, header) =
                            (random.random_range(..SEGMENTS), [random.random(); HEADER_BYTES]);
                        let Range { start, end } = segment(number);
                        // A free replaces the first block, unless it spares the header.
                        model
                            .write(storage, start + random.random_range(..4usize) / 3 * 8..end, &header)
                            .await;
                        model.settle().await;
                        for _ in 0..random.random_range(0..8) / 3 {
                            model.write(storage, SIZE - 16_000..SIZE, &[7; 16_000]).await;
                            model.settle().await;
                        }
                        let arrival = arrive_behind_header(storage, random, number);
                        for _ in 0..random.random_range(0..4) {
                            tenure_host::next_turn().await;
                        }
                        if random.random_bool(0.3) {
                            model.write(storage, start..start + 9, &[random.random(); 9]).await;
                        }
                        if random.random_bool(0.7) {
                            model.admit(storage, arrival, random.random()).await;
                        }
                    }
                };
                live_and_crash(&disk, &mut random, work).await;
                model.check_all(&disk).await.unwrap();
            }
        }
    });
}

/// The last block of a chunk, so that a placement behind it lies in the next.
const LEAD: Range<usize> = CHUNK_BYTES - BLOCK_BYTES..CHUNK_BYTES;
const BEHIND_HEADER: Range<usize> = LEAD.start + HEADER_BYTES..LEAD.end + BLOCK_BYTES;

/// Returns once the placement is synced.
async fn placed(storage: &Storage, range: Range<usize>, fill: u8) -> Arrival {
    let bytes = vec![fill; range.len()];
    let placement = storage.place(&Mutation::new(range.clone(), &bytes)).expect("its blocks are blank");
    storage.progress.until(|| placement.mutation().is_some()).await;
    Arrival { range, bytes, placement: Some(placement) }
}

/// Cuts the power after `work`, and checks every byte.
fn cut_after(work: impl AsyncFnOnce(&FaultyDisk, &Rc<Model>, &Storage) + 'static) {
    run(async {
        let (disk, model) = (new_disk(1), Rc::<Model>::default());
        boot(&disk, async |storage| work(&disk, &model, storage).await).await.unwrap();
        disk.lose_power();
        model.check_all(&disk).await.unwrap();
    });
}

impl Model {
    async fn write_and_settle(self: &Rc<Model>, storage: &Storage, range: Range<usize>, bytes: &[u8]) {
        self.write(storage, range, bytes).await;
        self.settle().await;
    }

    /// Twice, so that a start replays nothing from before.
    async fn lap_the_journal(self: &Rc<Model>, storage: &Storage) {
        for _ in 0..2 * LONG_JOURNAL_BYTES / BLOCK_BYTES {
            self.write_and_settle(storage, SIZE - 9..SIZE, &[]).await;
        }
    }
}

#[test]
fn a_lead_that_a_start_would_read_is_left_alone() {
    cut_after(async |_, model, storage| {
        model.write_and_settle(storage, LEAD, &[1; HEADER_BYTES]).await;
        model.lap_the_journal(storage).await;
        model.write_and_settle(storage, LEAD.start..LEAD.start + 9, &[2; 9]).await;
        drop(placed(storage, BEHIND_HEADER, 3).await);
    });
}

#[test]
fn a_blank_lead_is_left_alone_since_a_rival_could_be_placed_over_it() {
    cut_after(async |_, model, storage| {
        model.write_and_settle(storage, LEAD, &[1; HEADER_BYTES]).await;
        model.write_and_settle(storage, LEAD, &[]).await;
        let arrival = placed(storage, BEHIND_HEADER, 2).await;
        drop(placed(storage, LEAD, 3).await);
        model.admit(storage, arrival, true).await;
        model.lap_the_journal(storage).await;
    });
}

#[test]
fn a_lead_that_write_back_has_in_flight_is_left_alone() {
    cut_after(async |disk, model, storage| {
        model.admit(storage, placed(storage, segment(0), 1).await, true).await;
        let offset = chunk_offset(0) + LEAD.start as u64;
        disk.stalled_at.set(Some(offset));
        model.write_and_settle(storage, LEAD, &[2; HEADER_BYTES]).await;
        while disk.in_flight(Area::Image).iter().all(|extent| extent.start != offset) {
            model.write_and_settle(storage, SIZE - 9..SIZE, &[]).await;
        }
        model.write_and_settle(storage, LEAD, &[3; HEADER_BYTES]).await;
        model.admit(storage, placed(storage, BEHIND_HEADER, 4).await, true).await;
        disk.stalled_at.take();
        model.lap_the_journal(storage).await;
    });
}

#[test]
fn a_segment_that_is_placed_behind_its_header_leaves_nothing_to_write_back() {
    cut_after(async |_, model, storage| {
        for Range { start, end } in (0..SEGMENTS).map(segment) {
            model.write_and_settle(storage, start..end, &[1; HEADER_BYTES]).await;
            model.admit(storage, placed(storage, start + HEADER_BYTES..end, 2).await, true).await;
        }
        model.lap_the_journal(storage).await;
        assert_eq!(storage.meters.placed_bytes.get(), (SEGMENTS * SEGMENT_BYTES) as u64);
        assert_eq!(storage.meters.write_back_bytes.get(), 0);
    });
}
