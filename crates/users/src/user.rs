//! One line of the file.

use std::fmt;
use std::sync::Arc;

use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::{Rights, Selector};

/// A forwarded script carries them.
const MOST_RULE_BYTES: usize = 16 << 10;
const MOST_PATTERNS: usize = 256;
const MOST_SELECTORS: usize = 16;

pub struct User {
    pub rights: Arc<Rights>,
    pub is_on: bool,
    pub takes_any_password: bool,
    /// It may `WATCH` with a library that can lose a watch unnoticed.
    pub watches_unguarded: bool,
    /// SHA-256, in hexadecimal.
    pub password_hashes: Vec<String>,
}

fn hash(password: &[u8]) -> String {
    format!("{:x}", Sha256::digest(password))
}

#[derive(Default)]
struct Draft {
    is_on: bool,
    takes_any_password: bool,
    watches_unguarded: bool,
    password_hashes: Vec<String>,
    root: Selector,
    further: Vec<Selector>,
    /// Its closing parenthesis is yet to come.
    open: Option<Selector>,
}

impl Draft {
    fn apply(&mut self, rule: &str) -> Result<(), String> {
        if let Some(mut selector) = self.open.take() {
            let last = rule.strip_suffix(')');
            Some(last.unwrap_or(rule))
                .filter(|rule| !rule.is_empty())
                .map(|rule| selector.apply(rule))
                .transpose()?;
            if last.is_some() {
                self.further.push(selector)
            } else {
                self.open = Some(selector)
            }
            return Ok(());
        }
        match (&rule.to_ascii_lowercase()[..], rule.split_at_checked(1).unwrap_or_default()) {
            (switch @ ("on" | "off"), _) => self.is_on = switch == "on",
            (reset @ ("nopass" | "resetpass"), _) => {
                (self.takes_any_password, self.password_hashes) = (reset == "nopass", Vec::new());
            }
            ("unguarded-watch", _) => self.watches_unguarded = true,
            // Valkey writes one into every line. They concern `RESTORE`.
            ("sanitize-payload" | "skip-sanitize-payload", _) => {}
            ("clearselectors", _) => self.further.clear(),
            ("reset", _) => *self = Draft::default(),
            (_, ("(", _)) if self.further.len() == MOST_SELECTORS => {
                return Err(format!("a user is limited to {MOST_SELECTORS} selectors"));
            }
            (_, ("(", first)) => {
                self.open = Some(Selector::default());
                self.apply(first)?;
            }
            (_, (">", "")) => return Err("the password is empty".into()),
            (_, (sign @ (">" | "<"), password)) => {
                self.set_password(hash(password.as_bytes()), sign == ">")?
            }
            (lower, (sign @ ("#" | "!"), digits)) => {
                if digits.len() != 64 || !digits.bytes().all(|digit| digit.is_ascii_hexdigit()) {
                    return Err(
                        "a password's hash is 64 hexadecimal digits, and a comment begins with '# '".into()
                    );
                }
                self.set_password(lower[1..].into(), sign == "#")?;
            }
            _ => self.root.apply(rule)?,
        }
        Ok(())
    }

    fn set_password(&mut self, hash: String, is_accepted: bool) -> Result<(), String> {
        match (self.password_hashes.iter().position(|known| *known == hash), is_accepted) {
            (None, true) => self.password_hashes.push(hash),
            (Some(at), false) => _ = self.password_hashes.remove(at),
            (None, false) => return Err("the user has no such password to remove".into()),
            (Some(_), true) => {}
        }
        self.takes_any_password = false;
        Ok(())
    }
}

impl User {
    /// A name, and then rules.
    pub fn parse(text: &str) -> Result<User, String> {
        let mut words = text.split_ascii_whitespace().take_while(|&word| word != "#");
        let name = words.next().ok_or("the user has no name")?;
        let is_pattern = |word: &&str| word.trim_start_matches('(').starts_with(['~', '%', '&']);
        if text.len() > MOST_RULE_BYTES {
            return Err(format!("a user is limited to {} KiB of rules", MOST_RULE_BYTES >> 10));
        } else if words.clone().filter(is_pattern).count() > MOST_PATTERNS {
            return Err(format!("a user is limited to {MOST_PATTERNS} patterns"));
        }
        let mut draft = Draft::default();
        for (rule, number) in words.zip(1..) {
            draft.apply(rule).map_err(|error| format!("rule {number}: {error}"))?;
        }
        let Draft { is_on, takes_any_password, watches_unguarded, password_hashes, root, further, open } =
            draft;
        if open.is_some() {
            return Err("a parenthesis is not closed".into());
        }
        let rights = Arc::new(Rights::new(name, [root].into_iter().chain(further).collect()));
        Ok(User { rights, is_on, takes_any_password, watches_unguarded, password_hashes })
    }

    pub fn name(&self) -> &str {
        &self.rights.user
    }

    pub fn needs_no_password(&self) -> bool {
        self.is_on && self.takes_any_password
    }

    pub fn has_password(&self, password: &[u8]) -> bool {
        let given = hash(password);
        self.password_hashes.iter().any(|known| known.as_bytes().ct_eq(given.as_bytes()).into())
    }

    pub fn flags(&self) -> Vec<&'static str> {
        let flags = [
            ("on", self.is_on),
            ("off", !self.is_on),
            ("nopass", self.takes_any_password),
            ("unguarded-watch", self.watches_unguarded),
        ];
        flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(flag)).collect()
    }
}

/// As a line of the file.
impl fmt::Display for User {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "user {} {}", self.name(), self.flags().join(" "))?;
        self.password_hashes.iter().try_for_each(|hash| write!(formatter, " #{hash}"))?;
        formatter.write_str(&self.rights.text[self.name().len()..])
    }
}

impl PartialEq for User {
    fn eq(&self, other: &User) -> bool {
        self.to_string() == other.to_string()
    }
}
