//! Copying libraries of functions to one server or cluster, with the commands that Tenure and Valkey share.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use tenure_resp::Value;

use crate::connection::printable;

pub(crate) const LIST: [&[u8]; 3] = [b"FUNCTION", b"LIST", b"WITHCODE"];

/// The text of each, by its name.
pub(crate) type Libraries = BTreeMap<Bytes, Bytes>;
/// Why each was not loaded, by its name.
pub(crate) type Refused = BTreeMap<Bytes, String>;

/// The reply to [`LIST`].
pub(crate) fn parse(reply: &Value) -> Result<Libraries> {
    if let Value::Error(text) = reply {
        bail!("FUNCTION LIST was answered with: {}", printable(text));
    }
    let library = |fields: &Value| {
        let pairs = fields.as_array()?.as_chunks().0;
        let field = |name| pairs.iter().find(|[own, _]| own.as_text() == Some(name))?[1].as_bytes().cloned();
        field("library_name").zip(field("library_code"))
    };
    reply
        .as_array()
        .and_then(|all| all.iter().map(library).collect())
        .context("the reply to FUNCTION LIST is malformed")
}

/// A destination's libraries, as a way to run a command there. A command may be run twice.
pub(crate) struct Shelf<'a>(pub &'a mut dyn FnMut(&[&[u8]]) -> Result<Value>);

impl Shelf<'_> {
    pub fn list(&mut self) -> Result<Libraries> {
        parse(&self.0(&LIST)?).context("cannot copy functions to the destination")
    }

    pub fn delete(&mut self, name: &[u8]) -> Result<()> {
        match self.0(&[b"FUNCTION", b"DELETE", name])? {
            Value::Error(text) if self.list()?.contains_key(name) => {
                bail!("cannot delete the library \"{}\": {}", name.escape_ascii(), printable(&text))
            }
            _ => Ok(()),
        }
    }

    /// Loads those whose names are free.
    pub fn add(&mut self, wanted: &Libraries) -> Result<Refused> {
        self.load(wanted, &[])
    }

    /// Loads each in the place of any of the same name. One that is refused leaves that as it was.
    pub fn replace(&mut self, wanted: &Libraries) -> Result<Refused> {
        let refused = self.load(wanted, &[b"REPLACE"])?;
        // Libraries that trade functions each need another to go first.
        let mut old = self.list()?;
        old.retain(|name, _| refused.get(name).is_some_and(|reason| reason.ends_with("already exists")));
        if old.len() < 2 {
            return Ok(refused);
        }
        old.keys().try_for_each(|name| self.delete(name))?;
        let new = old.keys().map(|name| (name.clone(), wanted[name].clone())).collect();
        if !self.add(&new)?.is_empty() {
            old.keys().try_for_each(|name| self.delete(name))?;
            if let Some((name, reason)) = self.add(&old)?.pop_first() {
                bail!("cannot put back the library \"{}\": {reason}", name.escape_ascii());
            }
        }
        self.load(wanted, &[b"REPLACE"])
    }

    /// Goes on while that helps, since a function that moves must first have left its old library.
    fn load(&mut self, wanted: &Libraries, options: &[&[u8]]) -> Result<Refused> {
        let mut refused = Refused::new();
        let mut missing_before = usize::MAX;
        loop {
            let present = self.list()?;
            let missing =
                Vec::from_iter(wanted.iter().filter(|&(name, text)| present.get(name) != Some(text)));
            if missing.is_empty() || missing.len() >= missing_before {
                let mut reason =
                    |name| refused.remove(name).unwrap_or("another client has changed it".into());
                return Ok(missing.into_iter().map(|(name, _)| (name.clone(), reason(name))).collect());
            }
            missing_before = missing.len();
            for (name, text) in missing {
                if let Value::Error(reason) =
                    self.0(&[&[&b"FUNCTION"[..], b"LOAD"], options, &[text]].concat())?
                {
                    refused.insert(name.clone(), printable(&reason));
                }
            }
        }
    }
}
