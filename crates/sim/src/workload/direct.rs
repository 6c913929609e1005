//! The history of workers that use the partition crate directly, with no client in between.

use std::rc::Rc;
use std::time::Duration;

use super::history::{Content, Operation, Step};
use super::{Workload, value};

/// `None` deletes.
type NewValue = Option<Vec<u8>>;

/// Some writes to one group, in one batch. Unless it is told otherwise, they may take effect at any later time.
pub struct Pending {
    workload: Rc<Workload>,
    group: usize,
    operation: Option<Operation>,
}

impl Pending {
    pub fn saved(mut self) {
        self.operation.iter_mut().for_each(|operation| operation.returned = Some(self.workload.world.now()));
    }

    pub fn refused(mut self) {
        self.workload.world.note(format_args!("refused: {:?}", self.operation.take().map(|own| own.text)));
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        if let Some(operation) = self.operation.take() {
            self.workload.world.note(format_args!("{operation}"));
            self.workload.record(self.group, operation);
        }
    }
}

impl Workload {
    /// Also returns each cell's new value.
    pub fn begin_writes(self: &Rc<Self>, group: usize) -> (Pending, Vec<(usize, NewValue)>) {
        let (dice, cells) = (&self.world.dice, self.groups[group].cells);
        let (mut steps, mut values) = (Vec::new(), Vec::new());
        for cell in dice.below(cells)..cells {
            let put = (!dice.one_in(10)).then(|| self.fresh_value(&self.groups[group]));
            steps.push((cell, put.as_ref().map_or(Step::Delete, |(token, _)| Step::Put(*token, None))));
            values.push((cell, put.and_then(|(_, value)| value)));
        }
        let operation = Some(self.direct_operation(group, steps, self.world.now()));
        (Pending { workload: self.clone(), group, operation }, values)
    }

    pub fn note_read(&self, group: usize, cell: usize, called: Duration, found: Option<&[u8]>) {
        let token = found.and_then(value::decode);
        if token.is_some() != found.is_some() {
            return self.world.fail(format_args!("a value of {} was garbled", self.groups[group].tag));
        }
        let steps = vec![(cell, Step::Saw(token.map(|token| Content(token, 1))))];
        let operation = Operation {
            revealed: Vec::from_iter(token.map(|token| (token, 1))),
            returned: Some(self.world.now()),
            ..self.direct_operation(group, steps, called)
        };
        self.world.note(format_args!("{operation}"));
        self.record(group, operation);
    }

    fn direct_operation(&self, group: usize, steps: Vec<(usize, Step)>, called: Duration) -> Operation {
        let text = format!("{} {steps:?}", self.groups[group].tag);
        Operation {
            text,
            steps,
            revealed: Vec::new(),
            connection: self.fresh_token(),
            called,
            returned: None,
            ended: None,
        }
    }
}
