//! S91: a check takes time for each name and each rule, so one that may be long goes in steps.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tenure_commands::{Call, Database, ServerCommand};

use crate::glob::{Glob, RULE_EFFORT};
use crate::{Denial, Rights};

/// In bytes that an automaton reads. It takes about a millisecond.
const STEP_EFFORT: usize = 256 << 10;

/// What a check has spent in this step.
#[derive(Default)]
pub(crate) struct Effort(Cell<usize>);

impl Effort {
    pub async fn any_matches<'a>(&self, globs: impl Iterator<Item = &'a Glob>, name: &[u8]) -> bool {
        for glob in globs {
            self.spend(glob.effort(name)).await;
            if glob.matches(name) {
                return true;
            }
        }
        false
    }

    /// It wakes nobody, since its caller decides when the next step is.
    pub async fn spend(&self, effort: usize) {
        poll_fn(|_| match self.0.take() {
            spent if spent > STEP_EFFORT => Poll::Pending,
            spent => {
                self.0.set(spent + effort);
                Poll::Ready(())
            }
        })
        .await;
    }
}

/// One of any length.
pub struct Check(Pin<Box<dyn Future<Output = Result<(), Denial>>>>);

impl Check {
    /// It ends with the first call's denial, as [`Rights::check`] would give it.
    pub fn new(rights: Arc<Rights>, calls: Vec<Call>, database: Database) -> Check {
        Check(Box::pin(async move {
            let effort = Effort::default();
            for call in &calls {
                rights.check_with(call, database, &effort).await?;
            }
            Ok(())
        }))
    }

    pub fn step(&mut self) -> Poll<Result<(), Denial>> {
        self.0.as_mut().poll(&mut Context::from_waker(Waker::noop()))
    }
}

impl Rights {
    /// Whether checking all of these takes a step at most.
    pub fn are_quick_for(&self, calls: &[Call]) -> bool {
        let effort = |call: &Call| {
            let request = call.request();
            let (names, bytes) = match call.server_command() {
                Some(ServerCommand::Subscribe) => (request.argument_count(), request.frame().len()),
                Some(ServerCommand::Publish) => (1, request.argument(1).len()),
                _ => call.key_uses().fold((0, 0), |(names, bytes), (key, _)| (names + 1, bytes + key.len())),
            };
            names * self.globs * RULE_EFFORT + bytes * self.automata
        };
        calls.iter().filter(|call| self.restrict(call)).map(effort).sum::<usize>() <= STEP_EFFORT
    }

    /// For a call that is [in](Call::in_database) its connection's `database`, and for which they
    /// [are quick](Self::are_quick_for).
    pub fn check(&self, call: &Call, database: Database) -> Result<(), Denial> {
        debug_assert!(self.are_quick_for(std::slice::from_ref(call)), "S91");
        let effort = Effort::default();
        let mut check = pin!(self.check_with(call, database, &effort));
        loop {
            if let Poll::Ready(verdict) = check.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                return verdict;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tenure_resp::Request;

    use super::*;

    #[test]
    fn a_long_check_goes_in_steps_and_misses_no_name() {
        let rules = String::from_iter((0..100).map(|it| format!(" ~*:{it}:* &*:{it}:*")));
        let rights = Rights::from_text(&format!("u +@all{rules}")).unwrap();
        for command in ["MGET", "WATCH", "SUBSCRIBE"] {
            for (last, is_allowed) in [("a:0:b", true), ("other", false)] {
                let words = [&[command][..], &["session:99:0123456789"; 2000], &[last]].concat();
                let calls = vec![Call::new(Request::from_arguments(&words)).unwrap()];
                assert!(!rights.are_quick_for(&calls));
                let (mut check, mut steps) = (Check::new(rights.clone(), calls, Database::MAIN), 0);
                let verdict = loop {
                    let Poll::Ready(verdict) = check.step() else {
                        steps += 1;
                        continue;
                    };
                    break verdict;
                };
                assert!(
                    steps >= 2000 * 100 * 21 / STEP_EFFORT && verdict.is_ok() == is_allowed,
                    "{command} {last}"
                );
            }
        }
    }
}
