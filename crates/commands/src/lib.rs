//! What every command is, and what each keyed command does.
//!
//! [`Call::new`] finds a request's command in the one table. A keyed call names its keys, its slot and its
//! [`Access`], and executes against a [`Keyspace`] that holds those keys. Any other call is a
//! [`ServerCommand`], which the compute node answers.
//!
//! Execution is pure: it touches only the keyspace and the reply, so it may be run again. What it chooses at random
//! comes from the keyspace too. Every command makes
//! all its checks before its first change, so one that fails changes nothing.
//!
//! A [`Sequence`] runs many calls, or one that may be long, and stops between steps when its keyspace says so.

mod call;
mod categories;
mod collection;
mod command;
mod contents;
mod database;
mod describe;
mod double;
mod events;
mod exported;
mod failure;
mod float;
mod glob;
mod imported;
mod key_positions;
mod key_uses;
mod keyed;
mod keyspace;
mod kinds;
mod lengthy;
mod lookup;
mod message;
mod scope;
mod sequence;
mod stateless;
mod stored;
mod table;
mod waiting;

pub use call::{Call, Rejection, quote};
pub use categories::Categories;
pub use command::{Access, Command, ServerCommand};
pub use contents::Contents;
pub use database::{Database, StandbyKey, plain_name};
pub use describe::describe_commands;
pub use double::double_text;
pub use events::{Events, key_of_events};
pub use exported::rebuild;
pub use failure::names_a_limit;
pub use glob::{Pattern, PatternTooLong};
pub use imported::{Unparsed, encode_hash, encode_whole, whole_read};
pub use key_uses::KeyUse;
pub use keyed::apply::{Action, Edit, Patch};
pub use keyed::hash::Field;
pub use keyed::hash::mapped::{has_expired_fields, tidy};
pub use keyed::stream::StreamContents;
pub use keyspace::{Entry, Keyspace};
pub use kinds::{
    HASH, LIST, SET, SORTED_SET, STREAM, STRING, is_collection, kind_name, may_have_field_deadlines,
    type_named, type_of,
};
pub use lookup::{commands, find_by_full_name, find_command, subcommands};
pub use message::{Message, Messenger};
use scope::Scope;
pub use sequence::{Sequence, Stopped};
pub use stateless::{OTHER_DATABASE, answer_stateless, answer_time, answer_wait};
pub use tenure_collections::{Pages, Update};
pub use waiting::{WOULD_WAIT, Wait, Want};
