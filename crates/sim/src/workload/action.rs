//! Commands, and what their replies mean for the history.

use std::fmt::Write;

use tenure_resp::Value;

use super::Workload;
use super::history::{CELLS, Content, Step, Token};
use super::value::{self, PART_BYTES, TOKEN_BYTES};

/// Keeps lists within the limit on values.
const LONGEST_LIST: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Strings,
    /// The cells are one hash's fields.
    Fields,
    Counters,
    /// Strings that only grow.
    Lists,
}

#[derive(Clone, Debug)]
pub struct Group {
    pub tag: String,
    pub family: Family,
    pub cells: usize,
    pub longest_value: usize,
}

#[derive(Clone, Debug)]
enum Meaning {
    Get(usize),
    GetAll,
    Exists(usize),
    Put(Vec<(usize, Step)>),
    PutIfAbsent(usize, Token),
    /// Returns the old value, then takes this step.
    Exchange(usize, Step),
    Delete(usize),
    Increment(usize),
    Append(usize, Token),
}

#[derive(Clone, Debug)]
struct Command {
    words: Vec<Vec<u8>>,
    meaning: Meaning,
}

/// One command, or several in a transaction.
#[derive(Clone, Debug)]
pub struct Action {
    pub group: usize,
    commands: Vec<Command>,
    transaction: bool,
    /// What a watched cell held, and so must still hold if the transaction commits.
    guard: Vec<(usize, Step)>,
}

#[derive(Default)]
pub struct Effects {
    pub steps: Vec<(usize, Step)>,
    pub revealed: Vec<(Token, u64)>,
}

impl Group {
    pub fn key(&self, cell: usize) -> Vec<u8> {
        match self.family {
            Family::Fields => self.tag.clone(),
            _ => format!("{{{}}}{cell}", self.tag),
        }
        .into_bytes()
    }

    /// A command on these cells: the string command, or its counterpart for a hash.
    fn words(
        &self,
        names: [&str; 2],
        cells: impl IntoIterator<Item = (usize, Option<Vec<u8>>)>,
    ) -> Vec<Vec<u8>> {
        let fields = self.family == Family::Fields;
        let mut words = vec![names[usize::from(fields)].into()];
        words.extend(fields.then(|| self.key(0)));
        for (cell, value) in cells {
            words.push(if fields { format!("f{cell}").into_bytes() } else { self.key(cell) });
            words.extend(value);
        }
        words
    }

    fn on_cell(&self, names: [&str; 2], cell: usize, value: Option<Vec<u8>>, meaning: Meaning) -> Command {
        Command { words: self.words(names, [(cell, value)]), meaning }
    }
}

impl Command {
    fn with(mut self, options: &[&str]) -> Command {
        self.words.extend(options.iter().map(|option| option.as_bytes().to_vec()));
        self
    }
}

impl Workload {
    fn action(&self, group: usize, command: Command) -> Action {
        Action { group, commands: vec![command], transaction: false, guard: Vec::new() }
    }

    pub fn read_all(&self, group: usize) -> Action {
        let cells = (0..self.groups[group].cells).map(|cell| (cell, None));
        self.action(
            group,
            Command { words: self.groups[group].words(["MGET", "HMGET"], cells), meaning: Meaning::GetAll },
        )
    }

    pub fn read(&self, group: usize, cell: usize) -> Action {
        self.action(group, self.groups[group].on_cell(["GET", "HGET"], cell, None, Meaning::Get(cell)))
    }

    pub fn delete(&self, group: usize, cell: usize) -> Action {
        self.action(group, self.groups[group].on_cell(["DEL", "HDEL"], cell, None, Meaning::Delete(cell)))
    }

    /// The family's plainest write.
    pub fn write(&self, index: usize, cell: usize) -> Action {
        let group = &self.groups[index];
        let command = match group.family {
            Family::Counters => group.on_cell(["INCR"; 2], cell, None, Meaning::Increment(cell)),
            Family::Lists => {
                let token = self.fresh_token();
                group.on_cell(
                    ["APPEND"; 2],
                    cell,
                    Some(value::encode(token, PART_BYTES)),
                    Meaning::Append(cell, token),
                )
            }
            Family::Strings | Family::Fields => {
                let (token, value) = self.fresh_value(group);
                group.on_cell(
                    ["SET", "HSET"],
                    cell,
                    value,
                    Meaning::Put(vec![(cell, Step::Put(token, None))]),
                )
            }
        };
        self.action(index, command)
    }

    /// A write in a transaction that commits only if the watched cells still hold what `seen` found.
    pub fn guarded_write(&self, group: usize, seen: Effects) -> Action {
        let write = self.write(group, self.world.dice.below(self.groups[group].cells));
        Action { transaction: true, guard: seen.steps, ..write }
    }

