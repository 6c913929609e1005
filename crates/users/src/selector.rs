//! One set of commands, keys, channels and databases.

use tenure_commands::{
    Call, Categories, Command, Database, ServerCommand, commands, find_by_full_name, subcommands,
};

use crate::absent::is_absent;
use crate::check::Effort;
use crate::glob::{Glob, RULE_EFFORT};
use crate::{Denial, Reason};

const MODULES_CATEGORIES: [&str; 8] =
    ["@bloom", "@cms", "@cuckoo", "@json", "@search", "@tdigest", "@timeseries", "@topk"];
const ALL_DATABASES: u16 = u16::MAX;

struct KeyRule {
    glob: Glob,
    reads: bool,
    writes: bool,
}

pub struct Selector {
    /// By their numbers.
    commands: Vec<bool>,
    /// What made those, from the last `+@all` or `-@all`.
    command_rules: Vec<String>,
    keys: Vec<KeyRule>,
    channels: Vec<Glob>,
    /// A bit for each.
    databases: u16,
}

impl Default for Selector {
    fn default() -> Selector {
        Selector {
            commands: vec![false; commands().count()],
            command_rules: vec!["-@all".into()],
            keys: Vec::new(),
            channels: Vec::new(),
            databases: ALL_DATABASES,
        }
    }
}

impl Selector {
    /// An error does not quote a word that it cannot place, which may be part of a password.
    pub(crate) fn apply(&mut self, rule: &str) -> Result<(), String> {
        let lower = rule.to_ascii_lowercase();
        match (&lower[..], rule.split_at_checked(1).unwrap_or_default()) {
            ("allkeys", _) => self.apply("~*")?,
            ("allchannels", _) => self.apply("&*")?,
            ("allcommands", _) => self.apply("+@all")?,
            ("nocommands", _) => self.apply("-@all")?,
            ("resetkeys", _) => self.keys.clear(),
            ("resetchannels", _) => self.channels.clear(),
            ("alldbs", _) => self.databases = ALL_DATABASES,
            ("resetdbs", _) => self.databases = 0,
            (_, ("~", pattern)) => self.allow_keys("rw", pattern)?,
            (_, ("%", rest)) => {
                let (kinds, pattern) = rest.split_once('~').unwrap_or_default();
                self.allow_keys(&kinds.to_ascii_lowercase(), pattern)?;
            }
            (_, ("&", pattern)) => {
                self.channels.retain(|known| known.text != pattern && pattern != "*");
                self.channels.push(Glob::new(pattern)?);
            }
            (_, (sign @ ("+" | "-"), _)) => {
                self.set_commands(&lower[1..], sign == "+")?;
                self.command_rules.retain(|known| known[1..] != lower[1..] && &lower[1..] != "@all");
                self.command_rules.push(lower);
            }
            _ => {
                let numbers = lower.strip_prefix("db=").ok_or("it is no rule")?.split(',');
                let mut databases = numbers.map(|number| Database::parse(number.as_bytes()));
                let bits = databases.try_fold(0, |bits, database| database.map(|it| bits | 1 << it.number()));
                self.databases = bits.map_err(|_| "expected databases from 0 to 15, as in db=1,2")?;
            }
        }
        Ok(())
    }

    fn allow_keys(&mut self, kinds: &str, pattern: &str) -> Result<(), String> {
        if !["r", "w", "rw", "wr"].contains(&kinds) {
            return Err("expected %R~, %W~ or %RW~, and a pattern".into());
        }
        let (reads, writes) = (kinds.contains('r'), kinds.contains('w'));
        match self.keys.iter_mut().find(|known| known.glob.text == pattern) {
            Some(known) => (known.reads, known.writes) = (known.reads || reads, known.writes || writes),
            None => self.keys.push(KeyRule { glob: Glob::new(pattern)?, reads, writes }),
        }
        Ok(())
    }

    fn set_commands(&mut self, name: &str, is_allowed: bool) -> Result<(), String> {
        let set = |command: &'static Command| self.commands[usize::from(command.number())] = is_allowed;
        if name == "@all" {
            commands().for_each(set);
        } else if MODULES_CATEGORIES.contains(&name) {
            // They have no commands here.
        } else if let Some(name) = name.strip_prefix('@') {
            let category = Categories::named(name).ok_or_else(|| format!("there is no category {name:?}"))?;
            category.commands().for_each(set);
        } else if let Some(command) = find_by_full_name(name.as_bytes()) {
            subcommands(command).map(|(_, subcommand)| subcommand).chain([command]).for_each(set);
        } else if name.starts_with("select|") {
            return Err("a rule for a first argument is not supported; name databases as in db=1,2".into());
        } else if is_allowed && name.starts_with("tenure.") {
            // It may be a later release's, and one file must suit both. A misspelt grant only allows less.
        } else if !is_absent(name) {
            return Err(format!("there is no command or subcommand {name:?}"));
        }
        Ok(())
    }

