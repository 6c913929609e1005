//! What can go wrong with a pool, in words for its operator.

use std::sync::Arc;

use crate::{Level, MemberId, newest_level};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PoolError {
    #[error("memory node {member} ({address}) is unreachable: {cause}")]
    Unreachable { member: MemberId, address: Arc<str>, cause: Arc<str> },
    #[error("memory node {member} ({address}) is refused: {refusal}{}", refusal.advice(*member))]
    Refused { member: MemberId, address: Arc<str>, refusal: Refusal },
    #[error("the pool has no memory node {0}")]
    UnknownMember(MemberId),
    #[error("this worker has no board cell yet, and so no lease word")]
    NoCell,
    /// Waiting may mend it.
    #[error("the pool is not ready: {0}")]
    NotReady(Arc<str>),
    /// Only different settings can mend it.
    #[error("cannot open the pool: {0}")]
    Misconfigured(Arc<str>),
    /// C26: final for the process, which alone may have the evidence.
    #[error("this pool runs twice: {0}")]
    RunsTwice(Arc<str>),
}

impl PoolError {
    /// True if retrying will not help until an operator acts.
    pub fn is_permanent(&self) -> bool {
        matches!(self, PoolError::Refused { .. } | PoolError::Misconfigured(_) | PoolError::RunsTwice(_))
    }

    pub fn is_empty_disk(&self) -> bool {
        matches!(self, PoolError::Refused { refusal: Refusal::Empty, .. })
    }

    pub fn is_damaged_disk(&self) -> bool {
        matches!(self, PoolError::Refused { refusal: Refusal::Damaged, .. })
    }

    /// C13: true if the member has been declared lost, and so will never answer.
    pub fn is_final(&self) -> bool {
        matches!(self, PoolError::Refused { refusal: Refusal::Lost, .. })
    }
}

/// Why a memory node that answers is not used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("its disk is empty")]
    Empty,
    #[error("it has a different disk")]
    WrongDisk,
    #[error("its disk is an old copy that lacks acknowledged writes")]
    OldCopy,
    #[error("its disk is an old copy, from before the pool was migrated")]
    BeforeMigration,
    #[error("its superblock or directory is damaged")]
    Damaged,
    #[error("it has been declared lost")]
    Lost,
    #[error(
        "an earlier release wrote its pool, in format {0}; stop the compute nodes and run `tenure migrate`"
    )]
    Unmigrated(u32),
    #[error("its pool's migration has not finished; run `tenure migrate` again")]
    Migrating,
    #[error("its disk missed the migration to this release's format; run `tenure migrate` again")]
    Unlifted,
    #[error("the pool is at level {0}, and this release reads up to {newest}; use a later release", newest = newest_level())]
    Newer(Level),
}

impl Refusal {
    fn advice(self, member: MemberId) -> String {
        match self {
            Refusal::Lost
            | Refusal::Unmigrated(_)
            | Refusal::Migrating
            | Refusal::Unlifted
            | Refusal::Newer(_) => String::new(),
            Refusal::WrongDisk => {
                ". Bring its own disk back, or start it on an empty directory and run `tenure repair`; if \
                 its data has no other copy, `tenure accept-loss` then gives that up"
                    .into()
            }
            _ => format!(
                ". Bring its latest disk back, or run `tenure repair`; if its data has no other copy, run \
                 `tenure accept-loss --member {member}`"
            ),
        }
    }
}

/// Why `init` or a change of membership stopped. Each can be run again once the cause is gone.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    #[error("{address} is already memory node {member} of this pool")]
    IsMember { address: String, member: MemberId },
    #[error("{0}")]
    Invalid(String),
    #[error("the memory node at {address} is unreachable: {cause}")]
    Unreachable { address: String, cause: String },
    #[error("cannot use {address} as a memory node: {cause}")]
    Incompatible { address: String, cause: String },
    #[error("{first} and {second} are the same memory node; list each once")]
    ListedTwice { first: String, second: String },
    #[error("the pool is already initialised; nothing was changed")]
    AlreadyInitialised,
    #[error("the memory node at {0} already holds data, which is never overwritten")]
    HoldsData(String),
    #[error(
        "an unfinished init used other settings ({0}); repeat those, or empty the memory nodes' directories"
    )]
    OtherSettings(String),
    #[error(
        "too few memory nodes are up to agree on a change of members. Bring back those that are not ({}). If one is \
         gone for good, first declare it lost with `tenure repair --lost`; if two are, start them on empty directories and run `tenure accept-loss`",
        absent.iter().map(MemberId::to_string).collect::<Vec<_>>().join(", ")
    )]
    TooFewVoters { absent: Vec<MemberId> },
    #[error("cannot prepare memory node {member}: {cause}")]
    Preparing { member: MemberId, cause: String },
    #[error(transparent)]
    Pool(#[from] PoolError),
}
