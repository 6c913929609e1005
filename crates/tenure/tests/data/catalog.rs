//! S62: libraries and settings are copied by name, and a tool exits 0 only if it has copied them all.

use std::time::Instant;

use tenure_conformance::{Connection, Server, Valkey};
use tenure_fleet::NodeId;
use tenure_resp::Value;

use crate::follow::Follower;
use crate::paging::many;
use crate::{Cluster, assert_ends};

/// Each function returns `result`.
fn load(server: &mut Connection, library: &str, functions: &[&str], result: i64) {
    let register = |name| format!("redis.register_function('{name}',function()return({result})end)\n");
    let text = String::from_iter(functions.iter().map(register));
    let reply = server.insist(&format!("FUNCTION LOAD REPLACE #!lua\tname={library}\n{text}"));
    assert_eq!(reply.as_text(), Some(library));
}

fn results<const N: usize>(server: &mut Connection, functions: [&str; N]) -> [Option<i64>; N] {
    functions.map(|name| server.insist(&format!("FCALL {name} 0")).as_integer())
}

fn events(server: &mut Connection) -> Value {
    server.insist("CONFIG GET notify-keyspace-events")
}

fn address_of(cluster: &Cluster) -> String {
    cluster.fleet.address(NodeId::Compute(0)).unwrap().to_string()
}

#[test]
fn a_destination_gains_libraries_and_loses_none() {
    let (source, destination) = (Cluster::start(1), Cluster::start(1));
    let (mut from, mut to, address) = (source.connect(), destination.connect(), address_of(&destination));
    load(&mut from, "new", &["new"], 1);
    load(&mut from, "both", &["both"], 1);
    for command in ["CONFIG SET notify-keyspace-events Ex", "SELECT 3", "SET key value"] {
        assert_eq!(from.insist(command).as_text(), Some("OK"));
    }
    assert_ends(&source.run(&["backup", "file"]), 0, "Saved");
    let file = source.directory.path().join("file").display().to_string();
    for (cluster, words, code, both) in [
        (&destination, &["restore", &file, "--only-missing"][..], 0, 2),
        (&destination, &["restore", &file, "--overwrite"], 0, 1),
        (&destination, &["restore", &file], 1, 2),
        (&source, &["export", "--to", &address, "--overwrite"], 0, 1),
    ] {
        let has_setting = !words.contains(&"--only-missing");
        if has_setting {
            to.insist("CONFIG SET notify-keyspace-events Kl");
        }
        let expected = events(if has_setting { &mut to } else { &mut from });
        ["FUNCTION FLUSH", "FLUSHALL"].iter().for_each(|command| drop(to.insist(command)));
        load(&mut to, "own", &["own"], 2);
        load(&mut to, "both", &["both"], 2);
        let output = cluster.run(words);
        assert_eq!(results(&mut to, ["new", "both", "own"]), [1, both, 2].map(Some), "{words:?}");
        assert_eq!((events(&mut to), to.insist("DBSIZE")), (expected, Value::Integer(0)), "{words:?}");
        assert_ends(&output, code, " 1 keys");
    }
}

#[test]
fn an_export_follows_functions_from_library_to_library() {
    let (source, standby, valkey) = (Cluster::start(1), Cluster::start(1), Valkey::start(&[]));
    let mut from = source.connect();
    for (address, mut to) in
        [(valkey.address().to_string(), valkey.connect()), (address_of(&standby), standby.connect())]
    {
        load(&mut to, "own", &["own"], 0);
        // The last takes a name that the destination uses, so it must change nothing.
        let versions: [[&[&str]; 2]; 4] = [
            [&["f"], &["g", "h"]],
            [&["f", "g"], &["h"]],
            [&["h"], &["f", "g"]],
            [&["f", "own"], &["g", "h"]],
        ];
        for (version, [first, second]) in (0..).zip(versions) {
            from.insist("FUNCTION FLUSH");
            load(&mut from, "a", first, version);
            load(&mut from, "b", second, version);
            let (code, words) = if version < 3 { (0, "Exported") } else { (1, "already exists") };
            assert_ends(&source.run(&["export", "--overwrite", "--to", &address]), code, words);
            let copied = version.min(2);
            assert_eq!(results(&mut to, ["f", "g", "h", "own"]), [copied, copied, copied, 0].map(Some));
        }
    }
}

