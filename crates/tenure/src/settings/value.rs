//! One flag's value, without what editors, shells and files of variables add to it.
//!
//! What has one meaning is mended, and what may have two is refused. No refusal here quotes a value that may be a secret.

use std::ffi::{OsStr, OsString};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use clap::{Arg, ArgAction, ValueHint};

const QUOTES: [(char, char); 4] = [('"', '"'), ('\'', '\''), ('“', '”'), ('‘', '’')];

pub fn is_switch(flag: &Arg) -> bool {
    matches!(flag.get_action(), ArgAction::SetTrue)
}

pub fn is_list(flag: &Arg) -> bool {
    flag.get_value_delimiter() == Some(',')
}

fn is_invisible(character: char) -> bool {
    matches!(character, '\u{feff}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}' | '\u{ad}')
}

pub fn trim(text: &str) -> &str {
    text.trim_matches(|character: char| character.is_whitespace() || is_invisible(character))
}

fn unquote(text: &str) -> &str {
    let text = trim(text);
    let inside =
        |&(open, close)| text.strip_prefix(open)?.strip_suffix(close).filter(|it| !it.contains(close));
    QUOTES.iter().find_map(inside).map_or(text, unquote)
}

pub fn is_on(value: &OsStr) -> Result<bool> {
    match &*unquote(&value.to_string_lossy()).to_lowercase() {
        "true" | "t" | "yes" | "y" | "on" | "1" => Ok(true),
        "false" | "f" | "no" | "n" | "off" | "0" | "" => Ok(false),
        _ => bail!("expected true or false"),
    }
}

pub fn tidy(flag: &Arg, value: &OsStr) -> Result<OsString> {
    let is_path =
        matches!(flag.get_value_hint(), ValueHint::AnyPath | ValueHint::FilePath | ValueHint::DirPath);
    let is_named = |name| flag.get_value_names().is_some_and(|names| names[0] == name);
    if is_named("GLOB") {
        return insist_on_bare(value);
    }
    let Some(text) = value.to_str() else {
        let is_plain = !value.as_encoded_bytes().iter().any(u8::is_ascii_control);
        ensure!(is_path && is_plain, "it is not UTF-8 text");
        return Ok(value.into());
    };
    let is_login = text.contains('@') && text.contains(':') || text.to_lowercase().contains("password=");
    if is_named("URL") {
        ensure!(
            !is_login,
            "the URL must not hold credentials, and is not shown; set them in the environment"
        );
        if text.contains(":/") {
            return insist_on_plain(unquote(text)).map(Into::into);
        }
    }
    if is_path || is_named("URL") {
        return tidy_path(flag, text).map(Into::into);
    }
    ensure!(
        !(text.contains("://") || is_login),
        "it looks like a URL or a login, and is not shown in case it holds a password. An address is HOST:PORT, and a \
         password goes in a file"
    );
    if !is_list(flag) {
        return insist_on_plain(unquote(text)).map(Into::into);
    }
    let items = unquote(text).split(',').map(unquote).filter(|item| !item.is_empty());
    Ok(items.map(insist_on_plain).collect::<Result<Vec<_>>>()?.join(",").into())
}

/// A key may have any bytes, so a mended pattern would match other keys.
fn insist_on_bare(pattern: &OsStr) -> Result<OsString> {
    let text = pattern.to_string_lossy();
    ensure!(
        unquote(&text) == text,
        "{text:?} is in quotation marks, or has a space or an invisible character at an end. If that is part of the keys, \
         put it in square brackets"
    );
    Ok(pattern.into())
}

fn insist_on_plain(text: &str) -> Result<&str> {
    if let Some(odd) =
        text.chars().find(|&it| is_invisible(it) || it.is_control() && !it.is_ascii_whitespace())
    {
        bail!("it holds the invisible character {}", odd.escape_unicode());
    }
    let is_open = |&(open, close)| text.starts_with(open) != text.ends_with(close);
    ensure!(
        !text.contains(" #") && !text.contains("\t#"),
        "it ends in a comment, which needs a line of its own"
    );
    ensure!(!QUOTES.iter().any(is_open), "it has a quotation mark that lacks its partner");
    Ok(text)
}

fn speaks_of_secret(text: &str) -> bool {
    ["secret", "password", "key"].iter().any(|word| text.contains(word))
}

/// A secret in base64 may have slashes, but no dot, and it does not begin with a folder that exists.
fn looks_like_path(text: &str) -> bool {
    let mut folders = Path::new(text).ancestors().skip(1).filter(|folder| folder.file_name().is_some());
    let is_placed = folders.any(Path::exists) || text.starts_with("~/");
    let is_named = text.contains('.') || text.contains('/') && speaks_of_secret(text);
    (is_placed || is_named) && text.chars().all(|it| it.is_alphanumeric() || "/._- ~\\".contains(it))
}

/// A memory node creates a directory that is missing, so a path that is misread would start it empty.
fn tidy_path<'a>(flag: &Arg, written: &'a str) -> Result<&'a str> {
    let (path, exists) = (unquote(written), |path| Path::new(path).exists());
    if exists(written) {
        ensure!(
            path == written || !exists(path),
            "both {path:?} and {written:?} exist; rename the one that is not meant"
        );
        return Ok(written);
    }
    if exists(path) {
        return Ok(path);
    }
    ensure!(
        !speaks_of_secret(flag.get_id().as_str()) || looks_like_path(path) || path.is_empty(),
        "no file has that name, which is not shown in case it is the secret itself. The secret goes in a file"
    );
    ensure!(!path.contains("://"), "it looks like a URL, and must be a path on this machine");
    ensure!(!path.contains(['\t', '\r', '\n']), "it holds a tab or a line break");
    ensure!(!path.contains('\\'), "{path:?} holds a backslash; folders are separated by /");
    ensure!(
        !path.starts_with("~/") && !path.contains('$'),
        "{path:?} holds a ~ or $ that no shell has expanded; write the path in full"
    );
    insist_on_plain(path)
}
