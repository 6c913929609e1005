//! Random commands over a few keys of one slot.

use std::collections::VecDeque;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each lower-case word is a placeholder for [`Script::fill`]; one that ends in `*` is drawn up to three times.
#[rustfmt::skip]
const TEMPLATES: &[&str] = &[
    "GET key", "SET key value", "SET key value option*", "SET key number option*", "SETNX key value",
    "SETEX key seconds value", "PSETEX key milliseconds value", "GETSET key value", "GETEX key option*",
    "GETDEL key", "DELIFEQ key value", "MGET key key*", "MSET key value pair*", "MSETNX key value pair*",
    "MSETEX 2 key value key value option*", "MSETEX count key value option*", "APPEND key value", "STRLEN key",
    "GETRANGE key index index", "SUBSTR key index index", "SETRANGE key index value", "INCR key", "DECR key",
    "INCRBY key number", "DECRBY key number", "INCRBYFLOAT key decimal", "DEL key key*", "UNLINK key",
    "EXISTS key key*", "TOUCH key key*", "TYPE key", "RENAME key key", "RENAMENX key key", "COPY key key copying*",
    "EXPIRE key seconds condition*", "PEXPIRE key milliseconds condition*", "EXPIREAT key date condition*",
    "PEXPIREAT key instant condition*", "PERSIST key", "TTL key", "PTTL key", "EXPIRETIME key", "PEXPIRETIME key",
    "HSET key field value entry*", "HSET key field number", "HMSET key field value entry*",
    "HSETNX key field value", "HGET key field", "HMGET key field field*", "HGETALL key", "HKEYS key", "HVALS key",
    "HLEN key", "HEXISTS key field", "HSTRLEN key field", "HDEL key field field*", "HGETDEL key FIELDS 2 field field",
    "HGETDEL key FIELDS index field field*", "HINCRBY key field number", "HINCRBYFLOAT key field decimal",
    "HSCAN key 0 scanning*",
];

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
const BAD_TIMES: &[&str] = &["0", "-1", "x", "1.5", "9223372036854775806", "-9223372036854775808"];

/// Lifetimes are multiples of this, and never repeat in a script, so that no answer depends on how long the
/// test takes.
pub(crate) const TIME_STEP_SECONDS: u64 = 1000;

/// An endless sequence of commands. Now and then one has an argument too many or too few.
pub struct Script {
    random: ChaCha8Rng,
    seed: u64,
    transactions: bool,
    lifetimes_drawn: u64,
    queued: VecDeque<Vec<String>>,
}

impl Script {
    pub fn new(seed: u64) -> Script {
        let random = ChaCha8Rng::seed_from_u64(seed);
        Script { random, seed, transactions: false, lifetimes_drawn: 0, queued: VecDeque::new() }
    }

    /// Also draws `MULTI` blocks, some under `WATCH`.
    pub fn with_transactions(self) -> Script {
        Script { transactions: true, ..self }
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    fn command(&mut self) -> Vec<String> {
        let template = self.pick(TEMPLATES);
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
                _ => self.command(),
            });
        }
        commands.push(vec![self.pick(&["EXEC", "EXEC", "EXEC", "DISCARD"]).to_owned()]);
        self.queued.extend(commands);
    }

    fn expand(&mut self, template: &str) -> Vec<String> {
        let mut words = Vec::new();
        for word in template.split(' ') {
            let times = if word.ends_with('*') { self.random.random_range(0..4) } else { 1 };
            (0..times).for_each(|_| words.extend(self.fill(word.trim_end_matches('*'))));
        }
        words
    }

    fn fill(&mut self, word: &str) -> Vec<String> {
        let templates: &[&str] = match word {
            "pair" => &["key value"],
            "entry" => &["field value"],
            "value" => &["text", "text", "number", "decimal"],
            "option" => &[
                "NX",
                "XX",
                "get",
                "IFEQ value",
                "KEEPTTL",
                "PERSIST",
                "EX seconds",
                "px milliseconds",
                "EXAT date",
                "PXAT instant",
            ],
            "condition" => &["NX", "XX", "gt", "LT", "LT", "GT", "SOON"],
            "copying" => &["REPLACE", "replace", "DB 0", "DB 1", "OTHER"],
            "scanning" => &["MATCH pattern", "MATCH pattern", "COUNT index", "NOVALUES"],
            _ => return vec![self.word(word)],
        };
        let template = self.pick(templates);
        self.expand(template)
    }

    fn word(&mut self, word: &str) -> String {
        match word {
            "key" => format!("{{{}}}{}", self.seed, self.random.random_range(0..4)),
            "field" => self.pick(&["a", "b", "ab", "abc", "b-]", ""]).to_owned(),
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

#[cfg(test)]
mod tests {
    use super::TEMPLATES;

    #[test]
    fn every_command_shared_with_valkey_has_a_template() {
        let shared = tenure_commands::commands()
            .filter(|command| ["string", "hash", "generic"].contains(&command.group))
            .filter(|command| command.name != "scan" && !command.name.starts_with("tenure."));
        for prefix in shared.map(|command| command.name.to_uppercase() + " ") {
            assert!(TEMPLATES.iter().any(|template| template.starts_with(&prefix)), "{prefix}");
        }
    }
}
