use std::sync::Arc;

use tenure_commands::{Access, Call, Database};
use tenure_users::Rights;

use crate::Source;
use crate::source::Name;

pub(crate) const DECLARES_WRITES: &str = "ERR Can not execute a script with write flag using *_ro command.";

/// An `EVAL` or one of its kin, with the script that it names.
#[derive(Clone)]
pub struct Eval {
    pub call: Call,
    /// An error is the reply's text. It is given where the script would have run, so that a redirect comes first.
    pub source: Result<Arc<Source>, String>,
    /// The [text](Rights::text) of its user's, unless those allow all that a script can do.
    pub rights: Option<Arc<str>>,
}

impl Eval {
    pub fn under(self, rights: Option<Arc<Rights>>) -> Eval {
        Eval { rights: rights.map(|rights| rights.text.clone()), ..self }
    }

    /// An error is the reply's text.
    pub(crate) fn source_to_run(&self) -> Result<Arc<Source>, String> {
        let source = self.source.clone()?;
        let only_reads = matches!(self.call.command().name, "eval_ro" | "evalsha_ro");
        if only_reads && source.declares_writes() { Err(DECLARES_WRITES.into()) } else { Ok(source) }
    }

    pub fn access(&self) -> Access {
        let may_write = self.source.as_ref().is_ok_and(|source| !source.is_read_only);
        if may_write && !self.call.command().name.ends_with("_ro") { Access::Update } else { Access::Read }
    }

    pub fn database(&self) -> Database {
        if self.call.key_count() == 0 { Database::MAIN } else { Database::of(self.call.key(0)).0 }
    }

    /// `None` if it has no script, but an error.
    pub fn script_name(&self) -> Option<Name> {
        Some(self.source.as_ref().ok()?.name)
    }

    /// Of the request, the script and the rights together.
    pub fn bytes(&self) -> usize {
        let source_bytes = self.source.as_ref().map_or_else(String::len, |source| source.text().len());
        self.call.request().frame().len()
            + source_bytes
            + self.rights.as_ref().map_or(0, |rights| rights.len())
    }
}
