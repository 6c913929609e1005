//! The language of `--events`.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::args;
use crate::history::{Micros, SECOND, seconds};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Join,
    Leave,
    Kill,
    Freeze,
    /// Cuts compute nodes off from the pool.
    Cut,
    /// Kills compute nodes and starts them again at the same address.
    Restart,
    RestartMemory,
    /// Restarts every compute node.
    KillAll,
    /// Restarts every node of both kinds, in random order.
    RestartAll,
    /// Changes the hot set at once.
    Shift,
}

impl Action {
    pub fn is_fault(self) -> bool {
        !matches!(self, Self::Join | Self::Leave | Self::Shift)
    }

    pub fn name(self) -> String {
        name_of(self)
    }

    fn takes_count(self) -> bool {
        !matches!(self, Self::KillAll | Self::RestartAll | Self::Shift)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Victim {
    Busiest,
    Newest,
    Random,
    /// The node that had the hot slot before it turned hot.
    HotOwner,
    /// Any other node that clients are sent to for the hot slot.
    HotRelay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub at: Micros,
    pub action: Action,
    pub count: usize,
    pub victim: Victim,
    /// Until the thaw, the healing or the new start.
    pub lasts: Micros,
}

impl Event {
    pub fn new(at: Micros, action: Action, count: usize) -> Self {
        let victim = if action == Action::Leave { Victim::Newest } else { Victim::Busiest };
        let lasts = if matches!(action, Action::Freeze | Action::Cut) { 3 * SECOND } else { 0 };
        Self { at, action, count, victim, lasts }
    }

    pub fn fleet_after(&self, before: usize) -> usize {
        match self.action {
            Action::Join => before + self.count,
            Action::Leave | Action::Kill => before.saturating_sub(self.count),
            _ => before,
        }
    }
}

/// Says what happens, without when.
impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.action.name())?;
        if self.action.takes_count() {
            write!(formatter, " {}", self.count)?;
        }
        if self.victim != Self::new(0, self.action, 0).victim {
            write!(formatter, " {}", name_of(self.victim))?;
        }
        if self.lasts > 0 {
            write!(formatter, " for {}s", seconds(self.lasts))?;
        }
        Ok(())
    }
}

impl FromStr for Event {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut words = text.split_whitespace();
        let (at, action) = words.next().zip(words.next()).ok_or("expected TIME ACTION")?;
        let action = Action::from_str(action, false).map_err(|_| format!("{action:?} is not an action"))?;
        let mut event = Self::new(args::time(at)?, action, 1);
        let can_last = action.is_fault() && action != Action::Kill;
        while let Some(word) = words.next() {
            match (word.parse(), Victim::from_str(word, false)) {
                (Ok(count @ 1..=10_000), _) if action.takes_count() => event.count = count,
                (_, Ok(victim)) if action.takes_count() && action != Action::Join => event.victim = victim,
                _ if word == "for" && can_last => event.lasts = args::time(words.next().unwrap_or_default())?,
                _ => return Err(format!("{word:?} does not fit here")),
            }
        }
        Ok(event)
    }
}

/// Events in order of time.
#[derive(Clone, Debug)]
pub struct Script(pub Vec<Event>);

impl FromStr for Script {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let events = text.split(';').map(str::trim).filter(|event| !event.is_empty());
        let events = events.map(|event| event.parse().map_err(|error| format!("in {event:?}: {error}")));
        let mut events = events.collect::<Result<Vec<Event>, _>>()?;
        events.sort_by_key(|event| event.at);
        Ok(Self(events))
    }
}

fn name_of(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is hidden").get_name().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_is_sorted_and_prints_as_it_was_written() {
        let Script(events) = "9s freeze 2 random for 1.5s; 2500ms join 4;; 3s kill-all".parse().unwrap();
        let events: Vec<_> = events.iter().map(|event| (event.at, event.to_string())).collect();
        let expected =
            [(2_500_000, "join 4"), (3_000_000, "kill-all"), (9_000_000, "freeze 2 random for 1.5s")];
        assert_eq!(events, expected.map(|(at, text)| (at, text.to_owned())));
    }

    #[test]
    fn nonsense_is_refused() {
        for text in
            ["join", "5 join", "5s dance", "5s join 0", "5s kill for 3s", "5s kill-all 2", "5s cut for"]
        {
            assert!(text.parse::<Script>().is_err(), "{text}");
        }
    }
}
