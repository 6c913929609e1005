//! What a collection costs, by workload and size: `cargo bench -p tenure-collections -- [FILTER] [FIELD=N]...`
//!
//! A filter is a part of a row's name. A field is one of [`Shape`]'s.

#[allow(dead_code)]
#[path = "../../tests/all/stored.rs"]
mod stored;
#[path = "../../tests/all/workloads.rs"]
mod workloads;

use std::hint::black_box;
use std::time::Instant;

use stored::Stored;
use tenure_collections::{Collection, Result, Shape};
use workloads::{Kind, Workload, search};

const SAMPLES: u32 = 20_000;
const COLD_SAMPLES: u32 = 20;

fn main() {
    let (mut shape, mut filters) = (Shape::STANDARD, Vec::new());
    for argument in std::env::args().skip(1).filter(|argument| argument != "--bench") {
        match argument.split_once('=') {
            Some((name, number)) => *field(&mut shape, name) = number.parse().expect("a number"),
            None => filters.push(argument),
        }
    }
    println!(
        "| workload/item bytes/members | B a change | most KB | B a member | levels | change us | lookup us | pages | rank us | at us | search us | cold lookup trips, pages | cold search |"
    );
    let kinds = [
        (Kind::Positions, &[12, 36][..]),
        (Kind::Pings, &[12, 36]),
        (Kind::Fields, &[16, 100, 200, 1000]),
        (Kind::Queue, &[16, 100, 200, 1000]),
        (Kind::Appends, &[16, 100, 200, 1000]),
    ];
    for (kind, item_bytes) in kinds.iter().flat_map(|(kind, sizes)| sizes.iter().map(|&bytes| (*kind, bytes)))
    {
        for members in [10, 100, 1000, 10_000, 30_000, 1_000_000, 5_000_000] {
            let name = format!("{kind:?}/{item_bytes}/{members}.");
            let is_chosen = filters.is_empty() || filters.iter().any(|filter| name.contains(filter));
            if is_chosen && members as usize * item_bytes <= 200_000_000 {
                print!("| {} ", name.trim_end_matches('.'));
                measure(shape, Workload::new(kind, members, item_bytes));
            }
        }
    }
}

fn field<'a>(shape: &'a mut Shape, name: &str) -> &'a mut usize {
    match name {
        "inline_bytes" => &mut shape.inline_bytes,
        "short_value_bytes" => &mut shape.short_value_bytes,
        "short_replacement_bytes" => &mut shape.short_replacement_bytes,
        "head_buffer_bytes" => &mut shape.head_buffer_bytes,
        "run_bytes" => &mut shape.run_bytes,
        "short_entries_run_bytes" => &mut shape.short_entries_run_bytes,
        "many_entries" => &mut shape.many_entries,
        "leaf_bytes" => &mut shape.leaf_bytes,
        "leaf_buffer_bytes" => &mut shape.leaf_buffer_bytes,
        "fanout" => &mut shape.fanout,
        "child_buffer_bytes" => &mut shape.child_buffer_bytes,
        "least_branch_buffer_bytes" => &mut shape.least_branch_buffer_bytes,
        "most_buffer_bytes" => &mut shape.most_buffer_bytes,
        _ => panic!("a shape has no {name}"),
    }
}

