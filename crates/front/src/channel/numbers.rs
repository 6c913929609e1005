//! S21: a channel numbers the writes that are first sent on it, and tells its owner which will never be sent again.
//!
//! Each channel is a sender of its own, so that a silent owner makes no other keep its receipts.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

pub struct Numbers {
    pub sender: u64,
    answered_below: Cell<u64>,
    /// Of the numbers from that one on.
    are_answered: RefCell<VecDeque<bool>>,
}

/// Its receipt is needed until it is dropped.
pub struct Number(Rc<Numbers>, pub u64);

impl Numbers {
    pub fn new(sender: u64) -> Rc<Numbers> {
        Rc::new(Numbers { sender, answered_below: Cell::new(0), are_answered: RefCell::default() })
    }

    pub fn answered_below(&self) -> u64 {
        self.answered_below.get()
    }

    pub fn next(self: &Rc<Self>) -> Number {
        let mut are_answered = self.are_answered.borrow_mut();
        are_answered.push_back(false);
        Number(self.clone(), self.answered_below.get() + are_answered.len() as u64 - 1)
    }
}

impl Drop for Number {
    fn drop(&mut self) {
        let Numbers { answered_below, are_answered, .. } = &*self.0;
        let mut are_answered = are_answered.borrow_mut();
        are_answered[(self.1 - answered_below.get()) as usize] = true;
        while are_answered.pop_front_if(|is_answered| *is_answered).is_some() {
            answered_below.update(|below| below + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_is_acknowledged_before_all_lower_ones() {
        let numbers = Numbers::new(1);
        let [first, second, third] = [(); 3].map(|()| numbers.next());
        let acknowledged = [second, first, third].map(|number| {
            drop(number);
            numbers.answered_below()
        });
        assert_eq!((acknowledged, numbers.next().1), ([0, 2, 3], 3));
    }
}
