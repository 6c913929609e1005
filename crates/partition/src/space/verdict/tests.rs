use super::*;

const NOW: Instant = Instant(100_000_000_000);
const USUAL: Circumstances = Circumstances { now: NOW, cycles: 1, is_held: false, is_outage: false };

fn ago(ms: u64) -> Instant {
    Instant(NOW.0 - ms * 1_000_000)
}

fn small(free_share: f32) -> Samples {
    Samples { segments: 1000, free_share, ..Samples::default() }
}

fn large(free_share: f32) -> Samples {
    Samples { segments: 10_000, ..small(free_share) }
}

fn exhausted(ms: u64) -> Samples {
    Samples { exhausted_at: Some(ago(ms)), ..small(0.08) }
}

/// The names of what holds.
fn words(room: Room) -> String {
    let all = [
        ("crowded", room.is_crowded),
        ("tight", room.is_tight),
        ("starved", room.is_starved),
        ("far", room.had_lasting_shortage),
        ("hopeless", room.is_hopeless),
        ("delays", room.delays_puts),
    ];
    Vec::from_iter(all.into_iter().filter_map(|(word, holds)| holds.then_some(word))).join(" ")
}

/// A cycle that had victims ended `ms` ago, and earned puts five segments.
fn cleaned(ms: u64) -> Accounts {
    let mut accounts = Accounts::default();
    accounts.note_promise(ago(ms + 10));
    accounts.note_gain(10, ago(ms));
    accounts.note_end_of_promise(ago(ms));
    accounts
}

/// Puts have found no segment from `first_ms` ago to `last_ms` ago.
fn short(mut accounts: Accounts, first_ms: u64, last_ms: u64) -> Accounts {
    [first_ms, last_ms].into_iter().for_each(|ms| accounts.note_claim(1, 0, ago(ms)));
    accounts
}

fn promised(ms: u64) -> Accounts {
    let mut accounts = Accounts::default();
    accounts.note_promise(ago(ms));
    accounts
}

#[test]
fn members_are_judged_by_their_samples_and_the_workers_own_claims() {
    let claimed = |claims: f32, advanced, samples| Samples { unsampled: -claims, advanced, ..samples };
    let busy = Circumstances { cycles: MOST_CYCLES, ..USUAL };
    let cases = [
        (vec![small(0.08)], USUAL, ""),
        (vec![small(0.03)], USUAL, "crowded"),
        (vec![small(0.015)], USUAL, "crowded tight"),
        (vec![small(0.004)], USUAL, "crowded tight starved"),
        (vec![small(0.5), small(0.015)], USUAL, "crowded tight"),
        (vec![], USUAL, ""),
        // A large node needs half the share, unless many cycles have yet to claim.
        (vec![large(0.03)], USUAL, ""),
        (vec![large(0.015)], USUAL, "crowded"),
        (vec![large(0.015)], busy, "crowded tight"),
        // A search that found nothing outweighs the samples.
        (vec![exhausted(10)], USUAL, "tight starved"),
        (vec![exhausted(60)], USUAL, "starved"),
        (vec![exhausted(1000)], USUAL, ""),
        (vec![small(0.5)], Circumstances { is_held: true, ..USUAL }, "tight"),
        // S180: claims count at once, but for those that will be given back.
        (vec![claimed(35.0, 0, small(0.05))], USUAL, "crowded tight"),
        (vec![claimed(35.0, 35, small(0.05))], USUAL, ""),
        (vec![claimed(70.0, 35, small(0.05))], USUAL, "crowded tight"),
        (vec![claimed(70.0, 70, exhausted(60))], USUAL, "crowded tight starved"),
        // A worker that holds more of a node stands for fewer others.
        (vec![claimed(70.0, 0, large(0.04))], USUAL, "crowded tight"),
        (vec![Samples { held: 10_000, ..claimed(70.0, 0, large(0.04)) }], USUAL, ""),
    ];
    for (members, circumstances, expected) in cases {
        let room = Room::judge(members.clone(), &Accounts::default(), circumstances);
        assert_eq!(words(room), expected, "{members:?} in {circumstances:?}");
    }
}

