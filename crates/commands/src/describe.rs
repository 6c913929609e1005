//! `COMMAND`: the table, as cluster clients read it to find a request's keys.

use tenure_resp::{Reply, Request};

use crate::command::Action;
use crate::key_positions::{Begin, Find, Keys};
use crate::lookup::subcommands;
use crate::{Call, Categories, Command, Pattern, Rejection, commands, find_by_full_name, find_command};

/// Answers `COMMAND` and its subcommands.
pub fn describe_commands(request: &Request, reply: &mut Reply<'_>) {
    let subcommand = request.arguments_from(1).next().unwrap_or(b"info").to_ascii_lowercase();
    match (&subcommand[..], request.arguments_from(2).len()) {
        (b"count", 0) => reply.count(listed().count()),
        (b"list", _) => match filtered(request) {
            Ok(found) => {
                reply.array(found.len());
                found.iter().for_each(|command| reply.bulk(command.name));
            }
            Err(error) => reply.error(error),
        },
        (b"info" | b"docs", names) if names > 1024 => reply.error("ERR at most 1024 commands can be named"),
        (b"info", _) => {
            let named = named_commands(request);
            reply.array(named.len());
            for command in named {
                match command {
                    Some(command) => write_info(command, reply),
                    None => reply.null(),
                }
            }
        }
        (b"docs", _) => write_docs(&Vec::from_iter(named_commands(request).into_iter().flatten()), reply),
        (b"getkeys", 1..) => write_keys(request, false, reply),
        (b"getkeysandflags", 1..) => write_keys(request, true, reply),
        (b"count", _) => reply.error(Rejection::WrongArity("command|count")),
        (b"getkeys", _) => reply.error(Rejection::WrongArity("command|getkeys")),
        (b"getkeysandflags", _) => reply.error(Rejection::WrongArity("command|getkeysandflags")),
        _ => reply.error(Rejection::unknown_subcommand(request)),
    }
}

fn listed() -> impl Iterator<Item = &'static Command> {
    commands().filter(|command| !command.is_subcommand())
}

fn filtered(request: &Request) -> Result<Vec<&'static Command>, String> {
    let words = request.arguments_from(2).take(4).map(|word| String::from_utf8_lossy(word).to_lowercase());
    let words = Vec::from_iter(words);
    Ok(match Vec::from_iter(words.iter().map(String::as_str))[..] {
        [] => commands().collect(),
        ["filterby", "module", _] => Vec::new(),
        ["filterby", "aclcat", name] => {
            Categories::named(name).unwrap_or(Categories::NONE).commands().collect()
        }
        ["filterby", "pattern", text] => {
            let pattern = Pattern::new(text.as_bytes()).map_err(|error| error.to_string())?;
            commands().filter(|command| pattern.matches(command.name.as_bytes())).collect()
        }
        _ => return Err("ERR syntax error".into()),
    })
}

/// The commands named after the subcommand, or all of them if none is.
fn named_commands(request: &Request) -> Vec<Option<&'static Command>> {
    match request.argument_count() {
        ..=2 => listed().map(Some).collect(),
        _ => request.arguments_from(2).map(find_by_full_name).collect(),
    }
}

fn write_info(command: &'static Command, reply: &mut Reply<'_>) {
    let (categories, (first_last_step, has_others)) = (command.categories(), command.keys.fixed());
    let is_script = command.keys == Keys::Script;
    let flags = [
        ("write", categories.has_any(Categories::WRITE) || command.is_keyed() && !only_reads(command)),
        ("readonly", categories.has_any(Categories::READ) || only_reads(command)),
        ("admin", categories.has_any(Categories::ADMIN)),
        ("pubsub", categories.has_any(Categories::PUBSUB)),
        ("blocking", categories.has_any(Categories::BLOCKING)),
        ("fast", categories.has_any(Categories::FAST)),
        ("no_auth", command.needs_no_login()),
        ("no_mandatory_keys", is_script),
        ("movablekeys", has_others),
    ];
    reply.array(10);
    reply.bulk(command.name);
    reply.integer(command.arity.into());
    write_set(flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(flag)), reply);
    first_last_step.into_iter().for_each(|number| reply.integer(number));
    write_set(categories.names().map(|name| format!("@{name}")), reply);
    // No tips: they would have clients send to every node what any one does for the whole cluster.
    reply.set(0);
    write_key_specifications(command, reply);
    reply.array(subcommands(command).count());
    subcommands(command).for_each(|(_, subcommand)| write_info(subcommand, reply));
}

