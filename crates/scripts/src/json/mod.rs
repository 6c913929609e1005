//! `cjson`, with Valkey's settings and error texts. Strings are bytes, and need not be UTF-8.

mod decode;
mod encode;

pub(crate) use decode::decode;
pub(crate) use encode::encode;

const MAX_DEPTH: usize = 1000;
