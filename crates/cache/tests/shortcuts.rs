use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tenure_cache::Shortcuts;

/// Distinct for keys below 2^20, in the top 20 bits only.
fn hash(key: u64) -> u32 {
    (key as u32).wrapping_mul(648_055) << 12
}

fn filled(bytes: usize, keys: std::ops::Range<u64>) -> Shortcuts {
    let mut shortcuts = Shortcuts::new();
    shortcuts.resize(bytes);
    keys.for_each(|key| shortcuts.insert(hash(key), key));
    shortcuts
}

fn found(shortcuts: &mut Shortcuts, keys: std::ops::Range<u64>) -> usize {
    keys.filter(|&key| shortcuts.get(hash(key)) == Some(key)).count()
}

#[test]
fn a_table_with_no_room_keeps_nothing() {
    let mut shortcuts = filled(63, 1..10);
    assert_eq!((found(&mut shortcuts, 1..10), shortcuts.bytes()), (0, 0));
}

#[test]
fn returns_only_the_latest_payload() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let (mut shortcuts, mut latest, mut hits) = (filled(1024, 0..0), [None; 300], 0);
    for _ in 0..100_000 {
        let key = random.random_range(0..latest.len());
        match random.random_range(0..100) {
            0 => {
                let bytes = random.random_range(500..3000);
                shortcuts.resize(bytes);
                assert!(shortcuts.bytes() <= bytes);
            }
            1..50 => shortcuts.insert(hash(key as u64), *latest[key].insert(random.random_range(0..1 << 40))),
            _ => {
                let payload = shortcuts.get(hash(key as u64));
                assert!(payload.is_none() || payload == latest[key]);
                hits += usize::from(payload.is_some());
            }
        }
    }
    assert!(hits > 10_000);
}

#[test]
fn used_shortcuts_survive_a_scan_and_a_resize() {
    let mut shortcuts = filled(16 << 10, 1..501);
    assert_eq!(found(&mut shortcuts, 1..501), 500);
    (1000..100_000).for_each(|key| shortcuts.insert(hash(key), key));
    shortcuts.resize(8 << 10);
    assert!(found(&mut shortcuts, 1..501) >= 480);
}

#[test]
fn a_narrow_range_of_hashes_uses_the_whole_table() {
    let mut shortcuts = filled(8192, 0..0);
    let hashes = (0..700).map(|key| u32::MAX - (key << 16));
    hashes.clone().for_each(|hash| shortcuts.insert(hash, 1));
    assert!(hashes.filter_map(|hash| shortcuts.get(hash)).count() > 650);
}

#[test]
fn retargeting_moves_some_and_drops_the_rest() {
    let mut shortcuts = filled(4096, 1..100);
    for bytes in [0..100, 100..shortcuts.bytes()] {
        shortcuts.retarget(bytes, |payload| (payload % 2 == 0).then_some(payload + 1000));
    }
    for key in 1..100 {
        assert_eq!(shortcuts.get(hash(key)), (key % 2 == 0).then_some(key + 1000));
    }
}
