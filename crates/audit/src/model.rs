//! What a group of keys does when requests come one at a time.

use crate::collection::{Collection, KINDS};
use crate::command::{Answer, Command, FIELDS, Request, Side};
use crate::text::{Piece, Text};

const NO_DEADLINE: u64 = u64::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Group {
    strings: [Option<Text>; 2],
    counter: Option<i64>,
    fields: [Option<Piece>; FIELDS.len()],
    /// The holder, and the deadline in Unix milliseconds.
    lock: Option<(Piece, u64)>,
    collections: [[Collection; 2]; KINDS.len()],
}

impl Group {
    /// Every state and answer that `request` can lead to, if the owner's clock shows a time in `clock_ms`.
    /// An expiry is a change of state, so a lock that was once seen to be gone stays gone.
    pub fn outcomes(&self, request: &Request, clock_ms: (u64, u64)) -> impl Iterator<Item = (Self, Answer)> {
        let earliest = clock_ms.0.saturating_sub(1);
        let new_deadlines = request.commands().iter().filter_map(|command| match command {
            Command::Lock { until_unix_ms, .. } | Command::SetDeadline(until_unix_ms) => Some(*until_unix_ms),
            _ => None,
        });
        let deadlines = self.lock.map(|lock| lock.1).into_iter().chain(new_deadlines);
        let turning_points = deadlines.filter(move |deadline| (clock_ms.0..=clock_ms.1).contains(deadline));
        [earliest].into_iter().chain(turning_points).map(|now_ms| {
            let mut group = self.clone();
            let answer = group.run(request, now_ms);
            // A deadline that has passed already deletes at once, whatever the clock shows later.
            if request.commands().iter().any(Command::names_lock) {
                group.lock.take_if(|lock| lock.1 <= now_ms);
            }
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

    fn length(&self, side: Side) -> Answer {
        Answer::Number(self.strings[side as usize].iter().flatten().map(|piece| piece.length() as i64).sum())
    }

    fn string_count(&self) -> i64 {
        self.strings.iter().flatten().count() as i64
    }

    fn replace(&mut self, side: Side, text: Option<Text>) -> Answer {
        std::mem::replace(&mut self.strings[side as usize], text).map_or(Answer::Nil, Answer::Text)
    }

    /// False if there is nothing to copy.
    fn copy(&mut self, from: Side) -> bool {
        let text = self.strings[from as usize].clone();
        text.map(|text| self.replace(from.other(), Some(text))).is_some()
    }

    fn set_if(&mut self, condition: bool, side: Side, piece: Piece) -> Answer {
        if !condition {
            return Answer::Nil;
        }
        self.strings[side as usize] = Some(vec![piece]);
        Answer::Ok
    }

    fn apply(&mut self, command: &Command, now_ms: u64) -> Answer {
        if command.names_lock() {
            self.lock.take_if(|lock| lock.1 <= now_ms);
        }
        let one_piece = |piece: Option<Piece>| piece.map_or(Answer::Nil, |piece| Answer::Text(vec![piece]));
        let flag = |is_set: bool| Answer::Number(is_set.into());
        match *command {
            Command::Get(side) => self.get(side),
            Command::Length(side) => self.length(side),
            Command::SetEmpty(side) => {
                self.replace(side, Some(Text::new()));
                Answer::Ok
            }
            Command::Exchange(side, piece) => self.replace(side, Some(vec![piece])),
            Command::Set(side, piece) => self.set_if(true, side, piece),
            Command::SetIfAbsent(side, piece) => {
                self.set_if(self.strings[side as usize].is_none(), side, piece)
            }
            Command::SetIfEqual(side, piece, ref old) => {
                self.set_if(self.strings[side as usize].as_ref() == Some(old), side, piece)
            }
            Command::Append(side, piece) => {
                self.strings[side as usize].get_or_insert_default().push(piece);
                self.length(side)
            }
            Command::Delete(side) => flag(self.strings[side as usize].take().is_some()),
            Command::DeleteIfEqual(side, ref old) => {
                flag(self.strings[side as usize].take_if(|text| text == old).is_some())
            }
            Command::Take(side) => self.replace(side, None),
            Command::Rename(side) => {
                let was_there = self.copy(side);
                self.replace(side, None);
                if was_there { Answer::Ok } else { Answer::NoSuchKey }
            }
            Command::Copy(side) => flag(self.copy(side)),
            Command::CountBoth => Answer::Number(self.string_count()),
            Command::GetBoth => Answer::List(vec![self.get(Side::Left), self.get(Side::Right)]),
            Command::SetBoth(left, right) => {
                self.strings = [Some(vec![left]), Some(vec![right])];
                Answer::Ok
            }
            Command::SetBothIfAbsent(..) if self.string_count() > 0 => flag(false),
            Command::SetBothIfAbsent(left, right) => {
                self.strings = [Some(vec![left]), Some(vec![right])];
                flag(true)
            }
            Command::DeleteBoth => {
                Answer::Number(std::mem::take(&mut self.strings).iter().flatten().count() as i64)
            }
            Command::GetCounter => self.counter.map_or(Answer::Nil, Answer::Number),
            Command::Increment(step) => {
                Answer::Number(*self.counter.insert(self.counter.unwrap_or(0) + step))
            }
            Command::GetFields => Answer::List(self.fields.map(one_piece).into()),
            Command::SetField(field, piece) => flag(self.fields[field].replace(piece).is_none()),
            Command::DeleteField(field) => flag(self.fields[field].take().is_some()),
            Command::DeleteHash => flag(std::mem::take(&mut self.fields).iter().any(Option::is_some)),
            Command::GetDeadline => Answer::Number(match self.lock {
                None => -2,
                Some((_, NO_DEADLINE)) => -1,
                Some((_, deadline)) => deadline as i64,
            }),
            Command::SetDeadline(unix_ms) => flag(self.lock.as_mut().map(|lock| lock.1 = unix_ms).is_some()),
            Command::Persist => {
                let expiring = self.lock.as_mut().filter(|lock| lock.1 != NO_DEADLINE);
                flag(expiring.map(|lock| lock.1 = NO_DEADLINE).is_some())
            }
            Command::Collection(kind, side, action) => {
                action.apply(kind, side, &mut self.collections[kind as usize])
            }
            Command::GetLock => one_piece(self.lock.map(|lock| lock.0)),
            Command::Lock { if_absent: true, .. } if self.lock.is_some() => Answer::Nil,
            Command::Lock { holder, until_unix_ms, .. } => {
                self.lock = Some((holder, until_unix_ms));
                Answer::Ok
            }
        }
    }
}
