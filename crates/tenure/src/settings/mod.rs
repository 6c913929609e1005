//! Reading the command line and the environment.
//!
//! Every word and variable is [tidied](value) before the parser sees it, by what the parser's own description says of its
//! flag. So a new flag needs nothing here, and no flag's parser meets a stray space, quote or line ending.

mod value;

use std::any::TypeId;
use std::collections::BTreeMap;
use std::env;
use std::ffi::{OsStr, OsString};
use std::iter::Peekable;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result, ensure};
use clap::error::ErrorKind;
use clap::{Arg, Command, Parser};

use self::value::{is_list, is_on, is_switch, tidy, trim};
use crate::flags;

/// Exits if the settings are bad. Must be called while the process has one thread.
pub fn parse<Cli: Parser>() -> Cli {
    let Settings { words, variables } = Settings::read(Cli::command(), env::args_os(), env::vars_os())
        .unwrap_or_else(|error| clap::Error::raw(ErrorKind::InvalidValue, format!("{error:#}\n")).exit());
    for (name, value) in &variables {
        // SAFETY: there is no other thread to read the environment.
        unsafe { value.as_ref().map_or_else(|| env::remove_var(name), |value| env::set_var(name, value)) }
    }
    let command = without_idle_variables(complete(Cli::command()), &words);
    let parsed = command.try_get_matches_from(words).and_then(|matches| Cli::from_arg_matches(&matches));
    parsed.unwrap_or_else(|error| {
        _ = error.print();
        let set = Vec::from_iter(variables.iter().filter(|(_, it)| it.is_some()).map(|(name, _)| &**name));
        if error.use_stderr() && !set.is_empty() {
            eprintln!("These variables set flags too: {}", set.join(", "));
        }
        std::process::exit(error.exit_code())
    })
}

/// Lets `TENURE_SOME_FLAG` set `--some-flag`, choices be in either case, and only an address or a zone pass for one.
fn complete(command: Command) -> Command {
    let complete_flag = |flag: Arg| {
        let takes_address = flag.get_value_names().is_some_and(|names| names[0].starts_with("HOST:PORT"))
            && flag.get_value_parser().type_id() == TypeId::of::<String>();
        let takes_zone = ["zone", "zones", "zone_of_node"].contains(&flag.get_id().as_str());
        let flag = match () {
            () if takes_address => flag.value_parser(flags::address),
            () if takes_zone => flag.value_parser(flags::zone),
            () => flag,
        };
        let flag = if is_switch(&flag) { flag } else { flag.ignore_case(true) };
        let Some(variable) = variable_of(&flag) else { return flag };
        flag.env(variable).hide_env_values(true)
    };
    command.mut_args(complete_flag).mut_subcommands(complete)
}

/// C49: `TENURE_ZONE` says where this process runs, so it does not set a flag that says where another does.
fn variable_of(flag: &Arg) -> Option<String> {
    let long = flag.get_long().filter(|_| flag.get_id() != "zone_of_node")?;
    Some(format!("TENURE_{}", long.to_uppercase().replace('-', "_")))
}

/// `bench` either starts a cluster or is given one, and refuses the other way's flags. Their variables may be set for
/// other commands, so it ignores those.
fn without_idle_variables(command: Command, words: &[OsString]) -> Command {
    let Ok(matches) = command.clone().ignore_errors(true).try_get_matches_from(words) else { return command };
    let Some(bench) = matches.subcommand_matches("bench") else { return command };
    let idle = if bench.contains_id("address") { "FleetArgs" } else { "GivenArgs" };
    command.mut_subcommand("bench", |bench| {
        let group = bench.get_groups().filter(|group| group.get_id() == idle);
        let flags = Vec::from_iter(group.flat_map(|group| group.get_args().cloned()));
        bench.mut_args(|flag| if flags.contains(flag.get_id()) { flag.env(None) } else { flag })
    })
}

/// Tidy ones.
#[derive(Debug, Default, PartialEq)]
struct Settings {
    words: Vec<OsString>,
    /// Those that are set and that the subcommand knows. `None` for one that counts as unset.
    variables: BTreeMap<String, Option<OsString>>,
}