#[test]
fn an_import_fails_if_it_may_not_read_the_libraries_that_there_are() {
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&[]));
    let (mut source, import) = (valkey.connect(), ["import", "--from", &valkey.address().to_string()]);
    source.say("ACL SETUSER default -function|list");
    assert_ends(&cluster.run(&import), 0, "Imported");
    load(&mut source, "a", &["f"], 1);
    assert_ends(&cluster.run(&import), 1, "were left out");
}

#[test]
fn an_export_fails_if_its_destination_is_flushed() {
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&[]));
    cluster.connect().insist("SET key value");
    let mut export =
        Follower::spawn(&mut cluster.command(&["export", "--follow", "--to", &valkey.address().to_string()]));
    export.says("Following");
    valkey.connect().say("FLUSHALL");
    export.cut_over();
    export.ends(1, "was flushed");
}

#[test]
fn an_import_refuses_another_tenure() {
    let (source, cluster) = (Cluster::start(1), Cluster::start(1));
    assert_ends(&cluster.run(&["import", "--from", &source.any_key.address.to_string()]), 1, "tenure export");
}

#[test]
fn a_name_that_looks_like_another_databases_key_stays_in_its_own() {
    let (cluster, [first, last]) = (Cluster::start(1), [(); 2].map(|()| Valkey::start(&[])));
    // Lua spells the bytes that are not text.
    let on_odd_key =
        |words| format!(r"EVAL return(redis.call({words})) 1 {{1}}").replace("KEY", r"'\255db{1}\255k'");
    let mut source = first.connect();
    [&on_odd_key("'SET',KEY,'zero'"), "SELECT 1", "SET k one"]
        .iter()
        .for_each(|command| drop(source.say(command)));
    assert_ends(&cluster.run(&["import", "--from", &first.address().to_string()]), 0, "Imported 2 keys");
    assert_ends(&cluster.run(&["export", "--to", &last.address().to_string()]), 0, "Exported");
    for mut copy in [cluster.connect(), last.connect()] {
        let replies = [&on_odd_key("'GET',KEY"), "SELECT 1", "GET k"].map(|command| copy.insist(command));
        assert_eq!(replies.each_ref().map(Value::as_text), ["zero", "OK", "one"].map(Some));
    }
}

#[test]
fn half_a_collection_is_in_no_listing_and_goes_with_a_flush() {
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&[]));
    valkey.connect().say(&many("RPUSH list", 0..400, |_| "x".repeat(1000)));
    // It stores one part, and then waits for minutes.
    let import = ["import", "--rate", "1KB", "--from", &valkey.address().to_string()];
    let (_import, mut client) = (Follower::spawn(&mut cluster.command(&import)), cluster.connect());
    let began = Instant::now();
    let stored = |client: &mut Connection| {
        let (mut count, mut hash) = (0, 0);
        while hash >= 0 {
            let page = client.insist(&format!("TENURE.SCAN 0 {hash} 10000"));
            let Some([_, Value::Integer(next), Value::Array(keys)]) = page.as_array() else {
                panic!("{page:?}")
            };
            (count, hash) = (count + keys.len(), *next);
        }
        count
    };
    while stored(&mut client) == 0 {
        assert!(began.elapsed().as_secs() < 60, "no part came");
    }
    assert_eq!(["KEYS *", "RANDOMKEY"].map(|it| client.insist(it)), [Value::Array(Vec::new()), Value::Null]);
    client.insist("FLUSHALL");
    assert_eq!((stored(&mut client), client.insist("DBSIZE")), (0, Value::Integer(0)));
}
