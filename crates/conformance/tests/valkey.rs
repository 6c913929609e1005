//! The command crate against a real Valkey.

use tenure_conformance::{Family, Listened, Model, Script, Server, Valkey, compare};
use tenure_resp::Protocol;

/// `ROUNDS=35` makes it a million commands of each family, and `FIRST_SEED` makes them others.
fn compare_family(family: Family) {
    let valkey = Valkey::start(&["--databases", "1"]);
    let setting = |name, default| std::env::var(name).map_or(default, |number| number.parse().unwrap());
    let (rounds, first_seed) = (setting("ROUNDS", 1), setting("FIRST_SEED", 0));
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
    for (seed, &(members, steps)) in (first_seed..).zip(sizes.iter().cycle().take(sizes.len() * rounds)) {
        let (protocol, hello) = [(Protocol::Resp2, "HELLO 2"), (Protocol::Resp3, "HELLO 3")][seed % 2];
        let (mut connection, mut model) = (valkey.connect(), Model::new(protocol));
        model.max_value_bytes = 1 << 30;
        connection.say(hello);
        connection.say("FLUSHALL");
        compare(Script::of(family, members, seed as u64), steps, &mut model, &mut connection);
    }
    // The same with events, which take a further round trip for each command.
    let sizes = [(3, 4000), (12, 3000), (6000, 100)];
    for (seed, &(members, steps)) in (first_seed..).zip(sizes.iter().cycle().take(sizes.len() * rounds)) {
        let (mut listened, mut model) = (Listened::open(valkey.address()), Model::listened(Protocol::Resp2));
        model.max_value_bytes = 1 << 30;
        listened.say("FLUSHALL");
        compare(Script::of(family, members, seed as u64), steps, &mut model, &mut listened);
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
