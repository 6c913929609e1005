//! A process's ACL file, and its log of denials.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use tenure_host::Reloaded;

use crate::{Denials, Users};

const MOST_BYTES: usize = 1 << 20;

/// Clones share both. The default has no file, and so no users.
#[derive(Clone, Default)]
pub struct Acl {
    users: Reloaded<Arc<Users>>,
    denials: Arc<Mutex<Denials>>,
}

impl Acl {
    /// Rereads the file every second. `vet` may refuse any version of it.
    pub fn from_file(
        path: &Path,
        vet: impl Fn(&Users) -> Result<(), String> + Send + 'static,
    ) -> Result<Acl, String> {
        let (what, path) = (format!("the users in {path:?}"), path.to_owned());
        let load = move || {
            let users = read(&path).and_then(|users| vet(&users).map(|()| Arc::new(users)));
            users.map_err(|error| format!("cannot use the ACL file {path:?}: {error}"))
        };
        Ok(Acl { users: Reloaded::every_second(what, load)?, denials: Arc::default() })
    }

    /// As if its file had changed. The simulator has no files.
    pub fn replace(&self, users: Users) {
        self.users.set(Arc::new(users));
    }

    pub fn has_file(&self) -> bool {
        !self.users.get().0.is_empty()
    }

    pub fn users(&self) -> Arc<Users> {
        self.users.get().clone()
    }

    pub fn denials(&self) -> MutexGuard<'_, Denials> {
        self.denials.lock().expect("no thread panics while it holds the log")
    }
}

fn read(path: &Path) -> Result<Users, String> {
    let mut bytes = Vec::new();
    let outcome = File::open(path).and_then(|file| file.take(MOST_BYTES as u64 + 1).read_to_end(&mut bytes));
    if outcome.map_err(|error| error.to_string())? > MOST_BYTES {
        return Err(format!("it is larger than the limit of {} MiB", MOST_BYTES >> 20));
    }
    Users::parse(&bytes)
}
