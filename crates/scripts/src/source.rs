//! A script's text, and what its first line says.

use bytes::Bytes;
use sha1_smol::Sha1;

/// Compiling cannot be interrupted.
const MAX_BYTES: usize = 64 << 10;
/// These concern states that a node is never in, or keys that a script cannot use anyway.
const IGNORED_FLAGS: [&str; 4] = ["allow-oom", "allow-stale", "allow-cross-slot-keys", ""];

/// A SHA-1 digest, in lower-case hexadecimal.
pub type Name = [u8; 40];

pub(crate) fn name_of(text: &[u8]) -> Name {
    name_from(&Sha1::from(text))
}

pub(crate) fn name_from(hasher: &Sha1) -> Name {
    let digest = hasher.digest().bytes();
    std::array::from_fn(|at| b"0123456789abcdef"[usize::from(digest[at / 2] >> (4 - at % 2 * 4) & 15)])
}

pub struct Source {
    pub(crate) name: Name,
    pub(crate) is_read_only: bool,
    /// Its name, if it is a library of functions.
    pub(crate) library: Option<String>,
    text: Bytes,
    code_start: usize,
}

impl Source {
    /// Copies the text, and does not compile it. An error is the reply's text.
    pub fn new(text: &[u8]) -> Result<Source, String> {
        if text.len() > MAX_BYTES {
            return Err(format!("ERR the script is larger than the limit of {MAX_BYTES} bytes"));
        }
        let (mut code_start, mut is_read_only, mut library) = (0, false, None);
        if text.starts_with(b"#!") {
            code_start = memchr::memchr(b'\n', text).ok_or("ERR Invalid script shebang")?;
            (is_read_only, library) = read_first_line(&String::from_utf8_lossy(&text[2..code_start]))?;
        }
        Ok(Source {
            name: name_of(text),
            is_read_only,
            library,
            text: Bytes::copy_from_slice(text),
            code_start,
        })
    }

    pub fn text(&self) -> &[u8] {
        &self.text
    }

    /// A script with no `#!` line declares nothing.
    pub(crate) fn declares_writes(&self) -> bool {
        self.code_start > 0 && !self.is_read_only
    }

    /// With the first line's break, so that lines keep their numbers.
    pub(crate) fn code(&self) -> &[u8] {
        &self.text[self.code_start..]
    }
}

/// Whether it forbids writes, and the name that it gives.
fn read_first_line(first_line: &str) -> Result<(bool, Option<String>), String> {
    let mut words = first_line.split(|letter: char| letter.is_ascii_whitespace());
    let (engine, mut forbids, mut library) = (words.next().unwrap_or_default(), false, None);
    for option in words.filter(|word| !word.is_empty()) {
        if let Some(name) = option.strip_prefix("name=") {
            library = Some(name.to_owned());
            continue;
        }
        let flags = option.strip_prefix("flags=");
        for flag in flags.ok_or_else(|| format!("ERR Unknown lua shebang option: {option}"))?.split(',') {
            match flag {
                "no-writes" => forbids = true,
                "no-cluster" => {
                    return Err("ERR Can not run script on cluster, 'no-cluster' flag is set.".into());
                }
                _ if IGNORED_FLAGS.contains(&flag) => {}
                _ => return Err(format!("ERR Unexpected flag in script shebang: {flag}")),
            }
        }
    }
    if !engine.eq_ignore_ascii_case("lua") {
        return Err(format!("ERR Could not find scripting engine '{engine}'"));
    }
    Ok((forbids, library))
}
