//! Whole seconds, as people name them.

use std::fmt;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::DateTime;
use jiff::fmt::rfc2822;
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;
use jiff::{Span, SpanRelativeTo, Timestamp};
use serde::{Deserialize, Serialize};

const FORMS: &str = "write a date, a time and a zone, as in 2027-01-10T18:02:00Z, \"2027-01-10 18:02 +01:00\" or \
                     \"2027-01-10 18:02 Europe/Berlin\"; or else \"10m ago\", or Unix seconds";
/// Fewer digits are more likely a date or a time of day.
const UNIX_DIGITS: usize = 10;
const OFFSET_HOURS: RangeInclusive<i32> = -12..=14;

/// In Unix time. As a point in a history, it is that second's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Second(pub u32);

impl Second {
    pub fn of_ms(unix_ms: u64) -> Second {
        Second((unix_ms / 1000).try_into().unwrap_or(u32::MAX))
    }

    /// By this machine's clock.
    pub fn now() -> Second {
        Second::of_ms(Timestamp::now().as_millisecond().max(0) as u64)
    }

    pub fn next(self) -> Second {
        Second(self.0.saturating_add(1))
    }

    pub fn previous(self) -> Second {
        self.less(1)
    }

    pub fn less(self, seconds: u64) -> Second {
        Second(u64::from(self.0).saturating_sub(seconds) as u32)
    }

    /// A fraction of a second is dropped. No zone is ever assumed, not even this machine's.
    pub fn parse(text: &str, now: Second) -> Result<Second> {
        let words = Vec::from_iter(text.split([' ', '\u{a0}', '[', ']']).filter(|word| !word.is_empty()));
        let seconds = unix_seconds(&words, now).with_context(|| format!("cannot use the time {text:?}"))?;
        Ok(Second(seconds.clamp(0, u32::MAX.into()) as u32))
    }
}

fn unix_seconds(words: &[&str], now: Second) -> Result<i64> {
    let (text, (&last, rest)) = (words.join(" "), words.split_last().context(FORMS)?);
    let (digits, rest) = (text.trim_start_matches('@'), rest.join(" "));
    if digits.bytes().all(|byte| byte.is_ascii_digit()) {
        ensure!(digits.len() == UNIX_DIGITS, "it is not a Unix time in seconds; {FORMS}");
        return Ok(digits.parse()?);
    } else if last == "ago" {
        let span = rest.parse::<Span>().ok().filter(|span| !span.is_negative()).context(FORMS)?;
        let span = span.to_duration(SpanRelativeTo::days_are_24_hours());
        let span = span.ok().context("it is ambiguous, since months and years differ in length")?;
        return Ok(i64::from(now.0) - span.as_secs());
    }
    let is_utc = ["UTC", "GMT", "Z"].iter().any(|name| last.eq_ignore_ascii_case(name));
    let is_offset = last.starts_with(['+', '-']);
    let before_name = rest.replace(" +", "+").replace(" -", "-");
    if let Some(instant) = with_offset(&before_name).filter(|_| last.starts_with(char::is_alphabetic)) {
        let offset = Pieces::parse(&before_name)?.to_numeric_offset();
        let zone = if is_utc { TimeZone::UTC } else { place(last)? };
        // `Z` says what the time is in UTC, and not what the place's clocks showed.
        let agrees = offset == Some(zone.to_offset(instant)) || rest.ends_with(['Z', 'z']);
        ensure!(agrees, "it is ambiguous, since the offset of {last} was {} then", zone.to_offset(instant));
        return Ok(instant.as_second());
    }
    let exact = with_offset(&text)
        .or_else(|| {
            with_offset(&format!("{rest}{}", if is_utc { "Z" } else { last })).filter(|_| is_utc || is_offset)
        })
        .or_else(|| Some(rfc2822::parse(&text).ok().filter(|_| is_utc || is_offset)?.timestamp()))
        .or_else(|| TimeZone::UTC.to_timestamp(DateTime::strptime("%a %b %d %T UTC %Y", &text).ok()?).ok());
    if let Some::<Timestamp>(exact) = exact {
        return Ok(exact.as_second());
    }
    let has_offset = Pieces::parse(&rest).is_ok_and(|pieces| pieces.offset().is_some());
    let Some(civil) = rest.parse::<DateTime>().ok().filter(|_| rest.contains(':') && !has_offset) else {
        ensure!(
            !text.contains(':') || !Pieces::parse(&text).is_ok_and(|pieces| pieces.offset().is_none()),
            "it is ambiguous, since it has no zone; {FORMS}"
        );
        bail!("it is ambiguous or malformed; {FORMS}");
    };
    let local = place(last)?.to_ambiguous_zoned(civil);
    let (earlier, later) = (local.clone().earlier()?, local.later()?);
    ensure!(
        earlier == later,
        "it is ambiguous, since the clocks of {last} changed then; write {} or {}",
        earlier.strftime("%FT%T%:z"),
        later.strftime("%FT%T%:z")
    );
    Ok(earlier.timestamp().as_second())
}

