//! S55: what an error says has become of its request.

/// From the least that may have happened to the most. A command of several steps has the greatest of theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    /// Nothing changed, and its client will take it to another node.
    Redirected,
    /// Nothing changed, and its client will send it again.
    Refused,
    /// Its outcome is known, and no library sends it again.
    Settled,
    /// It may have been applied, and will not be later.
    Unknown,
    /// It may have been applied, or may yet be.
    Open,
}

impl Fate {
    /// How the error of an [`Open`](Fate::Open) request ends.
    pub const MAY_YET_BE: &str = "the request may have been applied, or may yet be";

    /// For an error that a front or a store has made. A script's own may say anything.
    pub fn of(error: &[u8]) -> Fate {
        match error.split(u8::is_ascii_whitespace).next() {
            Some(b"-MOVED") => Fate::Redirected,
            Some(b"-TRYAGAIN") => Fate::Refused,
            Some(b"-UNKNOWN") if error.trim_ascii_end().ends_with(Fate::MAY_YET_BE.as_bytes()) => Fate::Open,
            Some(b"-UNKNOWN") => Fate::Unknown,
            _ => Fate::Settled,
        }
    }

    /// If so, nothing that is pipelined behind it may pass it.
    pub fn is_sent_again(self) -> bool {
        self <= Fate::Refused
    }
}

/// What a command is told whose steps got these errors: the first of those that leave most in doubt.
pub fn gravest<E: AsRef<[u8]>>(errors: Vec<E>) -> Option<E> {
    errors.into_iter().rev().max_by_key(|error| Fate::of(error.as_ref()).max(Fate::Settled))
}

/// An error's words after its code.
pub fn cause_of(error: &[u8]) -> String {
    String::from_utf8_lossy(error).trim_end().split_once(' ').unwrap_or_default().1.to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_may_yet_land_outweighs_one_that_has_ended() {
        let open = format!("-UNKNOWN {}\r\n", Fate::MAY_YET_BE);
        let errors =
            ["-TRYAGAIN first\r\n", "-ERR second\r\n", "-UNKNOWN it has ended\r\n", &open, "-ERR\r\n"];
        let told = [2, 3, 5].map(|count| gravest(errors[..count].to_vec()).unwrap());
        assert_eq!(told, [errors[0], errors[2], errors[3]]);
    }
}
