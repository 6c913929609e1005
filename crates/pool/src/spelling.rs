//! Recognising one zone under two spellings, such as `east` and ` east`, in entries from before format 4.
//!
//! An entry keeps only 32 bits of a name's checksum. But a CRC is linear: what a leading space or a capital does to it
//! depends on the name's length alone, and what a trailing character does, on the CRC alone. About one pair of
//! unrelated names in 20,000 passes for one zone, whose members are then kept apart as if they could fail together.

use std::sync::LazyLock;

use crc_fast::{CrcAlgorithm, checksum_combine};

use crate::checksum;

const LONGEST_NAME: usize = 32;
/// Each further letter that may be a capital doubles the unrelated names that pass.
const LONGEST_IN_CAPITALS: usize = 15;
const BEGINNINGS: [&str; 5] = ["", " ", "  ", "\"", "'"];
const ENDINGS: [&str; 5] = ["\r", "\n", " ", "\"", "'"];

/// What untidiness does to the checksum of any name of one length.
struct Effects {
    beginnings: [u32; BEGINNINGS.len()],
    first_capital: u32,
}

/// By length, from 1.
static EFFECTS: LazyLock<Vec<Effects>> = LazyLock::new(|| {
    let effects = |length| {
        let name = "a".repeat(length);
        let effect = |untidy: String| (checksum(untidy.as_bytes()) ^ checksum(name.as_bytes())) as u32;
        let beginnings = BEGINNINGS.map(|beginning| effect(format!("{beginning}{name}")));
        Effects { beginnings, first_capital: effect(name.replacen('a', "A", 1)) }
    };
    (1..=LONGEST_NAME).map(effects).collect()
});

pub(crate) fn are_one_name(one: u32, other: u32) -> bool {
    let difference = one ^ other;
    let begins_differently = |Effects { beginnings, .. }: &Effects| {
        beginnings.iter().any(|effect| beginnings.contains(&(difference ^ effect)))
    };
    EFFECTS.iter().any(begins_differently)
        || differs_in_case(difference)
        || has_ending(one, other)
        || has_ending(other, one)
}

/// With a leading space or without.
fn differs_in_case(difference: u32) -> bool {
    // Gaussian elimination over bits, which leaves zero of any sum of the capitals' effects.
    let reduce = |basis: &[u32], bits: u32| basis.iter().fold(bits, |bits, row| bits.min(bits ^ row));
    let mut basis = Vec::new();
    EFFECTS[..LONGEST_IN_CAPITALS].iter().any(|effects| {
        basis.push(reduce(&basis, effects.first_capital));
        effects.beginnings[..2].iter().any(|space| reduce(&basis, difference ^ space) == 0)
    })
}

/// With a leading space or without. A further byte shifts in eight bits of the checksum that were not kept.
fn has_ending(longer: u32, shorter: u32) -> bool {
    let extends = |shorter: u32, ending: &str| {
        let sum = checksum_combine(CrcAlgorithm::Crc64Nvme, shorter.into(), checksum(ending.as_bytes()), 1);
        (sum as u32 ^ longer) << 8 == 0
    };
    let spaced = EFFECTS[..LONGEST_IN_CAPITALS].iter().map(|effects| shorter ^ effects.beginnings[1]);
    spaced.chain([shorter]).any(|shorter| ENDINGS.iter().any(|ending| extends(shorter, ending)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn are_one(one: &str, other: &str) -> bool {
        are_one_name(checksum(one.as_bytes()) as u32, checksum(other.as_bytes()) as u32)
    }

    #[test]
    fn untidy_spellings_are_one_name() {
        for name in ["a", "east", "us-east-1a", "ap-southeast-2a"] {
            let (capitals, capital) = (name.to_uppercase(), name[..1].to_uppercase() + &name[1..]);
            for form in [" _", "_\r", "_ ", " _\r", "\"_", " _\"", &capitals, &capital] {
                for other in [name.to_owned(), format!(" {name}")] {
                    assert!(are_one(&form.replace('_', name), &other), "{form:?} and {other:?}");
                }
            }
        }
    }

    #[test]
    fn the_zones_that_people_use_are_told_apart() {
        let stems =
            ["", "az", "zone-", "rack", "dc", "us-east-1", "eu-central-1", "europe-west4-", "eastus-"];
        let numbered =
            stems.iter().flat_map(|stem| "abcdef1234".chars().map(move |it| format!("{stem}{it}")));
        let names = Vec::from_iter(numbered.chain(["east", "west", "north", "south"].map(String::from)));
        for (at, one) in names.iter().enumerate() {
            for other in &names[..at] {
                assert!(!are_one(one, other) && !are_one(&format!(" {one}"), other), "{one} and {other}");
            }
        }
    }
}