#[test]
fn what_readers_keep_rations_no_put_and_is_asked_back_only_if_it_might() {
    let keeping = |withheld, samples| Samples { withheld, ..samples };
    let cases = [
        (keeping(4, small(0.018)), USUAL, (false, false)),
        (keeping(4, small(0.01)), USUAL, (true, false)),
        (keeping(4, small(0.004)), USUAL, (true, false)),
        (keeping(100, small(0.018)), USUAL, (false, false)),
        (keeping(100, small(0.01)), USUAL, (true, true)),
        (keeping(1, exhausted(500)), USUAL, (false, true)),
        (keeping(1, small(0.5)), Circumstances { is_held: true, ..USUAL }, (true, true)),
    ];
    for (member, circumstances, expected) in cases {
        let room = Room::judge([member], &cleaned(0), circumstances);
        assert_eq!((room.ration.is_some(), room.needs_withheld), expected, "{member:?}");
        assert_eq!(room.headroom, member.free_share, "the cleaner sees that the room is in use");
    }
}

#[test]
fn puts_are_rationed_only_while_space_is_tight_and_cleaning_pays() {
    let held = Circumstances { is_held: true, ..USUAL };
    let cases = [
        (small(0.03), cleaned(0), USUAL, None),
        (small(0.01), cleaned(0), USUAL, Some(5)),
        (small(0.01), cleaned(300), USUAL, None),
        (small(0.01), Accounts::default(), USUAL, None),
        // A slow cycle keeps its room, but not for ever.
        (small(0.01), promised(2900), USUAL, Some(0)),
        (small(0.01), promised(3000), USUAL, None),
        (exhausted(60), promised(0), USUAL, None),
        (small(0.5), Accounts::default(), held, Some(0)),
    ];
    for (member, accounts, circumstances, ration) in cases {
        assert_eq!(Room::judge([member], &accounts, circumstances).ration, ration, "{member:?} {accounts:?}");
    }
}

#[test]
fn only_a_lasting_shortage_that_no_cleaning_will_end_is_hopeless() {
    let (idle, outage) = (Accounts::default(), Circumstances { is_outage: true, ..USUAL });
    let mut relieved = short(idle, 1000, 10);
    relieved.note_claim(2, 2, NOW);
    let cases = [
        (exhausted(60), short(idle, 200, 0), USUAL, "starved"),
        (exhausted(60), short(idle, 800, 0), USUAL, "starved far"),
        (exhausted(60), short(idle, 900, 0), USUAL, "starved far hopeless"),
        (exhausted(60), short(idle, 1700, 0), outage, "starved far"),
        (exhausted(60), short(idle, 1800, 0), outage, "starved far hopeless"),
        (exhausted(60), short(promised(1000), 900, 0), USUAL, "starved far"),
        (exhausted(60), short(idle, 4000, 3000), USUAL, "starved far"),
        (exhausted(60), short(idle, 6000, 5000), USUAL, "starved"),
        (exhausted(60), relieved, USUAL, "starved far"),
        (small(0.08), short(idle, 2000, 0), USUAL, "far"),
        (small(0.08), short(idle, 900, 0), Circumstances { is_held: true, ..USUAL }, "tight far hopeless"),
        // Only puts that did wait for a cycle are delayed by a lack of room.
        (exhausted(0), idle, USUAL, "tight starved"),
        (exhausted(0), Accounts { waited_at: Some(ago(20)), ..idle }, USUAL, "tight starved delays"),
        (small(0.08), Accounts { waited_at: Some(ago(20)), ..idle }, USUAL, ""),
    ];
    for (member, accounts, circumstances, expected) in cases {
        assert_eq!(
            words(Room::judge([member], &accounts, circumstances)),
            expected,
            "{member:?} {accounts:?}"
        );
    }
}

#[test]
fn an_overfull_pool_is_patient_until_it_has_refused_a_put() {
    let refused = |ms| Accounts { refused_at: Some(ago(ms)), ..cleaned(0) };
    let cases = [
        (small(0.01), Accounts::default(), None),
        (small(0.01), cleaned(0), Some(400)),
        (small(0.01), cleaned(700), Some(700)),
        (small(0.01), refused(2900), Some(10)),
        (small(0.01), refused(3000), Some(400)),
        (small(0.03), refused(0), None),
    ];
    for (member, accounts, ms) in cases {
        let patience = Room::judge([member], &accounts, USUAL).patience;
        assert_eq!(patience, ms.map(Duration::from_millis), "{member:?} {accounts:?}");
    }
}
