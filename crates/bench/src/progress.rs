//! Progress on standard error: one changing line on a terminal, and a line every few seconds elsewhere.

use std::io::{IsTerminal, Write, stderr};
use std::time::{Duration, Instant};

const ERASE_LINE: &str = "\r\x1b[K";

/// Prints a line that stays.
pub fn say(line: &str) {
    print(&format!("{line}\n"));
}

fn print(text: &str) {
    let erase = if stderr().is_terminal() { ERASE_LINE } else { "" };
    // A run is worth finishing even if nobody is watching.
    let _ = write!(stderr(), "{erase}{text}");
}

pub struct Progress {
    shown: Instant,
    shown_count: u64,
}

impl Progress {
    pub fn start() -> Self {
        Self { shown: Instant::now(), shown_count: 0 }
    }

    /// `count` is of requests so far.
    pub fn update(&mut self, count: u64, position: impl FnOnce() -> String) {
        let (interval, end) = if stderr().is_terminal() { (500, "") } else { (5000, "\n") };
        if self.shown.elapsed() >= Duration::from_millis(interval) {
            let rate = (count - self.shown_count) as f64 / self.shown.elapsed().as_secs_f64();
            print(&format!("{}, {} requests/s{end}", position(), grouped(rate)));
            *self = Self { shown: Instant::now(), shown_count: count };
        }
    }
}

/// Rounds, and puts commas between thousands.
pub fn grouped(number: f64) -> String {
    let mut text = format!("{number:.0}");
    for position in (1..text.len()).rev().skip(2).step_by(3) {
        text.insert(position, ',');
    }
    text
}

#[cfg(test)]
mod tests {
    #[test]
    fn thousands_are_grouped() {
        assert_eq!([999.4, 1000.0, 12_345_678.0].map(super::grouped), ["999", "1,000", "12,345,678"]);
    }
}
