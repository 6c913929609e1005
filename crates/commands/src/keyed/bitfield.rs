//! `BITFIELD`: integers of any width, at any offset in a string.

use tenure_resp::{Reply, Request, parse_integer};

use super::arguments::Arguments;
use super::bitmap::{bit, edit, offset, set_bit};
use super::string::string_value;
use crate::Scope;
use crate::failure::{Failure, Outcome};

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

#[derive(Clone, Copy)]
enum Change {
    Set(i64),
    Add(i64),
}

struct Field {
    is_signed: bool,
    width: u32,
    offset: u64,
    change: Option<(Change, Overflow)>,
}

impl Field {
    fn parse(arguments: &mut Arguments<'_>) -> Outcome<Field> {
        let (is_signed, width) = match arguments
            .operand()?
            .split_first()
            .map(|(sign, width)| (sign, parse_integer(width)))
        {
            Some((b'i', Some(width @ 1..=64))) => (true, width as u32),
            Some((b'u', Some(width @ 1..=63))) => (false, width as u32),
            _ => {
                return Err(Failure::Other(
                    "Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.",
                ));
            }
        };
        let offset = match arguments.operand()? {
            [b'#', count @ ..] => offset(count, width)?,
            bits => offset(bits, 1)?,
        };
        Ok(Field { is_signed, width, offset, change: None })
    }

    fn end(&self) -> u64 {
        self.offset + u64::from(self.width)
    }

    fn least(&self) -> i128 {
        if self.is_signed { -(1 << (self.width - 1)) } else { 0 }
    }

    fn wrapped(&self, number: i128) -> i128 {
        (number - self.least()).rem_euclid(1 << self.width) + self.least()
    }

    fn read(&self, value: &[u8]) -> i128 {
        self.wrapped(
            (self.offset..self.end()).fold(0, |number, offset| number << 1 | i128::from(bit(value, offset))),
        )
    }

    /// Returns the answer, unless the change would overflow and must not.
    fn apply(&self, value: &mut [u8]) -> Option<i128> {
        let old = self.read(value);
        let Some((change, overflow)) = self.change else { return Some(old) };
        let exact = match change {
            Change::Set(number) if self.is_signed => number.into(),
            Change::Set(number) => (number as u64).into(),
            Change::Add(step) => old + i128::from(step),
        };
        let new = match overflow {
            Overflow::Wrap => self.wrapped(exact),
            Overflow::Saturate => exact.clamp(self.least(), self.least() + (1 << self.width) - 1),
            Overflow::Fail => Some(exact).filter(|&exact| exact == self.wrapped(exact))?,
        };
        (self.offset..self.end())
            .rev()
            .zip(0..)
            .for_each(|(offset, place)| set_bit(value, offset, new >> place & 1 == 1));
        Some(if matches!(change, Change::Set(_)) { old } else { new })
    }
}

pub(crate) fn bitfield<const MAY_WRITE: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let (mut arguments, mut overflow, mut fields) = (Arguments::from(request, 2), Overflow::Wrap, Vec::new());
    while let Some(option) = arguments.keyword() {
        match (&option[..], arguments.left()) {
            (b"get", 2..) => fields.push(Field::parse(&mut arguments)?),
            (b"set" | b"incrby", 3..) => {
                let (field, number) = (Field::parse(&mut arguments)?, arguments.integer()?);
                let change = if &option[..] == b"set" { Change::Set(number) } else { Change::Add(number) };
                fields.push(Field { change: Some((change, overflow)), ..field });
            }
            (b"overflow", 1..) => {
                overflow = match arguments.keyword().as_deref() {
                    Some(b"wrap") => Overflow::Wrap,
                    Some(b"sat") => Overflow::Saturate,
                    Some(b"fail") => Overflow::Fail,
                    _ => return Err(Failure::Other("Invalid OVERFLOW type specified")),
                }
            }
            _ => return Err(Failure::Syntax),
        }
    }
    let bits = fields.iter().filter(|field| field.change.is_some()).map(Field::end).max();
    if bits.is_some() && !MAY_WRITE {
        return Err(Failure::Other("BITFIELD_RO only supports the GET subcommand"));
    }
    let value = string_value(keys)?.unwrap_or_default();
    reply.array(fields.len());
    let Some(bits) = bits else {
        fields.iter().for_each(|field| reply.integer(field.read(value) as i64));
        return Ok(());
    };
    edit(bits, keys, |value, has_grown| {
        let mut is_changed = false;
        for field in &fields {
            let old = field.read(value);
            let Some(number) = field.apply(value) else {
                reply.null();
                continue;
            };
            reply.integer(number as i64);
            is_changed |= field.change.is_some() && (has_grown || field.read(value) != old);
        }
        is_changed
    })
}
