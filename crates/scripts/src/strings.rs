//! The functions of Lua's string library that could work for long, in forms that pause.

use std::ops::Range;

use mlua::{Function, Lua, LuaString, MultiValue, Result, Table, Value};

use crate::builtins::call_back;
use crate::heap::MAX_LIVE_BYTES;
use crate::pattern::{Capture, Matcher};
use crate::pause;
use crate::source::name_from;

type Search = (LuaString, LuaString, Option<f64>, bool);

pub(crate) fn find(lua: &Lua, (subject, pattern, from, is_plain): Search) -> Result<MultiValue> {
    let (subject, pattern) = (subject.as_bytes(), pattern.as_bytes());
    let (from, mut matcher) = (offset(from, subject.len()), Matcher::new(lua, &subject, &pattern));
    let is_special = |byte| b"^$*+?.([%-".contains(byte);
    let found = if is_plain || !pattern.iter().take_while(|&&byte| byte != 0).any(is_special) {
        memchr::memmem::find(&subject[from..], &pattern).map(|at| from + at..from + at + pattern.len())
    } else {
        let is_anchored = matcher.take_anchor();
        matcher.search(from, is_anchored)?
    };
    let Some(found) = found else { return lua.pack_multi(Value::Nil) };
    lua.pack_multi((found.start + 1, found.end, captures(lua, &matcher, None)?))
}

pub(crate) fn match_first(lua: &Lua, (subject, pattern, from, _): Search) -> Result<MultiValue> {
    let (subject, pattern) = (subject.as_bytes(), pattern.as_bytes());
    let mut matcher = Matcher::new(lua, &subject, &pattern);
    let is_anchored = matcher.take_anchor();
    match matcher.search(offset(from, subject.len()), is_anchored)? {
        None => lua.pack_multi(Value::Nil),
        found => captures(lua, &matcher, found),
    }
}

/// One step of `gmatch`: the offset to go on from, and then the captures.
pub(crate) fn match_next(
    lua: &Lua,
    (subject, pattern, from): (LuaString, LuaString, usize),
) -> Result<MultiValue> {
    let (subject, pattern) = (subject.as_bytes(), pattern.as_bytes());
    let mut matcher = Matcher::new(lua, &subject, &pattern);
    let Some(found) = matcher.search(from, false)? else { return Ok(MultiValue::new()) };
    lua.pack_multi((found.end + usize::from(found.is_empty()), captures(lua, &matcher, Some(found))?))
}

/// A quicker step for a pattern without captures, since it makes no string: the match's first and last positions.
pub(crate) fn locate_next(
    lua: &Lua,
    (subject, pattern, from): (LuaString, LuaString, usize),
) -> Result<(Option<usize>, Option<usize>)> {
    let found = Matcher::new(lua, &subject.as_bytes(), &pattern.as_bytes()).search(from, false)?;
    Ok(found.map(|found| (found.start + 1, found.end)).unzip())
}

pub(crate) fn gsub(
    lua: &Lua,
    (subject, pattern, replacement, most): (LuaString, LuaString, Value, Option<f64>),
) -> Result<(LuaString, usize)> {
    let (subject, pattern) = (subject.as_bytes(), pattern.as_bytes());
    let mut matcher = Matcher::new(lua, &subject, &pattern);
    let (is_anchored, template) = (matcher.take_anchor(), lua.coerce_string(replacement.clone())?);
    if template.is_none() && !replacement.is_table() && !replacement.is_function() {
        return Err(matcher.fail("bad argument #3 to 'gsub' (string/function/table expected)"));
    }
    let most = most.map_or(usize::MAX, |most| most as usize).min(if is_anchored { 1 } else { usize::MAX });
    let indexing = match &replacement {
        Value::Table(table) if table.metatable().is_some() => Some(indexing(lua, table)?),
        _ => None,
    };
    let replacement = indexing.map_or(replacement, Value::Function);
    let (mut output, mut copied, mut from, mut count) = (Vec::new(), 0, 0, 0);
    while count < most
        && let Some(found) = matcher.search(from, is_anchored)?
    {
        append(&mut output, &subject[copied..found.start])?;
        (copied, from, count) = (found.end, found.end + usize::from(found.is_empty()), count + 1);
        let value = match (&template, &replacement) {
            (Some(template), _) => {
                expand(&template.as_bytes(), &matcher, found, &mut output)?;
                continue;
            }
            (_, Value::Table(table)) => table.raw_get(&captures(lua, &matcher, Some(found.clone()))?[0])?,
            (_, Value::Function(function)) => {
                call_back(lua, function, captures(lua, &matcher, Some(found.clone()))?)?
            }
            _ => unreachable!("its type was checked"),
        };
        if let Value::Nil | Value::Boolean(false) = value {
            append(&mut output, &subject[found])?;
        } else {
            let kind = value.type_name();
            let text = lua.coerce_string(value)?;
            let text = text.ok_or_else(|| matcher.fail(&format!("invalid replacement value (a {kind})")))?;
            append(&mut output, &text.as_bytes())?;
        }
    }
    append(&mut output, &subject[copied..])?;
    Ok((lua.create_string(output)?, count))
}