fn measure(shape: Shape, mut workload: Workload) {
    let (mut stored, members) = (Stored::new(shape), workload.members);
    for first in (0..members).step_by(100) {
        let steps: Vec<_> = (first..members.min(first + 100)).map(|member| workload.write(member)).collect();
        stored.run(|collection| steps.iter().try_for_each(|step| step.run(collection)));
    }
    // The first half of the changes fills the buffers, so that the second pays for its merges.
    let half = u64::from(members.clamp(50_000, 2_000_000));
    let (mut bytes, mut most_bytes, mut seconds) = (0, 0, 0.0);
    for number in 0..2 * half {
        let (step, start) = (workload.step(number), Instant::now());
        stored.run(|collection| step.run(collection));
        if number >= half {
            seconds += start.elapsed().as_secs_f64();
            (bytes, most_bytes) =
                (bytes + stored.cost.written_bytes, most_bytes.max(stored.cost.written_bytes));
        }
    }
    let (census, count) = (stored.verify(), stored.run(|collection| Ok(collection.len(0))));
    let size = (census.page_bytes + stored.head.len() as u64) / count;
    print!("| {} | {} | {size} | {} ", bytes as u64 / half, most_bytes / 1000, census.levels);
    print!("| {:.1} ", seconds * 1e6 / half as f64);

    let mut reads = Reads { stored, workload, half, done: 0 };
    let key = |workload: &mut Workload| {
        let member = workload.any();
        workload.key(member)
    };
    let (lookup_us, pages) = reads.warm(key, |collection, key| collection.contains(0, key));
    let (rank_us, _) = reads.warm(key, |collection, key| collection.rank(0, key));
    let (at_us, _) = reads.warm(Workload::any, |collection, &rank| collection.at(0, rank.into()).map(drop));
    let has_places = reads.workload.kind == Kind::Positions;
    let search_us =
        has_places.then(|| reads.warm(Workload::cells, |collection, cells| search(collection, cells)));
    let search_us = search_us.map_or(String::new(), |(us, _)| format!("{us:.1}"));
    print!("| {lookup_us:.2} | {pages:.0} | {rank_us:.1} | {at_us:.1} | {search_us} ");
    let lookup = reads.cold(key, |collection, key| collection.get(0, key).map(drop));
    let search =
        has_places.then(|| reads.cold(Workload::cells, |collection, cells| search(collection, cells)));
    println!("| {lookup} | {} |", search.unwrap_or_default());
}

/// Changes go on between the reads, which so meet the buffers in every state.
struct Reads {
    stored: Stored,
    workload: Workload,
    half: u64,
    done: u64,
}

impl Reads {
    fn change(&mut self) {
        let step = self.workload.step(2 * self.half + self.done);
        self.done += 1;
        self.stored.run(|collection| step.run(collection));
    }

    /// Microseconds and pages for each.
    fn warm<A, T>(
        &mut self,
        draw: impl Fn(&mut Workload) -> A,
        read: impl Fn(&Collection<'_>, &A) -> Result<T>,
    ) -> (f64, f64) {
        let (mut seconds, mut pages) = (0.0, 0);
        for _ in 0..SAMPLES / 10 {
            self.change();
            let arguments = [(); 10].map(|()| draw(&mut self.workload));
            let (Stored { head, pages: store, .. }, start) = (&self.stored, Instant::now());
            store.asked.set(0);
            for argument in &arguments {
                black_box(read(&Collection::open(head, store).unwrap(), argument).unwrap());
            }
            (seconds, pages) = (seconds + start.elapsed().as_secs_f64(), pages + store.asked.get());
        }
        (seconds * 1e6 / f64::from(SAMPLES), pages as f64 / f64::from(SAMPLES))
    }

    /// Round trips and pages for each, with only the head loaded.
    fn cold<A, T>(
        &mut self,
        draw: impl Fn(&mut Workload) -> A,
        read: impl Fn(&Collection<'_>, &A) -> Result<T>,
    ) -> String {
        let (mut trips, mut pages) = (0, 0);
        for _ in 0..COLD_SAMPLES {
            (0..100).for_each(|_| self.change());
            let argument = draw(&mut self.workload);
            self.stored.pages.evict(|_| true);
            self.stored.run(|collection| read(collection, &argument));
            (trips, pages) = (trips + self.stored.cost.round_trips, pages + self.stored.cost.loaded_pages);
        }
        format!(
            "{:.0}, {:.0}",
            trips as f64 / f64::from(COLD_SAMPLES),
            pages as f64 / f64::from(COLD_SAMPLES)
        )
    }
}
