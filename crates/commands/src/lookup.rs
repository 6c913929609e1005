//! Finding a command in the table.

use crate::Command;
use crate::table::ROWS;

static TABLE: &[Command] = ROWS;

/// Subcommands are among them.
pub fn commands() -> impl Iterator<Item = &'static Command> {
    TABLE.iter()
}

impl Command {
    /// Enough for any command's number.
    pub const NUMBER_BITS: u32 = 9;

    /// Its place among [`commands`].
    #[inline]
    pub fn number(&'static self) -> u16 {
        ((std::ptr::from_ref(self).addr() - TABLE.as_ptr().addr()) / size_of::<Command>()) as u16
    }
}

/// Finds a command by its name, in any case.
#[inline]
pub fn find_command(name: &[u8]) -> Option<&'static Command> {
    match name {
        [b'G' | b'g', b'E' | b'e', b'T' | b't'] => Some(&TABLE[0]),
        [b'S' | b's', b'E' | b'e', b'T' | b't'] => Some(&TABLE[1]),
        _ => {
            let probes = (first_bucket(name)..).map(|bucket| BUCKETS[bucket % BUCKET_COUNT]);
            let mut candidates = probes.map_while(|row| TABLE.get(usize::from(row)));
            candidates.find(|command| command.name.as_bytes().eq_ignore_ascii_case(name))
        }
    }
}

/// A subcommand is named as in `client|list`.
pub fn find_by_full_name(name: &[u8]) -> Option<&'static Command> {
    let mut parts = name.splitn(2, |&byte| byte == b'|');
    let command = find_command(parts.next()?)?;
    parts.next().map_or(Some(command), |name| find_subcommand(command, name))
}

pub fn subcommands(container: &'static Command) -> impl Iterator<Item = (&'static str, &'static Command)> {
    let rows = TABLE[usize::from(container.number()) + 1..].iter();
    rows.map_while(|command| Some((command.name.strip_prefix(container.name)?.strip_prefix('|')?, command)))
}

pub(crate) fn find_subcommand(container: &'static Command, name: &[u8]) -> Option<&'static Command> {
    subcommands(container)
        .find(|(own, _)| own.as_bytes().eq_ignore_ascii_case(name))
        .map(|(_, command)| command)
}

const BUCKET_COUNT: usize = 1024;
const EMPTY: u16 = u16::MAX;

/// An open-addressed index of the table's rows, built at compile time.
static BUCKETS: [u16; BUCKET_COUNT] = {
    assert!(ROWS.len() <= 1 << Command::NUMBER_BITS);
    let mut buckets = [EMPTY; BUCKET_COUNT];
    let mut row = 0;
    while row < ROWS.len() {
        let mut bucket = first_bucket(ROWS[row].name.as_bytes());
        while buckets[bucket] != EMPTY {
            bucket = (bucket + 1) % BUCKET_COUNT;
        }
        if !ROWS[row].is_subcommand() {
            buckets[bucket] = row as u16;
        }
        row += 1;
    }
    buckets
};

const fn first_bucket(name: &[u8]) -> usize {
    let [first, second, .., last] = *name else { return 0 };
    let letters = u32::from_le_bytes([first, second, last, name.len() as u8]) | 0x2020_2020;
    (letters.wrapping_mul(0x9e37_79b1) >> 16) as usize % BUCKET_COUNT
}

#[cfg(test)]
mod tests {
    use super::{commands, find_command};

    #[test]
    fn every_command_is_found_in_either_case() {
        for command in commands().filter(|command| !command.is_subcommand()) {
            for name in [command.name.to_owned(), command.name.to_uppercase()] {
                assert!(std::ptr::eq(find_command(name.as_bytes()).unwrap(), command), "{name}");
            }
        }
        assert!(
            ["", "g", "gets", "xgroup|create"].iter().all(|name| find_command(name.as_bytes()).is_none())
        );
    }
}
