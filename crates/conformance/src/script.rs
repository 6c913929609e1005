//! Random commands over a few keys of one slot.

use std::collections::VecDeque;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::templates::{CHOICES, Family, SHARED};

#[rustfmt::skip]
const NUMBERS: &[&str] = &[
    "0", "1", "-1", "7", "42", "-300", "9223372036854775807", "-9223372036854775808", "9223372036854775808",
    "007", "+1", " 1", "1.5", "", "x",
];
#[rustfmt::skip]
const DECIMALS: &[&str] = &[
    "0.1", "0.2", "-0.3", "1e3", "5.", ".5", "+2.5E-3", "1e-18", "-1e-20", "1e25", "1e99999", "1e-99999", "inf",
    "-Infinity", "nan", "1e", " 1", "1 ", "", "-0",
];
const KEYS: u32 = 4;
const BAD_TIMES: &[&str] = &["0", "-1", "x", "1.5", "9223372036854775806", "-9223372036854775808"];

/// Lifetimes are multiples of this, and never repeat in a script, so that no answer depends on how long the
/// test takes.
pub(crate) const TIME_STEP_SECONDS: u64 = 1000;

/// An endless sequence of commands. Now and then one has an argument too many or too few.
pub struct Script {
    random: ChaCha8Rng,
    seed: u64,
    family: Family,
    /// How many different members there are.
    members: u32,
    transactions: bool,
    lifetimes_drawn: u64,
    /// Of the latest id for a new entry in a stream.
    last_ms: u32,
    queued: VecDeque<Vec<String>>,
}

impl Script {
    /// Of strings and small hashes.
    pub fn new(seed: u64) -> Script {
        Script::of(Family::Plain, 6, seed)
    }

    /// Its collections hold up to this many members.
    pub fn of(family: Family, members: u32, seed: u64) -> Script {
        let random = ChaCha8Rng::seed_from_u64(seed);
        Script {
            random,
            seed,
            family,
            members,
            transactions: false,
            lifetimes_drawn: 0,
            last_ms: 0,
            queued: VecDeque::new(),
        }
    }

    /// Also draws `MULTI` blocks, some under `WATCH`.
    pub fn with_transactions(self) -> Script {
        Script { transactions: true, ..self }
    }

    /// All that it uses.
    pub fn keys(&self) -> Vec<String> {
        (0..KEYS).map(|number| format!("{{{}}}{number}", self.seed)).collect()
    }

