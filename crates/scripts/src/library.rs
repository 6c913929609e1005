//! The scripts that a node knows by name, and `SCRIPT`.

use std::sync::{Arc, Mutex, MutexGuard};

use hashlink::LruCache;
use rustc_hash::FxHashMap;
use tenure_commands::{Call, Rejection};
use tenure_resp::{Reply, Request, parse_integer};

use crate::interpreter::Interpreter;
use crate::source::{Name, name_of};
use crate::{Eval, Source};

const MOST_LOADED: usize = 1000;
const MOST_EVALUATED: usize = 500;
/// Lua compiles a chain of these in quadratic time, which cannot be interrupted.
const JUMPS: [&str; 4] = ["and", "or", "elseif", "break"];
const MOST_JUMPS: usize = 4096;
const NO_SCRIPT: &str = "NOSCRIPT No matching script.";

/// Shared by a node's threads.
pub struct Library(Mutex<Sources>);

/// Kept apart, so that a client that makes up a script for each `EVAL` does not displace the loaded ones.
#[derive(Clone)]
struct Sources {
    loaded: LruCache<Name, Arc<Source>>,
    evaluated: LruCache<Name, Arc<Source>>,
    /// These outlast a flush. See [`Library::prepare_sent_once`].
    sent_once: LruCache<Name, Arc<Source>>,
}

/// The scripts whose text an open transaction has queued. They are compiled one by one, since all at once could take long.
#[derive(Default)]
pub struct Precompiled(FxHashMap<Name, Result<Arc<Source>, String>>);

impl Precompiled {
    fn get_or_compile(&self, text: &[u8]) -> Result<Arc<Source>, String> {
        let known = if self.0.is_empty() { None } else { self.0.get(&name_of(text)).cloned() };
        known.unwrap_or_else(|| compile_script(text))
    }
}

impl Default for Library {
    fn default() -> Library {
        let [loaded, evaluated, sent_once] = [MOST_LOADED, MOST_EVALUATED, MOST_EVALUATED].map(LruCache::new);
        Library(Mutex::new(Sources { loaded, evaluated, sent_once }))
    }
}

impl Library {
    pub fn has_all_of(&self, precompiled: &Precompiled) -> bool {
        precompiled.0.keys().all(|name| self.find(name).is_some())
    }

    /// A copy, whose changes the node does not see.
    pub fn draft(&self) -> Library {
        Library(Mutex::new(self.sources().clone()))
    }

    /// Compiles the text that an `EVAL` or a `SCRIPT LOAD` brings, and adds nothing to the library.
    pub fn precompile(&self, call: &Call, precompiled: &mut Precompiled) {
        let (request, name) = (call.request(), call.command().name);
        let text = match name {
            "eval" | "eval_ro" => request.argument(1),
            "script"
                if request.argument_count() == 3 && request.argument(1).eq_ignore_ascii_case(b"load") =>
            {
                request.argument(2)
            }
            _ => return,
        };
        let name = name_of(text);
        precompiled
            .0
            .entry(name)
            .or_insert_with(|| self.find(&name).map_or_else(|| compile_script(text), Ok));
    }

    pub fn prepare(&self, call: Call, precompiled: &Precompiled) -> Eval {
        let source = self.source_of(&call, precompiled);
        Eval { call, source, rights: None }
    }

    /// For a client that sends a script's text once on a connection, and from then on only its name. It does not get over
    /// a `NOSCRIPT` in a transaction, or two in a row. So a forgotten script comes back, as if it had been sent again.
    pub fn prepare_sent_once(&self, call: Call, precompiled: &Precompiled) -> Eval {
        let mut eval = self.prepare(call, precompiled);
        let Sources { evaluated, sent_once, .. } = &mut *self.sources();
        if !is_named(&eval.call) {
            if let Ok(source) = &eval.source {
                sent_once.insert(source.name, source.clone());
            }
        } else if let Some(source) = sent_once.get(eval.call.request().argument(1))
            && eval.source.as_ref().is_err_and(|error| error == NO_SCRIPT)
        {
            evaluated.insert(source.name, source.clone());
            eval.source = Ok(source.clone());
        }
        eval
    }

    fn source_of(&self, call: &Call, precompiled: &Precompiled) -> Result<Arc<Source>, String> {
        let (request, is_named) = (call.request(), is_named(call));
        let script = request.argument(1);
        if is_named && script.len() != size_of::<Name>() {
            return Err(NO_SCRIPT.into());
        }
        check_key_count(call)?;
        if is_named {
            return self.find(script).ok_or_else(|| NO_SCRIPT.into());
        }
        self.find(&name_of(script)).map(Ok).unwrap_or_else(|| {
            let source = precompiled.get_or_compile(script)?;
            self.sources().evaluated.insert(source.name, source.clone());
            Ok(source)
        })
    }

