use std::borrow::Cow;

use mlua::{Error, Lua, LuaString, Result, Value};

use super::MAX_DEPTH;
use crate::builtins::failure;
use crate::pause;

pub(crate) fn decode(lua: &Lua, text: LuaString) -> Result<Value> {
    let mut decoder = Decoder { lua, text: &text.as_bytes(), at: 0, token_start: 0 };
    let first = decoder.token()?;
    let value = decoder.value(first, 0)?;
    match decoder.token()? {
        Token::End => Ok(value),
        other => Err(decoder.unexpected("the end", &other)),
    }
}

enum Token<'a> {
    Mark(u8),
    String(Cow<'a, [u8]>),
    Number(f64),
    Boolean(bool),
    Null,
    End,
    Invalid(&'static str),
}

struct Decoder<'a> {
    lua: &'a Lua,
    text: &'a [u8],
    at: usize,
    token_start: usize,
}

impl<'a> Decoder<'a> {
    fn value(&mut self, token: Token<'_>, depth: usize) -> Result<Value> {
        Ok(match token {
            Token::String(text) => Value::String(self.lua.create_string(&*text)?),
            Token::Number(number) => Value::Number(number),
            Token::Boolean(truth) => Value::Boolean(truth),
            Token::Null => Value::NULL,
            Token::Mark(b'[' | b'{') if depth == MAX_DEPTH => {
                let (depth, at) = (depth + 1, self.at);
                let message = format!("Found too many nested data structures ({depth}) at character {at}");
                return Err(failure(self.lua, message));
            }
            Token::Mark(b'[') => self.table(b']', "comma or array end", depth + 1)?,
            Token::Mark(b'{') => self.table(b'}', "comma or object end", depth + 1)?,
            other => return Err(self.unexpected("value", &other)),
        })
    }

    fn table(&mut self, end: u8, after_item: &str, depth: usize) -> Result<Value> {
        let (table, mut token) = (self.lua.create_table()?, self.token()?);
        if matches!(token, Token::Mark(mark) if mark == end) {
            return Ok(Value::Table(table));
        }
        for index in 1.. {
            if end == b']' {
                table.raw_seti(index, self.value(token, depth)?)?;
            } else {
                let Token::String(name) = token else {
                    return Err(self.unexpected("object key string", &token));
                };
                token = match self.token()? {
                    Token::Mark(b':') => self.token()?,
                    other => return Err(self.unexpected("colon", &other)),
                };
                table.raw_set(self.lua.create_string(&*name)?, self.value(token, depth)?)?;
            }
            token = match self.token()? {
                Token::Mark(b',') => self.token()?,
                Token::Mark(mark) if mark == end => break,
                other => return Err(self.unexpected(after_item, &other)),
            };
        }
        Ok(Value::Table(table))
    }

    fn token(&mut self) -> Result<Token<'a>> {
        pause::work(2, 0)?;
        self.at += self.text[self.at..].iter().take_while(|byte| b" \t\n\r".contains(byte)).count();
        self.token_start = self.at;
        let rest = &self.text[self.at..];
        let (token, length) = match rest {
            [] | [0, ..] => (Token::End, 0),
            [mark @ (b'{' | b'}' | b'[' | b']' | b',' | b':'), ..] => (Token::Mark(*mark), 1),
            [b'"', ..] => return self.string(),
            _ if rest.starts_with(b"true") => (Token::Boolean(true), 4),
            _ if rest.starts_with(b"false") => (Token::Boolean(false), 5),
            _ if rest.starts_with(b"null") => (Token::Null, 4),
            [first, ..] => {
                let length =
                    rest.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(byte));
                let word = str::from_utf8(&rest[..length.count()]).expect("it is ASCII");
                // Lua's own reader knows hexadecimal too.
                let number = match word.parse() {
                    Err(_) if word.contains(['x', 'X']) => {
                        self.lua.coerce_number(Value::String(self.lua.create_string(word)?))?
                    }
                    number => number.ok(),
                };
                match number {
                    Some(number) if *first != b'.' => (Token::Number(number), word.len()),
                    _ if matches!(first, b'+' | b'-' | b'0'..=b'9') => (Token::Invalid("invalid number"), 0),
                    _ => (Token::Invalid("invalid token"), 0),
                }
            }
        };
        self.at += length;
        Ok(token)
    }

    fn string(&mut self) -> Result<Token<'a>> {
        let mut unescaped = Vec::new();
        self.at += 1;
        let fault = loop {
            let rest = &self.text[self.at..];
            let (plain, rest) = rest.split_at(memchr::memchr3(b'"', b'\\', 0, rest).unwrap_or(rest.len()));
            pause::copying(plain.len(), unescaped.len())?;
            self.at += plain.len();
            let (letter, length) = match rest {
                [b'"', ..] => {
                    self.at += 1;
                    let text =
                        if unescaped.is_empty() { plain.into() } else { [&unescaped, plain].concat().into() };
                    return Ok(Token::String(text));
                }
                [b'\\', b'u', ..] => match unicode_escape(rest) {
                    Some(escape) => escape,
                    None => break "invalid unicode escape code",
                },
                [b'\\', code @ ..] => {
                    match b"\"\\/bfnrt".iter().position(|known| code.first() == Some(known)) {
                        Some(index) => (b"\"\\/\x08\x0c\n\r\t"[index].into(), 2),
                        None => break "invalid escape code",
                    }
                }
                _ => break "unexpected end of string",
            };
            unescaped.extend_from_slice(plain);
            unescaped.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes());
            self.at += length;
        };
        self.token_start = self.at;
        Ok(Token::Invalid(fault))
    }

    fn unexpected(&self, expected: &str, token: &Token<'_>) -> Error {
        let found = match token {
            Token::Mark(b'{') => "T_OBJ_BEGIN",
            Token::Mark(b'}') => "T_OBJ_END",
            Token::Mark(b'[') => "T_ARR_BEGIN",
            Token::Mark(b']') => "T_ARR_END",
            Token::Mark(b':') => "T_COLON",
            Token::Mark(_) => "T_COMMA",
            Token::String(_) => "T_STRING",
            Token::Number(_) => "T_NUMBER",
            Token::Boolean(_) => "T_BOOLEAN",
            Token::Null => "T_NULL",
            Token::End => "T_END",
            Token::Invalid(fault) => fault,
        };
        let at = self.token_start + 1;
        failure(self.lua, format_args!("Expected {expected} but found {found} at character {at}"))
    }
}

/// The character that one `\uXXXX` or a pair of them stands for, and their length.
fn unicode_escape(text: &[u8]) -> Option<(char, usize)> {
    const ESCAPE_BYTES: usize = 6;
    let units = text.chunks_exact(ESCAPE_BYTES).map_while(|escape| {
        let mut digits = escape.strip_prefix(b"\\u")?.iter();
        digits.try_fold(0, |unit, &digit| Some(unit << 4 | char::from(digit).to_digit(16)? as u16))
    });
    let letter = char::decode_utf16(units).next()?.ok()?;
    Some((letter, letter.len_utf16() * ESCAPE_BYTES))
}