fn only_reads(command: &Command) -> bool {
    matches!(command.action, Action::Keyed(crate::Access::Read, _)) || command.name.ends_with("_ro")
}

fn write_key_specifications(command: &Command, reply: &mut Reply<'_>) {
    let [first, others] = command.key_uses;
    let specifications = command.keys.specifications(first != others);
    reply.set(specifications.len());
    for (index, (begin, find)) in specifications.into_iter().enumerate() {
        reply.map(3);
        reply.bulk("flags");
        write_set(command.key_uses[index.min(1)].flags(), reply);
        reply.bulk("begin_search");
        match begin {
            Begin::At(index) => write_search("index", None, &[("index", index)], reply),
            Begin::After(keyword, from) => {
                write_search("keyword", Some(keyword), &[("startfrom", from)], reply)
            }
        }
        reply.bulk("find_keys");
        match find {
            Find::Range { last, step, limit } => {
                write_search("range", None, &[("lastkey", last), ("keystep", step), ("limit", limit)], reply)
            }
            Find::Counted { step } => {
                write_search("keynum", None, &[("keynumidx", 0), ("firstkey", 1), ("keystep", step)], reply)
            }
        }
    }
}

fn write_search(kind: &str, keyword: Option<&str>, numbers: &[(&str, i64)], reply: &mut Reply<'_>) {
    reply.map(2);
    ["type", kind, "spec"].into_iter().for_each(|word| reply.bulk(word));
    reply.map(keyword.iter().len() + numbers.len());
    keyword.into_iter().flat_map(|keyword| ["keyword", keyword]).for_each(|word| reply.bulk(word));
    for &(name, number) in numbers {
        reply.bulk(name);
        reply.integer(number);
    }
}

fn write_set(members: impl Iterator<Item = impl std::fmt::Display>, reply: &mut Reply<'_>) {
    let members = Vec::from_iter(members);
    reply.set(members.len());
    members.iter().for_each(|member| reply.status(member));
}

fn write_docs(commands: &[&'static Command], reply: &mut Reply<'_>) {
    reply.map(commands.len());
    for command in commands {
        let subcommands = Vec::from_iter(subcommands(command).map(|(_, subcommand)| subcommand));
        reply.bulk(command.name);
        reply.map(2 + usize::from(!subcommands.is_empty()));
        ["summary", command.summary, "group", command.group].into_iter().for_each(|text| reply.bulk(text));
        if !subcommands.is_empty() {
            reply.bulk("subcommands");
            write_docs(&subcommands, reply);
        }
    }
}

fn write_keys(request: &Request, with_flags: bool, reply: &mut Reply<'_>) {
    let has_no_keys = |command: &Command| command.keys == Keys::None || !command.has_stored_keys();
    match Call::new(Request::from_arguments(&Vec::from_iter(request.arguments_from(2)))) {
        Ok(call) if !has_no_keys(call.command()) => {
            reply.array(call.key_count());
            for (key, key_use) in call.key_uses() {
                if with_flags {
                    reply.array(2);
                    reply.bulk(key);
                    write_set(key_use.flags(), reply);
                } else {
                    reply.bulk(key);
                }
            }
        }
        Err(Rejection::WrongArity(name)) if !find_command(name.as_bytes()).is_some_and(has_no_keys) => {
            reply.error("ERR Invalid number of arguments specified for command");
        }
        Ok(_) | Err(Rejection::WrongArity(_)) => reply.error("ERR The command has no key arguments"),
        Err(_) => reply.error("ERR Invalid command specified"),
    }
}