    pub(crate) async fn check(&self, call: &Call, database: Database, effort: &Effort) -> Result<(), Denial> {
        let (command, request) = (call.exact_command(), call.request());
        let require =
            |is_met, reason, object: &[u8]| if is_met { Ok(()) } else { Err(Denial::new(reason, object)) };
        let require_database = |database: Database| match self.has_database(database, command) {
            true => Ok(()),
            false => Err(Denial::new(Reason::Database, database.number().to_string().as_bytes())),
        };
        require(
            self.has_command(command) || command.needs_no_login(),
            Reason::Command,
            command.name.as_bytes(),
        )?;
        if command.spans_database() {
            require_database(database)?;
        }
        for (stored, key_use) in call.key_uses() {
            let (database, name) = Database::of(stored);
            require_database(Database::in_charge_of(stored).unwrap_or(database))?;
            let is_stand_in = name == Call::STAND_IN_KEY && !command.is_keyed();
            let is_allowed =
                effort.any_matches(self.key_globs(key_use.reads(), key_use.writes()), name).await;
            require(is_allowed || is_stand_in, Reason::Key, name)?;
        }
        let is_flush = call.server_command() == Some(ServerCommand::FlushAll);
        // These reach keys that they do not name.
        if is_flush || command.is_tenures_own() && !command.is_keyed() {
            require(self.has_key(Glob::is_all, !is_flush, is_flush), Reason::Key, b"*")?;
            require(self.databases == ALL_DATABASES || command.name == "flushdb", Reason::Database, b"*")?;
        }
        let channels = match call.server_command() {
            Some(ServerCommand::Select) => {
                return Database::parse(request.argument(1)).map_or(Ok(()), require_database);
            }
            Some(ServerCommand::Subscribe) => request.argument_count() - 1,
            _ => command.name.ends_with("publish").into(),
        };
        for name in request.arguments_from(1).take(channels) {
            let is_allowed = if command.name == "psubscribe" {
                effort.spend(self.channels.len() * RULE_EFFORT).await;
                self.has_channel(name, true)
            } else {
                effort.any_matches(self.channels.iter(), name).await
            };
            require(is_allowed, Reason::Channel, name)?;
        }
        Ok(())
    }

    pub(crate) fn globs(&self) -> impl Iterator<Item = &Glob> {
        self.key_globs(false, false).chain(&self.channels)
    }

    fn key_globs(&self, reads: bool, writes: bool) -> impl Iterator<Item = &Glob> {
        self.keys
            .iter()
            .filter(move |rule| rule.reads >= reads && rule.writes >= writes)
            .map(|rule| &rule.glob)
    }

    pub(crate) fn has_command(&self, command: &'static Command) -> bool {
        self.commands[usize::from(command.number())]
    }

    /// The cluster's own is for the commands that copy a cluster.
    fn has_database(&self, database: Database, command: &Command) -> bool {
        self.may_select(database) || self.databases == ALL_DATABASES && command.is_tenures_own()
    }

    fn may_select(&self, database: Database) -> bool {
        u32::from(self.databases) >> database.number() & 1 == 1
    }

    fn has_key(&self, is_match: impl Fn(&Glob) -> bool, reads: bool, writes: bool) -> bool {
        self.key_globs(reads, writes).any(is_match)
    }

    pub(crate) fn shows_key(&self, database: Database, name: &[u8]) -> bool {
        self.may_select(database) && self.has_key(|glob| glob.matches(name), false, false)
    }

    /// A pattern must be spelt as its rule is.
    pub(crate) fn has_channel(&self, name: &[u8], is_pattern: bool) -> bool {
        let allows = |glob: &Glob| if is_pattern { glob.text.as_bytes() == name } else { glob.matches(name) };
        self.channels.iter().any(|glob| glob.is_all() || allows(glob))
    }

    /// Whether it allows all that a script could do.
    pub(crate) fn reaches_all_data(&self) -> bool {
        self.reaches_all_data_by(commands().filter(|command| command.runs_in_scripts()))
    }

    pub(crate) fn reaches_all_data_by(&self, mut needed: impl Iterator<Item = &'static Command>) -> bool {
        self.databases == ALL_DATABASES
            && self.has_key(Glob::is_all, true, true)
            && self.channels.iter().any(Glob::is_all)
            && needed.all(|command| self.has_command(command))
    }

    /// Rules that would make it again, by the names that `ACL GETUSER` gives them.
    pub fn rules(&self) -> [(&'static str, String); 4] {
        let key = |KeyRule { glob, reads, writes }: &KeyRule| match (reads, writes) {
            (true, true) => format!("~{}", glob.text),
            (true, false) => format!("%R~{}", glob.text),
            (false, _) => format!("%W~{}", glob.text),
        };
        let numbers = (0..Database::COUNT).filter(|number| self.databases >> number & 1 == 1);
        let databases = match self.databases {
            ALL_DATABASES => "alldbs".into(),
            0 => "resetdbs".into(),
            _ => format!("db={}", Vec::from_iter(numbers.map(|number| number.to_string())).join(",")),
        };
        [
            ("commands", self.command_rules.join(" ")),
            ("keys", Vec::from_iter(self.keys.iter().map(key)).join(" ")),
            (
                "channels",
                Vec::from_iter(self.channels.iter().map(|glob| format!("&{}", glob.text))).join(" "),
            ),
            ("databases", databases),
        ]
    }

    pub(crate) fn text(&self) -> String {
        let [commands, keys, channels, databases] = self.rules().map(|(_, rules)| rules);
        let reset = if channels == "&*" { "" } else { "resetchannels" };
        let parts = [&keys, reset, &channels, &databases, &commands];
        Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty())).join(" ")
    }
}
