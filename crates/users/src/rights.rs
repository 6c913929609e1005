//! All that one user may do.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use tenure_commands::{Call, Command, Database, commands};

use crate::check::Effort;
use crate::{Denial, Selector, User};

const MOST_RECENT: usize = 16;
/// What a gateway's user needs, besides the commands that a script could run.
const FOR_GATEWAYS: [&str; 5] =
    ["tenure.peer", "function|load", "function|delete", "function|flush", "config|set"];
/// Those of the latter that came after release 0.4.0. They reach no data that the others do not.
const NEWER_THAN_GATEWAYS: [&str; 2] = ["tenure.apply", "tenure.merge"];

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
    /// How many rules they have for keys and channels, and how many of those are slow.
    pub(crate) globs: usize,
    pub(crate) automata: usize,
}

/// It never grows, or an upgrade would lock out the gateways of a file that names each command.
fn needed_by_gateways() -> impl Iterator<Item = &'static Command> {
    let is_scripts = |it: &Command| it.runs_in_scripts() && !NEWER_THAN_GATEWAYS.contains(&it.name);
    commands().filter(move |command| is_scripts(command) || FOR_GATEWAYS.contains(&command.name))
}

impl Rights {
    pub(crate) fn new(user: &str, selectors: Vec<Selector>) -> Rights {
        let further =
            String::from_iter(selectors[1..].iter().map(|selector| format!(" ({})", selector.text())));
        Rights {
            user: user.into(),
            text: format!("{user} {}{further}", selectors[0].text()).into(),
            reach_all_data: selectors.iter().any(Selector::reaches_all_data),
            globs: selectors.iter().flat_map(Selector::globs).count(),
            automata: selectors.iter().flat_map(Selector::globs).filter(|glob| glob.has_automaton()).count(),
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

    pub(crate) fn restrict(&self, call: &Call) -> bool {
        !(self.reach_all_data && call.command().is_keyed())
    }

    /// The denial is that of the selector that came nearest to allowing it.
    pub(crate) async fn check_with(
        &self,
        call: &Call,
        database: Database,
        effort: &Effort,
    ) -> Result<(), Denial> {
        if !self.restrict(call) {
            return Ok(());
        }
        let mut nearest: Option<Denial> = None;
        for selector in &self.selectors {
            let Err(denial) = selector.check(call, database, effort).await else { return Ok(()) };
            nearest = nearest.filter(|known| known.reason >= denial.reason).or(Some(denial));
        }
        Err(nearest.expect("there is a selector"))
    }

    /// A gateway's orders are not checked, and can write any key and the catalog.
    pub fn suffice_for_gateway(&self) -> bool {
        self.selectors.iter().any(|selector| selector.reaches_all_data_by(needed_by_gateways()))
    }

    /// Whether listings and events may name the key.
    pub fn show_key(&self, database: Database, name: &[u8]) -> bool {
        self.selectors.iter().any(|selector| selector.shows_key(database, name))
    }

    pub fn have_channel(&self, name: &[u8], is_pattern: bool) -> bool {
        self.selectors.iter().any(|selector| selector.has_channel(name, is_pattern))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_that_may_not_change_the_catalog_may_not_be_a_gateway() {
        let suffices =
            |rule| Rights::from_text(&format!("u ~* &* +@all {rule}")).unwrap().suffice_for_gateway();
        assert!(suffices("-flushall"));
        for rule in ["-function|load", "-function|delete", "-function|flush", "-config|set", "-tenure.peer"] {
            assert!(!suffices(rule), "{rule}");
        }
    }

    #[test]
    fn a_gateway_needs_no_more_than_it_did_in_release_0_4_0() {
        let own = [
            "peer", "dump", "load", "loadnx", "loadpart", "adopt", "adoptnx", "unload", "version", "publish",
        ];
        let own = String::from_iter(own.map(|name| format!(" +tenure.{name}")));
        let rights = Rights::from_text(&format!("u ~* &* +@all -@admin +config|set{own}")).unwrap();
        assert!(rights.suffice_for_gateway() && !rights.reach_all_data);
        assert_eq!(needed_by_gateways().count(), 215, "list a new command in NEWER_THAN_GATEWAYS");
    }

    #[test]
    fn a_file_may_grant_a_command_of_a_later_release_but_not_forbid_an_unknown_one() {
        assert!(Rights::from_text("u +tenure.later").is_some());
        assert!(Rights::from_text("u -tenure.laod").is_none() && Rights::from_text("u +later").is_none());
    }
}
