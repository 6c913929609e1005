use crate::Rejection;
use crate::glob::PatternTooLong;
use crate::keyed::hash::flat::UnreadableHash;

/// Why a keyed command failed. Displays as the error reply, in Valkey's words where it has them, because
/// applications match on them.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("ERR syntax error")]
    Syntax,
    #[error("WRONGTYPE Operation against a key holding the wrong kind of value")]
    WrongType,
    #[error("ERR value is not an integer or out of range")]
    NotAnInteger,
    #[error("ERR invalid expire time in '{0}' command")]
    InvalidExpireTime(&'static str),
    #[error("ERR value is larger than the limit of {0} bytes (string exceeds maximum allowed size)")]
    ValueTooLarge(usize),
    #[error("ERR value is not a valid float")]
    NotAFloat,
    #[error("ERR reply is larger than the limit of {0} bytes")]
    ReplyTooLarge(usize),
    #[error("CHANGED the key may have been written since that version")]
    Changed,
    #[error("DIFFERS a key does not hold what its edit needs")]
    Differs,
    #[error("ERR Unsupported option {0}")]
    UnsupportedOption(Box<str>),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Pattern(#[from] PatternTooLong),
    #[error(transparent)]
    Hash(#[from] UnreadableHash),
    #[error(transparent)]
    Collection(#[from] tenure_collections::Error),
    #[error("ERR {0}")]
    Other(&'static str),
    /// With its code.
    #[error("{0}")]
    Text(Box<str>),
}

pub(crate) type Outcome<T = ()> = Result<T, Failure>;

/// S140: whether a command's reply is the error for one of Tenure's limits. Each has these words.
pub fn names_a_limit(reply: &[u8]) -> bool {
    const WORDS: &[u8] = b" the limit of ";
    reply.starts_with(b"-ERR ") && reply.windows(WORDS.len()).any(|words| words == WORDS)
}

/// A [`Failure::Text`].
macro_rules! failure {
    ($($format:tt)*) => { $crate::failure::Failure::Text(format!($($format)*).into()) };
}
pub(crate) use failure;
