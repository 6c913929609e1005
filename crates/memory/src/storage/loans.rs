//! Ranges of the image that replies are sent from, so that a long read is not copied on its way to the socket.
//!
//! S1: a loan shows the bytes of the moment when it was made. A mutation that overlaps it first has it copied.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;

use tenure_host::hooks;

/// Every mutation looks at them all.
const MOST_LOANS: usize = 64;

pub struct Loan {
    range: Range<usize>,
    recalled: OnceCell<Box<[u8]>>,
}

impl Loan {
    pub(super) fn bytes<'a>(&'a self, array: &'a [u8]) -> &'a [u8] {
        self.recalled.get().map_or(&array[self.range.clone()], |copy| copy)
    }
}

#[derive(Default)]
pub struct Loans(Vec<Rc<Loan>>);

impl Loans {
    /// `None` if too many are out.
    pub fn lend(&mut self, range: Range<usize>) -> Option<Rc<Loan>> {
        self.0.retain(is_out);
        (self.0.len() < MOST_LOANS)
            .then(|| self.0.push_mut(Rc::new(Loan { range, recalled: OnceCell::new() })).clone())
    }

    /// Must come before any change to `changing`.
    pub fn recall(&mut self, changing: &Range<usize>, array: &[u8]) {
        self.0.retain(|loan| {
            let overlaps = loan.range.start < changing.end && changing.start < loan.range.end;
            if overlaps && is_out(loan) {
                hooks::probe("memory: a mutation met a reply that was not yet sent");
                loan.recalled.get_or_init(|| array[loan.range.clone()].into());
            }
            !overlaps && is_out(loan)
        });
    }
}

fn is_out(loan: &Rc<Loan>) -> bool {
    Rc::strong_count(loan) > 1
}
