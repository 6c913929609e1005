//! A script's result as a reply.

use mlua::{Result, Table, Value};
use tenure_commands::double_text;
use tenure_resp::{Protocol, Reply};

use crate::pause::{self, with_context};

const MAX_DEPTH: usize = 1000;

pub(crate) fn write(value: &Value, reply: &mut Reply<'_>, depth: usize) -> Result<()> {
    pause::work(1, reply.position())?;
    let has_booleans = || with_context(|context| context.protocol.get()) == Protocol::Resp3;
    match *value {
        Value::String(ref text) => write_bulk(&text.as_bytes(), reply)?,
        Value::Integer(number) => reply.integer(number),
        // What does not fit becomes the least integer, as in Valkey on x86.
        Value::Number(number) => {
            reply.integer(if number < i64::MAX as f64 { number as i64 } else { i64::MIN })
        }
        Value::Boolean(truth) if has_booleans() && reply.protocol() == Protocol::Resp3 => {
            reply.raw(if truth { b"#t\r\n" } else { b"#f\r\n" });
        }
        Value::Boolean(truth) if truth || has_booleans() => reply.count(truth.into()),
        Value::Table(_) if depth == MAX_DEPTH => reply.error("ERR reached lua stack limit"),
        Value::Table(ref table) => write_table(table, reply, depth + 1)?,
        _ => reply.null(),
    }
    Ok(())
}

fn write_table(table: &Table, reply: &mut Reply<'_>, depth: usize) -> Result<()> {
    let field = |name: &str| table.raw_get::<Value>(name);
    let is_resp3 = reply.protocol() == Protocol::Resp3;
    if let Value::String(text) = field("err")? {
        pause::copying(text.as_bytes().len(), reply.position())?;
        write_error(&text.as_bytes(), reply);
    } else if let Value::String(text) = field("ok")? {
        pause::copying(text.as_bytes().len(), reply.position())?;
        write_line(b"+", &text.as_bytes(), reply);
    } else if let Some(number) = as_number(&field("double")?) {
        reply.double(&double_text(number));
    } else if let Value::String(digits) = field("big_number")? {
        let digits = digits.as_bytes();
        pause::copying(digits.len(), reply.position())?;
        if is_resp3 { write_line(b"(", &digits, reply) } else { reply.bulk(one_line(&digits)) }
    } else if let Value::Table(verbatim) = field("verbatim_string")?
        && let (Value::String(format), Value::String(text)) =
            (verbatim.raw_get("format")?, verbatim.raw_get("string")?)
    {
        let (format, text) = (format.as_bytes(), text.as_bytes());
        if !is_resp3 {
            return write_bulk(&text, reply);
        }
        pause::copying(text.len(), reply.position())?;
        reply.raw(format!("={}\r\n", text.len() + 4).as_bytes());
        (0..3).for_each(|at| reply.raw(&[*format.get(at).unwrap_or(&b' ')]));
        [b":", &text[..], Reply::BULK_END].iter().for_each(|piece| reply.raw(piece));
    } else if let Value::Table(map) = field("map")? {
        reply.map(count_pairs(&map)?);
        map.for_each(|key, value| write(&key, reply, depth).and_then(|()| write(&value, reply, depth)))?;
    } else if let Value::Table(set) = field("set")? {
        reply.set(count_pairs(&set)?);
        set.for_each(|member, _: Value| write(&member, reply, depth))?;
    } else {
        let mut length = 0;
        while !table.raw_get::<Value>(length + 1)?.is_nil() {
            pause::work(1, reply.position())?;
            length += 1;
        }
        reply.array(length);
        (1..=length).try_for_each(|index| write(&table.raw_get(index)?, reply, depth))?;
    }
    Ok(())
}

/// Never converts a string.
pub(crate) fn as_number(value: &Value) -> Option<f64> {
    value.as_number().or(value.as_integer().map(|number| number as f64))
}

fn count_pairs(table: &Table) -> Result<usize> {
    table.pairs::<Value, Value>().try_fold(0, |count, pair| pair.and(pause::work(1, 0)).map(|()| count + 1))
}

fn write_bulk(content: &[u8], reply: &mut Reply<'_>) -> Result<()> {
    pause::copying(content.len(), reply.position()).map(|()| reply.bulk(content))
}

pub(crate) fn write_error(text: &[u8], reply: &mut Reply<'_>) {
    let end = text.iter().rposition(|byte| !matches!(byte, b'\r' | b'\n')).map_or(0, |last| last + 1);
    write_line(b"-", &text[..end], reply);
}

fn write_line(kind: &[u8], text: &[u8], reply: &mut Reply<'_>) {
    [kind, &one_line(text), b"\r\n"].iter().for_each(|piece| reply.raw(piece));
}

/// So that a script cannot forge a second reply.
fn one_line(text: &[u8]) -> Vec<u8> {
    text.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }).collect()
}
