//! What `COMMAND` says of each command, beside what Valkey says.

use std::collections::{BTreeMap, BTreeSet};

use tenure_conformance::{Model, Server, Valkey};
use tenure_resp::{Protocol, Value};

/// The others concern replicas, loading and eviction.
const FLAGS: [&str; 9] = [
    "write",
    "readonly",
    "admin",
    "pubsub",
    "blocking",
    "fast",
    "no_auth",
    "no_mandatory_keys",
    "movablekeys",
];

fn shared_names() -> impl Iterator<Item = &'static str> {
    let is_shared = |name: &&str| !name.starts_with("tenure.") && *name != "client|maint_notifications";
    tenure_commands::commands().map(|command| command.name).filter(is_shared)
}

fn items(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

fn words(value: &Value) -> BTreeSet<&str> {
    items(value).iter().map(|word| word.as_text().unwrap()).collect()
}

fn fields(value: &Value) -> BTreeMap<&str, &Value> {
    items(value).chunks(2).map(|pair| (pair[0].as_text().unwrap(), &pair[1])).collect()
}

fn describe(server: &mut impl Server, name: &str) -> String {
    let [info, docs] = ["INFO", "DOCS"].map(|kind| server.say(&format!("COMMAND {kind} {name}")));
    let row = items(&items(&info)[0]);
    let mut flags = &words(&row[2]) & &BTreeSet::from(FLAGS);
    let mut specifications = Vec::from_iter(items(&row[8]).iter().map(fields));
    specifications.iter_mut().for_each(|specification| _ = specification.remove("notes"));
    // Valkey's may also read the keys of `BY` and `GET` patterns.
    if name.starts_with("sort") {
        specifications.truncate(1);
        flags.remove("movablekeys");
    }
    let group = fields(&items(&docs)[1])["group"];
    format!("{:?}", (&row[..2], flags, &row[3..6], words(&row[6]), specifications, group))
}

#[test]
fn arities_flags_categories_key_specifications_and_groups_are_the_same() {
    let valkey = Valkey::start(&[]);
    let (mut connection, mut model) = (valkey.connect(), Model::new(Protocol::Resp2));
    let both = shared_names().map(|name| [describe(&mut model, name), describe(&mut connection, name)]);
    let differences = Vec::from_iter(both.filter(|[ours, theirs]| ours != theirs).map(|it| it.join("\n")));
    assert!(differences.is_empty(), "{}", differences.join("\n\n"));
}

#[test]
fn the_same_keys_are_found_with_the_same_flags() {
    let valkey = Valkey::start(&[]);
    let (mut connection, mut model) = (valkey.connect(), Model::new(Protocol::Resp2));
    for command in [
        "SET a 1",
        "SET a 1 NX GET",
        "SET a get IFEQ 1",
        "BITFIELD a GET u8 0",
        "BITFIELD a GET u8 0 OVERFLOW SAT INCRBY u8 0 1",
        "MSET a 1 b 2",
        "MSETEX 2 a 1 b 2 NX",
        "COPY a b REPLACE",
        "BITOP AND a b c",
        "PING",
        "SPUBLISH a b",
        "GET a b",
        "NOSUCH a",
        "EVAL script 0 a",
        "FCALL_RO f 2 a b c",
        "XGROUP CREATE a g $",
        "XREADGROUP GROUP streams c COUNT 1 STREAMS a b > >",
        "ZUNIONSTORE a 2 b c WEIGHTS 1 2",
        "ZDIFF 2 a b",
        "BZMPOP 0 2 a b MIN",
        "BZPOPMIN a b 0",
        "SORT a LIMIT 0 1 STORE b",
        "GEORADIUS a 0 0 1 m COUNT 1 STORE b",
        "GEORADIUSBYMEMBER a store 1 m ASC",
    ] {
        for question in ["GETKEYS", "GETKEYSANDFLAGS"].map(|form| format!("COMMAND {form} {command}")) {
            assert_eq!(model.say(&question), connection.say(&question), "{question}");
        }
    }
    for filter in ["ACLCAT hash", "PATTERN xinfo|[cgs]*", "ACLCAT nosuch", "MODULE json"] {
        let question = format!("COMMAND LIST FILTERBY {filter}");
        assert_eq!(words(&model.say(&question)), words(&connection.say(&question)), "{question}");
    }
}
