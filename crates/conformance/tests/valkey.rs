//! The command crate against a real Valkey.

use tenure_conformance::{Family, Model, Script, Server, Valkey, compare};
use tenure_resp::{Protocol, Value};

/// `ROUNDS=35` makes it a million commands of each family.
fn compare_family(family: Family) {
    let valkey = Valkey::start(&["--databases", "1"]);
    let rounds = std::env::var("ROUNDS").map_or(1, |rounds| rounds.parse().unwrap());
    // On both sides of the sizes at which either server changes its form, and at which a command pauses.
    let sizes = [
        (6, 5000),
        (6, 5000),
        (12, 5000),
        (12, 5000),
        (40, 5000),
        (40, 5000),
        (300, 2000),
        (1200, 600),
        (6000, 150),
    ];
    for (seed, &(members, steps)) in sizes.iter().cycle().take(sizes.len() * rounds).enumerate() {
        let (protocol, hello) = [(Protocol::Resp2, "HELLO 2"), (Protocol::Resp3, "HELLO 3")][seed % 2];
        let (mut connection, mut model) = (valkey.connect(), Model::new(protocol));
        model.max_value_bytes = 1 << 30;
        connection.say(hello);
        connection.say("FLUSHALL");
        compare(Script::of(family, members, seed as u64), steps, &mut model, &mut connection);
    }
}

macro_rules! families {
    ($($name:ident: $family:ident),* $(,)?) => {$(
        #[test]
        fn $name() {
            compare_family(Family::$family);
        }
    )*};
}

families! {
    random_commands_get_the_same_replies: Plain,
    sorted_sets_get_the_same_replies: SortedSets,
    places_get_the_same_replies: Geo,
    sets_get_the_same_replies: Sets,
    hashes_get_the_same_replies: Hashes,
    lists_get_the_same_replies: Lists,
    streams_get_the_same_replies: Streams,
    bitmaps_get_the_same_replies: Bitmaps,
    distinct_elements_get_the_same_counts: Counting,
}

#[test]
fn arities_and_key_positions_are_the_same() {
    let valkey = Valkey::start(&[]);
    let (mut connection, mut model) = (valkey.connect(), Model::new(Protocol::Resp2));
    let shape = |info: Value| {
        let row = info.as_array().unwrap()[0].as_array().unwrap();
        [0, 1, 3, 4, 5].map(|field| row[field].clone())
    };
    for command in tenure_commands::commands().filter(|command| !command.name.starts_with("tenure.")) {
        let question = format!("COMMAND INFO {}", command.name);
        assert_eq!(shape(model.say(&question)), shape(connection.say(&question)));
    }
    for command in [
        "MSET a 1 b 2",
        "MSETEX 2 a 1 b 2 NX",
        "COPY a b REPLACE",
        "PING",
        "GET a b",
        "NOSUCH a",
        "ZUNIONSTORE a 2 b c WEIGHTS 1 2",
        "ZDIFF 2 a b",
        "BZMPOP 0 2 a b MIN",
        "BZPOPMIN a b 0",
        "GEORADIUS a 0 0 1 m COUNT 1 STORE b",
        "GEORADIUSBYMEMBER a store 1 m ASC",
    ] {
        let question = format!("COMMAND GETKEYS {command}");
        assert_eq!(model.say(&question), connection.say(&question), "{question}");
    }
}