    pub fn random_action(&self, index: usize, reads_percent: usize) -> Action {
        let (dice, group) = (&self.world.dice, &self.groups[index]);
        let cell = dice.below(group.cells);
        let replaceable = matches!(group.family, Family::Strings | Family::Fields);
        let is_grown = group.family == Family::Lists && self.histories.borrow()[index].len() > LONGEST_LIST;
        if is_grown || dice.below(100) < reads_percent {
            return match dice.below(10) {
                0 | 1 => self.read_all(index),
                2 if replaceable => self
                    .action(index, group.on_cell(["EXISTS", "HEXISTS"], cell, None, Meaning::Exists(cell))),
                _ => self.read(index, cell),
            };
        }
        let (token, value) = self.fresh_value(group);
        let command = match (dice.below(16), group.family) {
            (0, _) => {
                let parts = (0..dice.between(1..=3)).map(|_| self.random_action(index, 30));
                let commands = parts.flat_map(|part| part.commands).collect();
                return Action { group: index, commands, transaction: true, guard: Vec::new() };
            }
            (_, Family::Counters | Family::Lists) => return self.write(index, cell),
            (1 | 2, _) => return self.delete(index, cell),
            (3, _) => {
                let values: Vec<_> = (0..group.cells).map(|_| self.fresh_value(group)).collect();
                let puts = values.iter().map(|(token, _)| Step::Put(*token, None)).enumerate().collect();
                let words =
                    group.words(["MSET", "HSET"], values.into_iter().map(|(_, value)| value).enumerate());
                Command { words, meaning: Meaning::Put(puts) }
            }
            (4, _) => group.on_cell(["SETNX", "HSETNX"], cell, value, Meaning::PutIfAbsent(cell, token)),
            (5, Family::Strings) => group
                .on_cell(["SET"; 2], cell, value, Meaning::Exchange(cell, Step::Put(token, None)))
                .with(&["GET"]),
            (6, Family::Strings) => {
                group.on_cell(["GETDEL"; 2], cell, None, Meaning::Exchange(cell, Step::Delete))
            }
            (7..=9, Family::Strings) => {
                let deadline = self.world.wall_ms() + dice.magnitude(4..=3000);
                let meaning = Meaning::Put(vec![(cell, Step::Put(token, Some(deadline)))]);
                group.on_cell(["SET"; 2], cell, value, meaning).with(&["PXAT", &deadline.to_string()])
            }
            (7..=9, Family::Fields) => {
                let deadline = self.world.wall_ms() + dice.magnitude(4..=3000);
                let mut command = group.on_cell(
                    ["HSETEX"; 2],
                    cell,
                    value,
                    Meaning::Put(vec![(cell, Step::Put(token, Some(deadline)))]),
                );
                command.words.splice(2..2, ["PXAT", &deadline.to_string(), "FIELDS", "1"].map(Vec::from));
                command
            }
            _ => return self.write(index, cell),
        };
        self.action(index, command)
    }

    pub(super) fn fresh_value(&self, group: &Group) -> (Token, Option<Vec<u8>>) {
        let (token, longest) = (self.fresh_token(), group.longest_value as u64);
        let least = if group.family == Family::Fields { PART_BYTES } else { 0 };
        let length = self.world.dice.between(longest / 8..=longest) as usize;
        (token, Some(value::encode(token, length.max(least))))
    }
}

impl Action {
    pub fn requests(&self) -> Vec<Vec<Vec<u8>>> {
        let bracket = |name: &str| self.transaction.then(|| vec![name.into()]);
        let commands = self.commands.iter().map(|command| command.words.clone());
        bracket("MULTI").into_iter().chain(commands).chain(bracket("EXEC")).collect()
    }

    /// What happened, given the reply to the last request, or what may have without one. `Ok(None)`: nothing.
    pub fn effects(&self, group: &Group, reply: Option<&Value>) -> Result<Option<Effects>, String> {
        let replies: Vec<Option<&Value>> = match reply {
            None => vec![None; self.commands.len()],
            Some(Value::Error(_)) => return Ok(None),
            Some(Value::Null) if !self.guard.is_empty() => return Ok(None),
            Some(Value::Array(replies)) if self.transaction => replies.iter().map(Some).collect(),
            Some(reply) => vec![Some(reply)],
        };
        let mut effects = Effects::default();
        effects.steps.extend(reply.iter().flat_map(|_| &self.guard));
        let understood = replies.len() == self.commands.len()
            && self.commands.iter().zip(replies).all(|(command, reply)| match reply {
                Some(reply) => effects.add(group, &command.meaning, reply).is_some(),
                None => {
                    effects.add_writes(&command.meaning);
                    true
                }
            });
        if !understood {
            return Err(format!("an impossible reply: {}", self.describe(reply)));
        }
        Ok(Some(effects).filter(|effects| !effects.steps.is_empty()))
    }