/// A metamethod is a callback like any other. The binding would turn its error into text, however long.
fn indexing(lua: &Lua, table: &Table) -> Result<Function> {
    lua.load("local table = ... return function(key) return table[key] end").set_name("=builtin").call(table)
}

pub(crate) fn rep(lua: &Lua, (text, count): (LuaString, f64)) -> Result<LuaString> {
    let text = text.as_bytes();
    let bytes = text.len().saturating_mul(count as usize);
    if bytes > MAX_LIVE_BYTES {
        return Err(mlua::Error::MemoryError(String::new()));
    }
    pause::copying(bytes, bytes)?;
    lua.create_string(text.repeat(count as usize))
}

/// Lua's own take several nanoseconds a byte.
pub(crate) fn changed(lua: &Lua, text: LuaString, change: fn(&mut [u8])) -> Result<LuaString> {
    let mut bytes = text.as_bytes().to_vec();
    change(&mut bytes);
    pause::copying(bytes.len(), 0)?;
    lua.create_string(bytes)
}

pub(crate) fn sha1hex(lua: &Lua, text: LuaString) -> Result<LuaString> {
    let mut hasher = sha1_smol::Sha1::new();
    for chunk in text.as_bytes().chunks(64 << 10) {
        pause::copying(chunk.len(), 0)?;
        hasher.update(chunk);
    }
    lua.create_string(name_from(&hasher))
}

pub(crate) fn append(output: &mut Vec<u8>, bytes: &[u8]) -> Result<()> {
    pause::copying(bytes.len(), output.len()).map(|()| output.extend_from_slice(bytes))
}

fn expand(
    mut template: &[u8],
    matcher: &Matcher<'_>,
    found: Range<usize>,
    output: &mut Vec<u8>,
) -> Result<()> {
    while let Some(at) = memchr::memchr(b'%', template) {
        append(output, &template[..at])?;
        match *template.get(at + 1).unwrap_or(&0) {
            digit @ (b'0' | b'1') if digit == b'0' || matcher.captures.is_empty() => {
                append(output, &matcher.subject[found.clone()])?;
            }
            digit @ b'1'..=b'9' => match matcher.captures.get(usize::from(digit - b'1')) {
                Some(Capture::Text(text)) => append(output, &matcher.subject[text.clone()])?,
                Some(Capture::Position(at)) => append(output, (at + 1).to_string().as_bytes())?,
                Some(Capture::Open(_)) => return Err(matcher.fail("unfinished capture")),
                None => return Err(matcher.fail("invalid capture index")),
            },
            other => output.push(other),
        }
        template = template.get(at + 2..).unwrap_or_default();
    }
    append(output, template)
}

/// `whole` stands in if there are none.
fn captures(lua: &Lua, matcher: &Matcher<'_>, whole: Option<Range<usize>>) -> Result<MultiValue> {
    let whole = whole.filter(|_| matcher.captures.is_empty()).map(Capture::Text);
    let value = |capture: &Capture| match capture {
        Capture::Text(text) => {
            pause::copying(text.len(), 0)?;
            lua.create_string(&matcher.subject[text.clone()]).map(Value::String)
        }
        Capture::Position(at) => lua.pack(at + 1),
        Capture::Open(_) => Err(matcher.fail("unfinished capture")),
    };
    matcher.captures.iter().chain(&whole).map(value).collect()
}

/// Of a position that counts from 1, or back from the end.
fn offset(position: Option<f64>, length: usize) -> usize {
    let position = position.unwrap_or(1.0).trunc();
    (if position < 0.0 { length as f64 + position } else { position - 1.0 } as usize).min(length)
}
