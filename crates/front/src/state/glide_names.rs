//! The other names that programs have given to GLIDE's cluster client.
//!
//! In RESP2 its connections for keys greet as many libraries' do. But those for its maps are unmistakable, and give the same
//! name and version.

use std::cell::RefCell;
use std::collections::VecDeque;

use crate::client::Session;

/// Beyond this, the one that was seen longest ago is forgotten.
const MOST_NAMES: usize = 256;

#[derive(Default)]
pub struct GlideNames(RefCell<VecDeque<(String, String)>>);

impl GlideNames {
    pub fn learn_from(&self, session: &Session) {
        if session.is_glides_manager() && session.has_unknown_name() {
            let name = (session.library.clone(), session.library_version.clone());
            let mut names = self.0.borrow_mut();
            names.retain(|known| *known != name);
            names.push_front(name);
            names.truncate(MOST_NAMES);
        }
    }

    pub fn has_that_of(&self, session: &Session) -> bool {
        let is_same = |(name, version): &(String, String)| {
            *name == session.library && *version == session.library_version
        };
        session.has_unknown_name() && self.0.borrow_mut().iter().any(is_same)
    }
}
