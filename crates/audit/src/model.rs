//! What a group of keys does when requests come one at a time.

use crate::command::{Answer, Command, FIELDS, Request, Side};
use crate::text::{Piece, Text};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Group {
    strings: [Option<Text>; 2],
    counter: Option<i64>,
    fields: [Option<Piece>; FIELDS.len()],
    /// The holder, and the deadline in Unix milliseconds.
    lock: Option<(Piece, u64)>,
}

impl Group {
    /// Every state and answer that `request` can lead to, if the owner's clock shows a time in `clock_ms`.
    /// An expiry is a change of state, so a lock that was once seen to be gone stays gone.
    pub fn outcomes(&self, request: &Request, clock_ms: (u64, u64)) -> impl Iterator<Item = (Self, Answer)> {
        let earliest = clock_ms.0.saturating_sub(1);
        let new_deadlines = request.commands().iter().filter_map(|command| match command {
            Command::Lock { until_unix_ms, .. } => Some(*until_unix_ms),
            _ => None,
        });
        let deadlines = self.lock.map(|lock| lock.1).into_iter().chain(new_deadlines);
        let turning_points = deadlines.filter(move |deadline| (clock_ms.0..=clock_ms.1).contains(deadline));
        [earliest].into_iter().chain(turning_points).map(|now_ms| {
            let mut group = self.clone();
            let answer = group.run(request, now_ms);
            (group, answer)
        })
    }

    pub fn run(&mut self, request: &Request, now_ms: u64) -> Answer {
        match request {
            Request::Single(command) => self.apply(command, now_ms),
            Request::Watched(seen, _) if *seen != self.get(Side::Left) => Answer::Nil,
            _ => Answer::List(request.commands().iter().map(|command| self.apply(command, now_ms)).collect()),
        }
    }

    fn get(&self, side: Side) -> Answer {
        self.strings[side as usize].clone().map_or(Answer::Nil, Answer::Text)
    }

    fn set_if(&mut self, condition: bool, side: Side, piece: Piece) -> Answer {
        if !condition {
            return Answer::Nil;
        }
        self.strings[side as usize] = Some(vec![piece]);
        Answer::Ok
    }

    fn apply(&mut self, command: &Command, now_ms: u64) -> Answer {
        if let Command::GetLock | Command::Lock { .. } = command {
            self.lock.take_if(|lock| lock.1 <= now_ms);
        }
        let one_piece = |piece: Option<Piece>| piece.map_or(Answer::Nil, |piece| Answer::Text(vec![piece]));
        match *command {
            Command::Get(side) => self.get(side),
            Command::Set(side, piece) => self.set_if(true, side, piece),
            Command::SetIfAbsent(side, piece) => {
                self.set_if(self.strings[side as usize].is_none(), side, piece)
            }
            Command::SetIfEqual(side, piece, ref old) => {
                self.set_if(self.strings[side as usize].as_ref() == Some(old), side, piece)
            }
            Command::Append(side, piece) => {
                let text = self.strings[side as usize].get_or_insert_default();
                text.push(piece);
                Answer::Number(text.iter().map(|piece| piece.length() as i64).sum())
            }
            Command::Delete(side) => Answer::Number(self.strings[side as usize].take().is_some().into()),
            Command::GetBoth => Answer::List(vec![self.get(Side::Left), self.get(Side::Right)]),
            Command::SetBoth(left, right) => {
                self.strings = [Some(vec![left]), Some(vec![right])];
                Answer::Ok
            }
            Command::GetCounter => self.counter.map_or(Answer::Nil, Answer::Number),
            Command::Increment(step) => {
                Answer::Number(*self.counter.insert(self.counter.unwrap_or(0) + step))
            }
            Command::GetFields => Answer::List(self.fields.map(one_piece).into()),
            Command::SetField(field, piece) => {
                Answer::Number(self.fields[field].replace(piece).is_none().into())
            }
            Command::DeleteField(field) => Answer::Number(self.fields[field].take().is_some().into()),
            Command::GetLock => one_piece(self.lock.map(|lock| lock.0)),
            Command::Lock { if_absent: true, .. } if self.lock.is_some() => Answer::Nil,
            Command::Lock { holder, until_unix_ms, .. } => {
                self.lock = Some((holder, until_unix_ms));
                Answer::Ok
            }
        }
    }
}
