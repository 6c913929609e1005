//! Who may log in, and what each may do.
//!
//! S47: a request is checked where it arrives, against its connection's user as the file has it then. A script carries its
//! user's rules to its owner, which checks each of its commands. Both use [`Rights::check`].
//!
//! A [`User`] has passwords and [`Rights`]. Those are one or more [`Selector`]s, of which one must allow all of a request.

mod absent;
mod acl;
mod check;
mod denials;
mod file;
mod glob;
mod rights;
mod selector;
mod user;

pub use acl::Acl;
pub use check::Check;
pub use denials::{Denial, Denials, Entry, Reason};
pub use file::Users;
pub use rights::Rights;
pub use selector::Selector;
pub use user::User;