    /// Answers `SCRIPT`.
    pub fn answer(&self, request: &Request, precompiled: &Precompiled, reply: &mut Reply<'_>) {
        let arguments: Vec<_> = request.arguments_from(2).collect();
        let is_mode = |word: &[u8]| word.eq_ignore_ascii_case(b"sync") || word.eq_ignore_ascii_case(b"async");
        match (&request.argument(1).to_ascii_lowercase()[..], &arguments[..]) {
            (b"load", [text]) => match precompiled.get_or_compile(text) {
                Ok(source) => {
                    reply.bulk(source.name);
                    self.sources().loaded.insert(source.name, source);
                }
                Err(error) => reply.error(error),
            },
            (b"exists", names @ [_, ..]) => {
                reply.array(names.len());
                names.iter().for_each(|name| reply.count(self.find(name).is_some().into()));
            }
            (b"show", [name]) => match self.find(name) {
                Some(source) => reply.bulk(source.text()),
                None => reply.error(NO_SCRIPT),
            },
            (b"flush", modes) if modes.len() <= 1 && modes.iter().all(|mode| is_mode(mode)) => {
                let sources = &mut *self.sources();
                sources.loaded.clear();
                sources.evaluated.clear();
                reply.ok();
            }
            (b"flush", _) => reply.error("ERR SCRIPT FLUSH only support SYNC|ASYNC option"),
            // No script keeps a node busy: the budget ends it.
            (b"kill", []) => reply.error("NOTBUSY No scripts in execution right now."),
            (b"load", _) => reply.error(Rejection::WrongArity("script|load")),
            (b"exists", _) => reply.error(Rejection::WrongArity("script|exists")),
            (b"show", _) => reply.error(Rejection::WrongArity("script|show")),
            (b"kill", _) => reply.error(Rejection::WrongArity("script|kill")),
            _ => reply.error(Rejection::unknown_subcommand(request)),
        }
    }

    fn find(&self, name: &[u8]) -> Option<Arc<Source>> {
        let name = Name::try_from(name).ok()?.map(|digit| digit.to_ascii_lowercase());
        let Sources { loaded, evaluated, .. } = &mut *self.sources();
        loaded.get(&name).or_else(|| evaluated.get(&name)).cloned()
    }

    fn sources(&self) -> MutexGuard<'_, Sources> {
        self.0.lock().expect("no thread panics with it")
    }
}

fn is_named(call: &Call) -> bool {
    call.command().name.starts_with("evalsha")
}

pub(crate) fn check_key_count(call: &Call) -> Result<(), String> {
    match parse_integer(call.request().argument(2)) {
        None => Err("ERR value is not an integer or out of range".into()),
        Some(..0) => Err("ERR Number of keys can't be negative".into()),
        Some(count) if count != call.key_count() as i64 => {
            Err("ERR Number of keys can't be greater than number of args".into())
        }
        Some(_) => Ok(()),
    }
}

fn compile_script(text: &[u8]) -> Result<Arc<Source>, String> {
    let source = compile(text)?;
    source
        .library
        .clone()
        .map_or(Ok(source), |name| Err(format!("ERR Unknown lua shebang option: name={name}")))
}

pub(crate) fn compile(text: &[u8]) -> Result<Arc<Source>, String> {
    let source = Source::new(text)?;
    let words = text.split(|byte| !byte.is_ascii_alphabetic());
    if words.filter(|word| JUMPS.iter().any(|jump| *word == jump.as_bytes())).count() > MOST_JUMPS {
        return Err(format!("ERR the script has more than the limit of {MOST_JUMPS} of {JUMPS:?}"));
    }
    let (mut interpreter, stack) = Interpreter::take()?;
    let compiled = interpreter.compile(&source).map(drop);
    interpreter.put_back(stack);
    compiled.map(|()| Arc::new(source))
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use tenure_resp::Protocol;

    use super::*;

    #[test]
    fn it_is_bounded_and_evaluated_scripts_never_displace_loaded_ones() {
        let (library, text) = (Library::default(), |number| format!("return {number}"));
        let is_known = |number| library.find(&name_of(text(number).as_bytes())).is_some();
        for number in 0..=MOST_LOADED {
            let request = Request::from_arguments(&["SCRIPT", "LOAD", &text(number)]);
            library.answer(
                &request,
                &Precompiled::default(),
                &mut Reply::new(&mut BytesMut::new(), Protocol::Resp2),
            );
        }
        for number in 5000..=5000 + MOST_EVALUATED {
            library.prepare(
                Call::new(Request::from_arguments(&["EVAL", &text(number), "0"])).unwrap(),
                &Precompiled::default(),
            );
        }
        assert_eq!([0, 1, 5000, 5001].map(is_known), [false, true, false, true]);
    }
}