impl Settings {
    fn read(
        mut command: Command,
        words: impl IntoIterator<Item = OsString>,
        environment: impl IntoIterator<Item = (OsString, OsString)>,
    ) -> Result<Settings> {
        command.build();
        let (mut settings, mut words, mut command) =
            (Settings::default(), words.into_iter().peekable(), &command);
        let (mut given, mut may_be_flag) = (Vec::new(), true);
        settings.words.extend(words.next());
        while let Some(word) = words.next() {
            ensure!(
                word != "\r",
                "the command ends in a carriage return of its own, so the lines that continue it are missing; save the \
                 script with Unix line endings"
            );
            let text = word.to_string_lossy();
            let (name, text) = (trim(text.split('=').next().unwrap_or_default()), trim(&text));
            let long = name.strip_prefix("--").filter(|_| may_be_flag);
            if let Some(flag) = long.and_then(|long| flag_named(command, long)) {
                given.extend(variable_of(flag));
                settings.add_flag(command, flag, &word, &mut words).with_context(|| name.to_owned())?;
            } else if let Some(subcommand) = command.find_subcommand(text) {
                command = subcommand;
                settings.words.push(text.into());
            } else if may_be_flag && text.starts_with('-') {
                may_be_flag = text != "--";
                // The parser will name a flag that it does not know, and need not see its value.
                settings.words.push(name.into());
            } else {
                let unexpected = Arg::new("unexpected");
                let place = command.get_positionals().last().unwrap_or(&unexpected);
                settings.words.push(tidy(place, &word).context("an argument")?);
            }
        }
        // A file's byte-order mark becomes part of its first name.
        let named = |(name, value): (OsString, _)| (trim(&name.to_string_lossy()).to_owned(), value);
        let environment = BTreeMap::from_iter(environment.into_iter().map(named));
        for (flag, name) in command.get_arguments().filter_map(|flag| Some((flag, variable_of(flag)?))) {
            let Some(value) = environment.get(&name) else { continue };
            let value = if given.contains(&name) { Ok(None) } else { tidy_variable(flag, value) };
            settings.variables.insert(name.clone(), value.context(name)?);
        }
        Ok(settings)
    }

    /// `word` names the flag, and its value may be among the `rest`.
    fn add_flag(
        &mut self,
        command: &Command,
        flag: &Arg,
        word: &OsStr,
        rest: &mut Peekable<impl Iterator<Item = OsString>>,
    ) -> Result<()> {
        let mut name = OsString::from(format!("--{}", flag.get_long().expect("it was found by that")));
        let joined = word.as_bytes().splitn(2, |&byte| byte == b'=').nth(1).map(OsStr::from_bytes);
        if is_switch(flag) {
            self.words.extend(joined.map_or(Ok(true), is_on)?.then_some(name));
            return Ok(());
        }
        let is_value =
            |next: &OsString| flag.is_allow_hyphen_values_set() || !next.as_bytes().starts_with(b"-");
        let takes_value = flag.get_action().takes_values();
        if let Some(mut value) =
            joined.map(OsStr::to_owned).or_else(|| rest.next_if(|it| takes_value && is_value(it)))
        {
            // The shell has split `a, b` in two.
            let is_open = is_list(flag) && command.get_positionals().next().is_none();
            while let Some(more) = rest.next_if(|next| {
                is_open
                    && is_value(next)
                    && (value.as_bytes().ends_with(b",") || next.as_bytes().starts_with(b","))
            }) {
                value.push(more);
            }
            name.extend([OsStr::new("="), &tidy(flag, &value)?]);
        }
        self.words.push(name);
        Ok(())
    }
}

fn flag_named<'a>(command: &'a Command, long: &str) -> Option<&'a Arg> {
    let is_named = |flag: &&Arg| {
        flag.get_long() == Some(long) || flag.get_all_aliases().is_some_and(|all| all.contains(&long))
    };
    command.get_arguments().find(is_named)
}

fn tidy_variable(flag: &Arg, value: &OsStr) -> Result<Option<OsString>> {
    if is_switch(flag) {
        return Ok(is_on(value)?.then(|| "true".into()));
    }
    Ok(Some(tidy(flag, value)?).filter(|value| !value.is_empty()))
}

#[cfg(test)]
mod tests;
