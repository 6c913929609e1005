//! A cluster's history in an object store. `docs/internals/archive.md` has the format and the rules.
//!
//! Nothing here talks to a cluster: `tenure-transfer` has the commands.
//!
//! | Module | Job |
//! |---|---|
//! | `bucket` | Objects under a URL |
//! | `format`, `pack` | What those hold |
//! | `archive` | Finding, reading, appending and deleting commits |
//! | `wholeness` | Where the chain ends if an object is missing |
//! | `ledger` | What the archiver has been told, as the next commit |
//! | `dating` | The seconds under which it files that |
//! | `coverage`, `summary`, `time` | The seconds that can be had back, and how people name one |
//! | `search`, `sorter` | The state at such a second of the keys that have changed since, or of all keys at a commit's end |
//! | `fate` | Which of those keys may be written after an accepted loss |
//! | `follower` | The batches, gaps and bases of each commit in turn |

mod archive;
mod bucket;
mod coverage;
mod dating;
mod fate;
mod follower;
mod format;
mod ledger;
mod pack;
mod search;
mod sorter;
mod summary;
#[cfg(test)]
mod tests;
mod time;
mod wholeness;
mod workers;

pub use archive::{Archive, Source};
pub use bucket::StoreFailure;
pub use coverage::Coverage;
pub use fate::Fate;
pub use follower::{Follower, Next, Saved, Step, Stored};
pub use format::{Commit, Place};
pub use ledger::{Batch, Ledger, Pin, Question, Sealed};
pub use pack::{Change, Subject, Value};
pub use search::{Found, Progress, Search, Wanted};
pub use sorter::Section;
pub use summary::Summary;
pub use time::Second;
pub use wholeness::Missing;
pub use workers::{run_jobs, run_jobs_on};