/// A date, a time of day with its minutes, and an offset that some place has. A dash in a time, or a range, has not.
fn with_offset(text: &str) -> Option<Timestamp> {
    let time_of_day = text.split_once(['T', 't', ' '])?.1.split(['+', '-', 'Z', 'z']).next()?;
    let minutes = Pieces::parse(text).ok()?.to_numeric_offset()?.seconds() / 60;
    let is_real = OFFSET_HOURS.contains(&(minutes / 60)) && minutes % 15 == 0;
    text.parse().ok().filter(|_| time_of_day.trim().len() > 2 && is_real)
}

fn place(name: &str) -> Result<TimeZone> {
    ensure!(name.contains('/'), "the zone {name:?} is ambiguous; {FORMS}");
    Ok(TimeZone::get(name)?)
}

impl fmt::Display for Second {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Timestamp::from_second(self.0.into()).expect("it is in range").fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 2027-01-10T17:02:00Z
    const MEANT: Second = Second(1_799_600_520);

    fn parse(text: &str) -> Result<Second> {
        Second::parse(text, Second(MEANT.0 + 90_000))
    }

    #[test]
    fn times_are_taken_as_people_write_them() {
        for text in [
            "2027-01-10T17:02:00Z",
            "2027-01-10t17:02:00.999z",
            "2027-01-10 17:02 UTC",
            "2027-01-10  17:02:00 utc",
            "2027-01-10T18:02+01:00",
            "2027-01-10 18:02:00+01",
            "2027-01-10 22:32:00 +0530",
            "2027-01-10 12:02 -05:00",
            "2027-01-10 18:02 Europe/Berlin",
            "2027-01-10T18:02:00+01:00[Europe/Berlin]",
            "2027-01-10T17:02Z[Europe/Berlin]",
            "2027-01-10 17:02:00+00:00 UTC",
            "Sun, 10 Jan 2027 18:02:00 +0100",
            "Sun, 10 Jan 2027 17:02:00 GMT",
            "Sun Jan 10 17:02:00 UTC 2027",
            "1799600520",
            "@1799600520",
            "25h ago",
            "1 day 60 minutes ago",
        ] {
            assert_eq!(parse(text).map_err(|error| format!("{error:#}")), Ok(MEANT), "{text}");
        }
        assert_eq!(MEANT.to_string(), "2027-01-10T17:02:00Z");
    }

    #[test]
    fn one_that_could_mean_two_is_refused_by_name() {
        for (text, reason) in [
            ("2027-01-10 18:02", "has no zone"),
            ("2027-01-10T18:02:00", "has no zone"),
            ("2027-01-10 18:02 CST", "the zone \"CST\" is ambiguous"),
            ("2027-01-10 06:02 PM", "ambiguous"),
            ("2026-07-10T18:02+01:00[Europe/Berlin]", "the offset of Europe/Berlin was +02"),
            ("2027-01-10 18:02+01:00 UTC", "the offset of UTC was +00"),
            ("2027-01-10 18:02+01:00 CST", "the zone \"CST\" is ambiguous"),
            ("2026-07-10 06:02+02:00 PM", "ambiguous"),
            ("2026-07-10 18-02", "ambiguous"),
            ("2026-07-10 18 -02", "ambiguous"),
            ("2026-07-10 18:00-18:05", "ambiguous"),
            ("2026-07-10 09:00-09:05", "ambiguous"),
            ("2027-01-10 18:02 UTC+1", "ambiguous"),
            ("Sun, 10 Jan 2027 18:02:00 IST", "ambiguous"),
            ("2026-10-25 02:30 Europe/Berlin", "2026-10-25T02:30:00+02:00 or 2026-10-25T02:30:00+01:00"),
            ("2027-03-28 02:30 Europe/Berlin", "clocks of Europe/Berlin changed"),
            ("2027-01-10 18:02 Europe/Atlantis", "Europe/Atlantis"),
            ("01/10/2027 18:02 UTC", "ambiguous"),
            ("2027-01-10", "ambiguous"),
            ("2027-01-10 UTC", "ambiguous"),
            ("18:02Z", "ambiguous"),
            ("1799600520000", "not a Unix time in seconds"),
            ("1 month ago", "differ in length"),
            ("-5m ago", "write a date"),
            ("", "write a date"),
        ] {
            let error = format!("{:#}", parse(text).expect_err(text));
            assert!(error.contains(reason) && error.contains(text), "{error}");
        }
    }
}
