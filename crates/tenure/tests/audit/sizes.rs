//! Keys and values from empty to the limits, and one byte past them.

use tenure_audit::Reply;

use crate::trial::*;

const KEY_LIMIT: usize = 4096;
const VALUE_LIMIT: usize = 4 << 20;

/// Zero, and each power of two up to `limit` with its neighbours.
fn lengths(limit: usize) -> Vec<usize> {
    let powers = (1..=limit.ilog2()).map(|exponent| 1 << exponent);
    let mut lengths: Vec<usize> =
        [0].into_iter().chain(powers.flat_map(|power| power - 1..=limit.min(power + 1))).collect();
    lengths.dedup();
    lengths
}

fn letters(length: usize) -> String {
    (0..length).map(|_| rand::random_range('a'..='z')).collect()
}

#[test]
fn every_size_survives_cleaning_and_a_restart_and_a_larger_one_changes_nothing() {
    let mut trial = Trial::start(3, |config| config.memory_bytes = 48 * MIB);
    let long_keys = lengths(KEY_LIMIT).into_iter().map(|length| (letters(length), letters(length)));
    let long_values =
        lengths(VALUE_LIMIT).into_iter().map(|length| (format!("value:{length}"), letters(length)));
    let widest = (letters(KEY_LIMIT), letters(VALUE_LIMIT));
    let entries: Vec<(String, String)> = long_keys.chain(long_values).chain([widest]).collect();
    let recording = trial.record(|options| options.roles.truncate(2));
    let filler = letters(100_000);
    for (key, value) in &entries {
        assert_eq!(trial.call(&["SET", key, value]), ok());
        // Garbage beside each entry, and more than the pool holds in all, so that cleaning must move them.
        for _ in 0..20 {
            let (key, length) =
                (format!("filler:{}", rand::random::<u8>()), rand::random_range(50_000..100_000));
            assert_eq!(trial.call(&["SET", &key, &filler[..length]]), ok());
        }
    }
    let (full, too_long) = (format!("value:{VALUE_LIMIT}"), letters(VALUE_LIMIT + 1));
    for words in [["SET", &full, &too_long], ["APPEND", &full, "x"], ["SET", &too_long[..=KEY_LIMIT], "x"]] {
        let reply = trial.call(&words);
        assert!(matches!(&reply, Reply::Error(error) if error.contains("limit")), "{reply:?}");
    }
    trial.judge(recording);
    for is_restarted in [false, true] {
        if is_restarted {
            trial.restart_everything();
        }
        for (key, value) in &entries {
            let is_whole = trial.call(&["GET", key]) == Reply::Bulk(value.clone().into());
            assert!(is_whole, "a key of {} bytes lost its value of {}", key.len(), value.len());
        }
    }
}
