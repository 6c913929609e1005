//! `COMMAND`: the table, as cluster clients read it to find a request's keys.

use tenure_resp::{Reply, Request};

use crate::ServerCommand::{Publish, Subscribe, Unsubscribe};
use crate::command::Action;
use crate::key_positions::Keys;
use crate::lookup::{find_subcommand, subcommands};
use crate::{Access, Command, Rejection, commands, find_command};

/// Answers `COMMAND` and its subcommands.
pub fn describe_commands(request: &Request, reply: &mut Reply<'_>) {
    let subcommand = request.arguments_from(1).next().unwrap_or(b"info").to_ascii_lowercase();
    match (&subcommand[..], request.arguments_from(2).len()) {
        (b"count", 0) => reply.count(listed().count()),
        (b"list", 0) => {
            reply.array(listed().count());
            listed().for_each(|command| reply.bulk(command.name));
        }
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
        (b"docs", _) => {
            let named = named_commands(request);
            reply.map(named.iter().flatten().count());
            named.iter().flatten().for_each(|command| write_docs(command, reply));
        }
        (b"getkeys", 1..) => write_keys(request, reply),
        (b"count", _) => reply.error(Rejection::WrongArity("command|count")),
        (b"getkeys", _) => reply.error(Rejection::WrongArity("command|getkeys")),
        (b"list", _) => reply.error("ERR syntax error"),
        _ => reply.error(Rejection::unknown_subcommand(request)),
    }
}

fn listed() -> impl Iterator<Item = &'static Command> {
    commands().filter(|command| !command.is_subcommand())
}

/// The commands named after the subcommand, or all of them if none is.
fn named_commands(request: &Request) -> Vec<Option<&'static Command>> {
    match request.argument_count() {
        ..=2 => listed().map(Some).collect(),
        _ => request.arguments_from(2).map(find_by_full_name).collect(),
    }
}

fn find_by_full_name(name: &[u8]) -> Option<&'static Command> {
    let mut parts = name.splitn(2, |&byte| byte == b'|');
    let command = find_command(parts.next()?)?;
    parts.next().map_or(Some(command), |name| find_subcommand(command, name))
}

fn write_info(command: &Command, reply: &mut Reply<'_>) {
    let (flag, category) = match command.action {
        Action::Keyed(Access::Read, _) => (Some("readonly"), Some("@read")),
        Action::Keyed(..) | Action::Set => (Some("write"), Some("@write")),
        _ if command.keys == Keys::Script => {
            (command.name.ends_with("_ro").then_some("readonly"), Some("@scripting"))
        }
        // Cluster clients route such a command by its channel.
        Action::Server(Publish | Subscribe | Unsubscribe) => (Some("pubsub"), Some("@pubsub")),
        Action::Server(_) | Action::Container => (None, None),
    };
    let (first_last_step, has_others) = command.keys.fixed();
    let flags = Vec::from_iter(flag.into_iter().chain(has_others.then_some("movablekeys")));
    reply.array(10);
    reply.bulk(command.name);
    reply.integer(command.arity.into());
    write_set(&flags, reply);
    first_last_step.into_iter().for_each(|number| reply.integer(number));
    write_set(category.as_slice(), reply);
    // Tips and key specifications: the positions above, or else `COMMAND GETKEYS`, find every key.
    (0..2).for_each(|_| reply.set(0));
    reply.array(subcommands(command).count());
    subcommands(command).for_each(|(_, subcommand)| write_info(subcommand, reply));
}

fn write_set(members: &[&str], reply: &mut Reply<'_>) {
    reply.set(members.len());
    members.iter().for_each(|member| reply.status(member));
}

fn write_docs(command: &Command, reply: &mut Reply<'_>) {
    reply.bulk(command.name);
    reply.map(2);
    ["summary", command.summary, "group", command.group].into_iter().for_each(|text| reply.bulk(text));
}

fn write_keys(request: &Request, reply: &mut Reply<'_>) {
    let argument_count = request.argument_count() - 2;
    let command = find_command(request.argument(2)).and_then(|command| match command.action {
        Action::Container if argument_count > 1 => find_subcommand(command, request.argument(3)),
        _ => Some(command),
    });
    match command {
        None => reply.error("ERR Invalid command specified"),
        Some(command) if command.keys == Keys::None => reply.error("ERR The command has no key arguments"),
        Some(command) if !command.accepts(argument_count) => {
            reply.error("ERR Invalid number of arguments specified for command");
        }
        Some(command) => {
            let count = command.keys.count(request, 2);
            reply.array(count);
            (0..count)
                .for_each(|key| reply.bulk(request.argument(2 + command.keys.position(request, 2, key))));
        }
    }
}
