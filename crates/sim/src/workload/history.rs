//! What the clients asked and were told, in terms that do not depend on the commands used.
//!
//! A *group* is up to [`CELLS`] keys of one slot, or fields of one hash. An operation is a list of steps on
//! one group's cells, all taken at one instant. Every value written is made from a token that is used once.

use std::time::Duration;

pub const CELLS: usize = 3;
pub type Token = u64;

/// A cell's content: a token and 1; a count and 0; or the hash and number of the tokens appended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Content(pub u64, pub u64);

impl Content {
    pub fn appended(self, token: Token) -> Content {
        Content(self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(token), self.1 + 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Saw(Option<Content>),
    /// The cell held this many tokens; none if it was absent.
    SawLength(u64),
    /// With a wall-clock deadline.
    Put(Token, Option<u64>),
    PutIfAbsent(Token),
    Delete,
    Increment,
    Append(Token),
}

impl Step {
    pub fn token(self) -> Option<Token> {
        if let Step::Put(token, _) | Step::PutIfAbsent(token) | Step::Append(token) = self {
            Some(token)
        } else {
            None
        }
    }

    pub fn is_read(self) -> bool {
        matches!(self, Step::Saw(_) | Step::SawLength(_))
    }
}

#[derive(Clone, Debug)]
pub struct Operation {
    /// The commands and their replies, for reports.
    pub text: String,
    pub steps: Vec<(usize, Step)>,
    /// The tokens in its replies, each with its place in its value, from 1.
    pub revealed: Vec<(Token, u64)>,
    pub connection: u64,
    pub called: Duration,
    /// `None` if no reply came: it may take effect at any later time, or never.
    pub returned: Option<Duration>,
    /// When an `UNKNOWN` reply said that it would take effect no later.
    pub ended: Option<Duration>,
}

impl std::fmt::Display for Operation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let returned = self.returned.map_or(f64::INFINITY, |time| time.as_secs_f64());
        write!(
            formatter,
            "{:10.6} to {returned:10.6} #{:<4} {}",
            self.called.as_secs_f64(),
            self.connection,
            self.text
        )
    }
}
