//! Which pool a process is meant for. Addresses can come to lead to another pool with the same secret, or to a disk from
//! before a migration, and a node has no disk on which to remember its own. So it is told.
//!
//! An operator chooses a pool's **name**, so nodes can be told it before `init`. A pool with none goes by its addresses,
//! spelt as in its directory.

use std::fmt;
use std::str::FromStr;

use futures_util::future::try_join_all;

use crate::records::{SUPERBLOCK_BYTES, Superblock};
use crate::{AdminError, Lane, Pool, PoolError};

pub(crate) const NAME_BYTES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PoolName([u8; NAME_BYTES]);

impl PoolName {
    /// Zeros stand for none.
    pub(crate) fn decode(bytes: [u8; NAME_BYTES]) -> Option<PoolName> {
        (bytes[0] != 0).then_some(PoolName(bytes))
    }

    pub(crate) fn encode(name: Option<PoolName>) -> [u8; NAME_BYTES] {
        name.map_or([0; _], |name| name.0)
    }
}

impl FromStr for PoolName {
    type Err = String;

    fn from_str(text: &str) -> Result<PoolName, String> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if !(1..=NAME_BYTES).contains(&text.len()) || !text.bytes().all(is_plain) {
            return Err(format!(
                "a pool's name is 1 to {NAME_BYTES} letters, digits, dots, dashes and underscores"
            ));
        }
        let mut name = [0; NAME_BYTES];
        name[..text.len()].copy_from_slice(text.to_ascii_lowercase().as_bytes());
        Ok(PoolName(name))
    }
}

impl fmt::Display for PoolName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.split(|&byte| byte == 0).take(1).try_for_each(|text| text.escape_ascii().fmt(formatter))
    }
}

impl fmt::Debug for PoolName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// As a superblock has it. Of a pool's, the greatest is the present one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Naming {
    pub renamings: u32,
    pub name: Option<PoolName>,
}

impl Naming {
    pub fn renamed(self, name: PoolName) -> Naming {
        if self.name == Some(name) {
            self
        } else {
            Naming { renamings: self.renamings + 1, name: Some(name) }
        }
    }
}

/// The pool that a process may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Wanted {
    /// Whichever its addresses lead to.
    #[default]
    Any,
    Named(PoolName),
    /// One with no name, whose directory has its addresses.
    Listed,
}

impl Pool {
    pub fn name(&self) -> Option<PoolName> {
        self.0.naming.get().name
    }

    /// Running nodes go on. True if any member had another name.
    ///
    /// C35: a swap on the first member decides between two renamings at once, and the loser changes nothing.
    pub async fn rename(&self, name: PoolName) -> Result<bool, AdminError> {
        let (known, members) = (self.0.naming.get(), self.members_to_revise().await?);
        let naming = known.renamed(name);
        let read = async |member| {
            let record = self.read(member, Lane::Request, 0, SUPERBLOCK_BYTES).await?;
            let old = Superblock::decode(&record).map_err(|refusal| self.refused(member, refusal))?;
            match old.naming.name.filter(|&other| old.naming > known && other != name) {
                None => Ok((record, old)),
                Some(other) => Err(AdminError::Invalid(format!(
                    "another command has renamed the pool {other}; nothing was changed"
                ))),
            }
        };
        try_join_all(members.iter().map(|&member| read(member))).await?;
        while let Some(&first) = members.first()
            && let (record, old) = read(first).await?
            && old.naming < naming
        {
            self.swap(
                first,
                Lane::Request,
                0,
                SUPERBLOCK_BYTES,
                &record,
                Superblock { naming, ..old }.encode(),
            )
            .await?;
        }
        self.0.naming.update(|known| known.max(naming));
        Ok(self.revise_superblocks(&members).await? || naming != known)
    }

    /// For a pool that has just been opened by `addresses`.
    pub fn insist_on(&self, wanted: Wanted, addresses: &[String]) -> Result<(), PoolError> {
        let reason = match (wanted, self.name()) {
            (Wanted::Any, _) => return Ok(()),
            (Wanted::Named(wanted), Some(name)) if wanted == name => return Ok(()),
            (Wanted::Named(wanted), Some(name)) => {
                format!("--pool leads to the pool {name}, and --pool-name is {wanted}")
            }
            (Wanted::Named(wanted), None) => format!(
                "--pool leads to a pool with no name, and --pool-name is {wanted}. If it is the right one, name it with \
                 `tenure migrate --rename {wanted}`"
            ),
            (Wanted::Listed, Some(name)) => {
                format!("--pool leads to the pool {name}. If that is the right one, give --pool-name {name}")
            }
            (Wanted::Listed, None) => return self.insist_on_listing(addresses),
        };
        Err(PoolError::Misconfigured(reason.into()))
    }

    /// A disk from when the pool had one member and one copy knows of no other. A node that is given a second address
    /// asks there before it believes that disk.
    fn insist_on_listing(&self, addresses: &[String]) -> Result<(), PoolError> {
        let (layout, members) = (self.layout(), self.first_members(usize::MAX));
        let listed = Vec::from_iter(members.iter().map(|member| member.entry.borrow().address.clone()));
        let is_given = |own: &&String| addresses.iter().any(|given| given.eq_ignore_ascii_case(own));
        let (least, words) = if layout.founders < layout.copies { (2, "two") } else { (1, "one") };
        if listed.iter().filter(is_given).count() >= least {
            return Ok(());
        }
        let reason = format!(
            "--pool leads to a pool with no name, whose memory nodes are {}. If it is the right one, give at least {words} \
             of those in --pool, or name it with `tenure migrate --rename NAME` and give --pool-name",
            listed.join(",")
        );
        Err(PoolError::Misconfigured(reason.into()))
    }
}
