//! What changes and cold reads cost. `benches/costs` has the same at more sizes.

use tenure_collections::{Shape, extent_of, scattered};

use crate::stored::Stored;
use crate::workloads::{Kind, Workload, search};

fn filled(workload: &mut Workload) -> Stored {
    let mut stored = Stored::new(Shape::STANDARD);
    let steps: Vec<_> = (0..workload.members).map(|member| workload.write(member)).collect();
    for steps in steps.chunks(100) {
        stored.run(|collection| steps.iter().try_for_each(|step| step.run(collection)));
    }
    stored
}

#[test]
fn a_change_costs_less_than_a_kilobyte_and_none_merges_much() {
    let kinds = [
        (Kind::Positions, 36),
        (Kind::Pings, 12),
        (Kind::Fields, 100),
        (Kind::Queue, 100),
        (Kind::Appends, 100),
    ];
    for ((kind, item_bytes), members) in kinds.into_iter().flat_map(|kind| [(kind, 15), (kind, 30_000)]) {
        let mut workload = Workload::new(kind, members, item_bytes);
        let mut stored = filled(&mut workload);
        let costs = (0..40_000).map(|number| {
            let step = workload.step(number);
            stored.run(|collection| step.run(collection));
            stored.cost.written_bytes
        });
        let costs: Vec<_> = costs.skip(20_000).collect();
        let (mean, most) = (costs.iter().sum::<usize>() / costs.len(), *costs.iter().max().unwrap());
        assert!(mean <= 1000 && most < 200_000, "{kind:?} of {members}: {mean} bytes, at most {most}");
    }
}

#[test]
fn cold_reads_take_few_round_trips() {
    let mut workload = Workload::new(Kind::Positions, 100_000, 12);
    let mut stored = filled(&mut workload);
    let levels = usize::from(stored.verify().levels);
    let (key, cells) = (workload.key(7), workload.cells());
    let keys: Vec<_> = (0..500).map(|member| workload.key(member)).collect();
    let mut round_trips =
        |read: &dyn Fn(&tenure_collections::Collection<'_>) -> tenure_collections::Result<usize>| {
            let trips = [false, true].map(|can_wait| {
                stored.pages.can_wait = can_wait;
                stored.pages.evict(|_| true);
                assert!(stored.run(|collection| read(collection)) > 0);
                stored.cost.round_trips
            });
            trips[0].max(trips[1])
        };
    assert!(round_trips(&|collection| collection.contains(0, &key).map(usize::from)) <= levels);
    assert!(round_trips(&|collection| search(collection, &cells)) <= levels + 3);
    assert!(round_trips(&|collection| collection.prefetch(0, keys.iter()).map(|()| 1)) <= levels);
    let all =
        round_trips(&|collection| collection.iter(0)?.try_fold(0, |count, pair| pair.map(|_| count + 1)));
    assert!(all <= levels + 8, "{all}");
}

#[test]
fn room_and_page_numbers_are_given_back() {
    let mut stored = Stored::new(Shape::STANDARD);
    let key = |number: u32| scattered(&number.to_be_bytes());
    let value = |number: u32| vec![0; if number % 10 == 1 { 300 } else { 100 }];
    let mut bounds = Vec::new();
    for _ in 0..3 {
        for first in (0..20_000).step_by(50) {
            stored.run(|on| {
                (first..first + 50).try_for_each(|number| on.put(0, &key(number), &value(number)).map(drop))
            });
        }
        let full = stored.verify().page_bytes;
        (200..20_000).for_each(|number| assert!(stored.run(|collection| collection.remove(0, &key(number)))));
        let left = stored.verify().page_bytes;
        assert!(left < full / 25, "{left} of {full} bytes for a hundredth of the members");
        bounds.push(extent_of(&stored.head).unwrap().bound);
    }
    assert!(bounds[2] < bounds[0] * 5 / 4, "{bounds:?}");
}

#[test]
fn removals_need_little_room_where_it_is_short() {
    let key = |number: u32| scattered(format!("{number:0>36}").as_bytes());
    let mut stored = Stored::new(Shape::STANDARD);
    stored.pages.is_short_of_room = true;
    stored.run(|collection| (0..200_000).try_for_each(|number| collection.put_new(0, &key(number), b"")));
    let bytes = |stored: &Stored| stored.pages.stored.values().map(|(page, _)| page.len()).sum::<usize>();
    let (before, mut most, mut most_written) = (bytes(&stored), 0, 0);
    for number in 0..20_000 {
        assert!(stored.run(|collection| collection.remove(0, &key(number))));
        most_written = most_written.max(stored.cost.written_bytes);
        most = most.max(if number % 50 == 0 { bytes(&stored) } else { 0 });
    }
    let after = bytes(&stored);
    assert!(most < before + before / 100 && after < before / 100 * 92, "{before}, {most}, {after}");
    assert!(most_written < 300_000, "{most_written}");
}

#[test]
fn removing_nearly_all_reads_only_the_rest() {
    let mut stored = filled(&mut Workload::new(Kind::Appends, 100_000, 100));
    stored.pages.evict(|_| true);
    assert_eq!(stored.run(|collection| collection.remove_ranks(0, 50..99_950)), 99_900);
    assert!(stored.cost.loaded_pages < 40 && stored.cost.written_bytes < 20_000, "{:?}", stored.cost);
    assert_eq!(stored.run(|collection| Ok(collection.iter(0)?.count())), 100);
    stored.verify();
}