    pub fn describe(&self, reply: Option<&Value>) -> String {
        let mut text = String::from(if self.guard.is_empty() { "" } else { "(watched) " });
        for words in self.requests() {
            words.iter().for_each(|word| abbreviate(word, &mut text));
        }
        text.push_str("-> ");
        match reply {
            Some(reply) => describe(reply, &mut text),
            None => text.push('?'),
        }
        text
    }
}

fn describe(reply: &Value, text: &mut String) {
    match reply {
        Value::Null => text.push_str("nil "),
        Value::Integer(number) => write!(text, "{number} ").expect("a string grows"),
        Value::Error(message) => text.push_str(&String::from_utf8_lossy(message)),
        Value::Status(bytes) | Value::Bulk(bytes) => abbreviate(bytes, text),
        Value::Array(items) => items.iter().for_each(|item| describe(item, text)),
    }
}

fn abbreviate(word: &[u8], text: &mut String) {
    match word.get(TOKEN_BYTES - 1) {
        Some(b';') => write!(text, "{}[{}] ", word[..TOKEN_BYTES - 1].escape_ascii(), word.len()),
        _ => write!(text, "{} ", word[..word.len().min(32)].escape_ascii()),
    }
    .expect("a string grows");
}

impl Effects {
    /// The steps that do not depend on the reply.
    fn add_writes(&mut self, meaning: &Meaning) {
        match *meaning {
            Meaning::Get(_) | Meaning::GetAll | Meaning::Exists(_) => {}
            Meaning::Put(ref puts) => self.steps.extend(puts),
            Meaning::PutIfAbsent(cell, token) => self.steps.push((cell, Step::PutIfAbsent(token))),
            Meaning::Exchange(cell, step) => self.steps.push((cell, step)),
            Meaning::Delete(cell) => self.steps.push((cell, Step::Delete)),
            Meaning::Increment(cell) => self.steps.push((cell, Step::Increment)),
            Meaning::Append(cell, token) => self.steps.push((cell, Step::Append(token))),
        }
    }

    fn add(&mut self, group: &Group, meaning: &Meaning, reply: &Value) -> Option<()> {
        let number = || u64::try_from(reply.as_integer()?).ok();
        match *meaning {
            Meaning::Get(cell) | Meaning::Exchange(cell, _) => self.saw(group, cell, reply)?,
            Meaning::GetAll => {
                let values = reply.as_array().filter(|values| values.len() == group.cells)?;
                (0..CELLS).zip(values).try_for_each(|(cell, value)| self.saw(group, cell, value))?;
            }
            Meaning::Exists(cell) | Meaning::Delete(cell) => {
                self.steps.push((cell, Step::SawLength(number()?)))
            }
            Meaning::PutIfAbsent(cell, _) if number()? == 0 => {
                self.steps.push((cell, Step::SawLength(1)));
                return Some(());
            }
            Meaning::PutIfAbsent(cell, _) => self.steps.push((cell, Step::SawLength(0))),
            Meaning::Put(_) => (number().is_some() || reply.as_text() == Some("OK")).then_some(())?,
            Meaning::Increment(cell) => {
                let before = Some(Content(number()?.checked_sub(1)?, 0)).filter(|count| count.0 > 0);
                self.steps.push((cell, Step::Saw(before)));
            }
            Meaning::Append(cell, _) => {
                self.steps.push((cell, Step::SawLength((number()? / PART_BYTES as u64).checked_sub(1)?)));
            }
        }
        self.add_writes(meaning);
        Some(())
    }

    fn saw(&mut self, group: &Group, cell: usize, reply: &Value) -> Option<()> {
        let content = match (reply, group.family) {
            (Value::Null, _) => None,
            (_, Family::Counters) => Some(Content(reply.as_text()?.parse().ok()?, 0)),
            (_, family) => {
                let bytes = reply.as_bytes().filter(|bytes| !bytes.is_empty())?;
                let part_bytes = if family == Family::Lists { PART_BYTES } else { bytes.len() };
                let tokens: Vec<Token> =
                    bytes.chunks(part_bytes).map(value::decode).collect::<Option<_>>()?;
                self.revealed.extend(tokens.iter().copied().zip(1..));
                Some(tokens.into_iter().fold(Content::default(), Content::appended))
            }
        };
        self.steps.push((cell, Step::Saw(content)));
        Some(())
    }
}