    pub(crate) fn family(&self) -> Family {
        self.family
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    fn command(&mut self) -> Vec<String> {
        let is_shared = self.family != Family::Plain && self.random.random_ratio(1, 12);
        let template = self.pick(if is_shared { SHARED } else { self.family.templates() });
        let mut command = self.expand(template);
        match self.random.random_range(0..60) {
            0 => drop(command.pop()),
            1 => command.extend(self.expand("key")),
            2 => command[0].make_ascii_lowercase(),
            _ => {}
        }
        command
    }

    fn queue_transaction(&mut self) {
        // Whether rewriting a key with its old contents spoils a WATCH is left open, so what comes between
        // WATCH and MULTI either certainly changes a key or certainly does not.
        let mut templates = match self.random.random() {
            true => vec!["WATCH key key*", self.pick(&["SET key fresh", "GET key", "UNWATCH"])],
            false => vec![self.pick(&["EXEC", "DISCARD", "PING"])],
        };
        templates.push("MULTI");
        let mut commands: Vec<_> = templates.into_iter().map(|template| self.expand(template)).collect();
        for _ in 0..self.random.random_range(0..6) {
            commands.push(match self.random.random_range(0..30) {
                0 => {
                    let odd =
                        self.pick(&["MULTI", "WATCH key", "NOSUCH key", "PING", "UNWATCH", "ECHO value"]);
                    self.expand(odd)
                }
                // Nothing could undo the difference between two random choices in time.
                _ => std::iter::repeat_with(|| self.command())
                    .find(|command| !command[0].eq_ignore_ascii_case("SPOP"))
                    .expect("it is endless"),
            });
        }
        commands.push(vec![self.pick(&["EXEC", "EXEC", "EXEC", "DISCARD"]).to_owned()]);
        self.queued.extend(commands);
    }

    fn expand(&mut self, template: &str) -> Vec<String> {
        let mut words = Vec::new();
        for word in template.split(' ') {
            let times = match word.as_bytes() {
                [b'a'..=b'z', .., b'*'] => self.random.random_range(0..4),
                [b'a'..=b'z', .., b'?'] => self.random.random_range(0..2),
                [b'a'..=b'z', .., b'+'] if self.random.random_ratio(1, 3) => {
                    self.random.random_range(1..=self.members)
                }
                [b'a'..=b'z', .., b'+'] => self.random.random_range(1..4),
                _ => {
                    words.extend(self.fill(word));
                    continue;
                }
            };
            (0..times).for_each(|_| words.extend(self.fill(&word[..word.len() - 1])));
        }
        words
    }

    fn fill(&mut self, word: &str) -> Vec<String> {
        if let Some(counted) = word.strip_prefix('#').filter(|rest| rest.starts_with(char::is_lowercase)) {
            let (count, mut words) = (self.random.random_range(1..4), Vec::new());
            (0..count).for_each(|_| words.extend(self.fill(counted)));
            return [vec![count.to_string()], words].concat();
        }
        let Some((_, templates)) = CHOICES.iter().find(|(name, _)| *name == word) else {
            return vec![self.word(word)];
        };
        let template = self.pick(templates);
        self.expand(template)
    }

    fn word(&mut self, word: &str) -> String {
        match word {
            "key" => format!("{{{}}}{}", self.seed, self.random.random_range(0..KEYS)),
            "field" => self.pick(&["a", "b", "ab", "abc", "b-]", ""]).to_owned(),
            "member" => match self.random.random_range(0..self.members) {
                0 => String::new(),
                1 => "long-".repeat(20),
                number if number % 2 == 0 => number.to_string(),
                number => format!("m{number}"),
            },
            "(name" | "[name" => word[..1].to_owned() + &self.word("member"),
            "(whole" => format!("({}", self.word("whole")),
            "whole" => self.random.random_range(-3..=self.members as i32 / 2).to_string(),
            "natural" => self.random.random_range(0..=self.members).to_string(),
            "rising" => {
                self.last_ms += self.random.random_range(0..2);
                let sequence = self.pick(&["*", "*", "*", "0", "1"]);
                format!("{}-{sequence}", self.last_ms)
            }
            "recent" => {
                let ms = self.last_ms.saturating_sub(self.random.random_range(0..self.members));
                format!("{ms}{}", self.pick(&["", "-0", "-0", "-1"]))
            }
            "(recent" => format!("({}", self.word("recent")),
            "absent" => format!("{{{}}}absent", self.seed),
            "kilobytes" => "k".repeat(self.random.random_range(0..5000)),
            "rank" => self.random.random_range(-(self.members as i32)..=self.members as i32).to_string(),
            // Few digits, since Valkey does not always print the fewest.
            "quarters" => (f64::from(self.random.random_range(-400..400)) / 4.0).to_string(),
            "east" => self.degrees(180.0),
            "north" => self.degrees(85.0),
            "length" => format!("{:.3}", self.spread() * self.random.random_range(0.0..150.0)),
            "text" => self.pick(&["x", "x", "free", "two\r\nlines", "\0é", ""]).to_owned(),
            // Never a count that would turn an option into a key, which would be in another slot.
            "count" => self.pick(&["1", "1", "0", "-1", "9", "x"]).to_owned(),
            "fresh" => self.random.random::<u64>().to_string(),
            "number" => self.pick(NUMBERS).to_owned(),
            "index" => self.random.random_range(-6..9).to_string(),
            "decimal" if self.random.random() => self.pick(DECIMALS).to_owned(),
            "decimal" => self.random.random_range(-1e4..1e4f64).to_string(),
            "pattern" => {
                let parts = ["a", "b", "c", "*", "*", "?", "[", "]", "^", "-", "\\"];
                let pattern: String =
                    (0..self.random.random_range(0..6)).map(|_| self.pick(&parts)).collect();
                // A known difference: in Valkey, `*` matches the empty name but `**` does not.
                if pattern.contains(|part| part != '*') || pattern.is_empty() {
                    pattern
                } else {
                    "*".to_owned()
                }
            }
            "seconds" | "milliseconds" | "date" | "instant" if self.random.random_ratio(1, 6) => {
                self.pick(BAD_TIMES).to_owned()
            }
            "seconds" => self.lifetime().to_string(),
            "milliseconds" => (self.lifetime() * 1000).to_string(),
            // Either long past, or later than any lifetime can reach.
            "date" => self.pick(&["5", "90000000000", "90000000001"]).to_owned(),
            "instant" => self.pick(&["5", "90000000000000", "90000000000499", "90000000000500"]).to_owned(),
            literal => literal.to_owned(),
        }
    }

    /// How far a script's places lie from its centre, in degrees.
    fn spread(&self) -> f64 {
        [0.05, 2.0, 0.05, 40.0, 2.0][self.seed as usize % 5]
    }

    /// Some scripts' centres are on the edge of the map, where longitudes wrap.
    fn degrees(&mut self, most: f64) -> String {
        let centre = most * [0.0, 0.44, 1.0, -0.9, -0.3, 0.6, -1.0][self.seed as usize % 7];
        let degrees = centre + self.spread() * self.random.random_range(-1.0..1.0);
        let beyond = (degrees.abs() - most).max(0.0) * degrees.signum();
        format!(
            "{:.6}",
            if beyond == 0.0 {
                degrees
            } else if most == 180.0 {
                beyond - most * degrees.signum()
            } else {
                degrees - 2.0 * beyond
            }
        )
    }

    /// Multiplying by a number coprime to the modulus visits every residue, out of order.
    fn lifetime(&mut self) -> u64 {
        self.lifetimes_drawn += 1;
        (1 + self.lifetimes_drawn * 61_803 % 100_003) * TIME_STEP_SECONDS
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.random).expect("there are choices")
    }
}

impl Iterator for Script {
    type Item = Vec<String>;

    fn next(&mut self) -> Option<Vec<String>> {
        if self.transactions && self.queued.is_empty() && self.random.random_ratio(1, 8) {
            self.queue_transaction();
        }
        Some(self.queued.pop_front().unwrap_or_else(|| self.command()))
    }
}
