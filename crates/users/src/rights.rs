//! All that one user may do.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use tenure_commands::{Call, Database, find_command};

use crate::{Denial, Selector, User};

const MOST_RECENT: usize = 16;

thread_local! {
    static RECENT: RefCell<VecDeque<Arc<Rights>>> = RefCell::default();
}

pub struct Rights {
    pub user: String,
    /// The user's name, and rules that would make these rights again.
    pub text: Arc<str>,
    /// If so, no keyed command needs a check, and nor does any of a script's.
    pub reach_all_data: bool,
    /// The first is made by the rules outside parentheses.
    pub selectors: Vec<Selector>,
}

impl Rights {
    pub(crate) fn new(user: &str, selectors: Vec<Selector>) -> Rights {
        let further =
            String::from_iter(selectors[1..].iter().map(|selector| format!(" ({})", selector.text())));
        Rights {
            user: user.into(),
            text: format!("{user} {}{further}", selectors[0].text()).into(),
            reach_all_data: selectors.iter().any(Selector::reaches_all_data),
            selectors,
        }
    }

    /// Quick for a text that this thread has lately seen.
    pub fn from_text(text: &str) -> Option<Arc<Rights>> {
        RECENT.with_borrow_mut(|recent| {
            let known =
                recent.iter().position(|rights| *rights.text == *text).and_then(|at| recent.remove(at));
            let rights = known.or_else(|| Some(User::parse(text).ok()?.rights))?;
            recent.push_front(rights.clone());
            recent.truncate(MOST_RECENT);
            Some(rights)
        })
    }

    /// For a call that is [in](Call::in_database) its connection's `database`. The denial is that of the selector that
    /// came nearest to allowing it.
    pub fn check(&self, call: &Call, database: Database) -> Result<(), Denial> {
        if self.reach_all_data && call.command().is_keyed() {
            return Ok(());
        }
        let mut nearest: Option<Denial> = None;
        for selector in &self.selectors {
            let Err(denial) = selector.check(call, database) else { return Ok(()) };
            nearest = nearest.filter(|known| known.reason >= denial.reason).or(Some(denial));
        }
        Err(nearest.expect("there is a selector"))
    }

    pub fn suffice_for_gateway(&self) -> bool {
        let peer = find_command(b"tenure.peer").expect("it is in the table");
        self.selectors.iter().any(|selector| selector.reaches_all_data() && selector.has_command(peer))
    }

    /// Whether listings and events may name the key.
    pub fn show_key(&self, database: Database, name: &[u8]) -> bool {
        self.selectors.iter().any(|selector| selector.shows_key(database, name))
    }

    pub fn have_channel(&self, name: &[u8], is_pattern: bool) -> bool {
        self.selectors.iter().any(|selector| selector.has_channel(name, is_pattern))
    }
}
