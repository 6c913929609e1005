//! Numbered databases and functions, into a cluster and out of it.

use tenure_conformance::{Connection, Server, Valkey, assert_same_keys};
use tenure_resp::Value;

use crate::export::{fill, keys_of};
use crate::follow::Follower;
use crate::{Cluster, assert_ends};

const LOAD: &str = "FUNCTION LOAD #!lua\tname=fares\nredis.register_function('fare',function()return(12)end)";

fn run_all(server: &mut Connection, commands: &[&str]) {
    for command in commands {
        assert!(!matches!(server.insist(command), Value::Error(_)), "{command}");
    }
}

fn assert_same_databases(one: &mut Connection, other: &mut Connection) {
    for select in (0..16).map(|number| format!("SELECT {number}")) {
        assert_eq!(one.say(&select), other.say(&select));
        let keys = keys_of(one);
        assert_eq!(keys_of(other), keys, "{select}");
        assert_same_keys(&keys, one, other);
    }
    assert_eq!(other.insist("FCALL fare 0"), Value::Integer(12));
}

#[test]
fn databases_and_functions_go_from_valkey_through_a_cluster_to_another_valkey() {
    let (cluster, [first, last]) = (Cluster::start(8), [(); 2].map(|()| Valkey::start(&[])));
    let mut source = first.connect();
    run_all(&mut source, &[LOAD, "SET plain main", "SELECT 1", "SET plain first", "SELECT 15"]);
    fill(&mut source);
    assert_ends(&cluster.run(&["import", "--from", &first.address().to_string()]), 0, "Imported 16 keys");
    assert_same_databases(&mut source, &mut cluster.connect());
    assert_ends(&cluster.run(&["export", "--to", &last.address().to_string()]), 0, "Exported");
    assert_same_databases(&mut source, &mut last.connect());
}

#[test]
fn an_import_follows_each_database_even_one_that_was_empty_or_becomes_so() {
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&[]));
    let mut source = valkey.connect();
    run_all(&mut source, &["MSET shared 0 moved 0", "SELECT 1", "SET shared 1", "SELECT 2", "SET shared 2"]);
    run_all(&mut source, &["XADD jobs 1-1 a b", "XGROUP CREATE jobs workers 0"]);
    let mut import = Follower::spawn(&mut cluster.command(&[
        "import",
        "--follow",
        "--from",
        &valkey.address().to_string(),
    ]));
    import.says("Following");
    run_all(&mut source, &["XGROUP SETID jobs workers 1-1", "INCR shared", "SELECT 1", "DEL shared"]);
    run_all(&mut source, &["SELECT 0", "MOVE moved 7", "SELECT 9", "RPUSH new a", LOAD]);
    import.cut_over();
    import.ends(0, "is a whole copy");
    assert_same_databases(&mut source, &mut cluster.connect());
}

#[test]
fn a_valkey_cluster_gets_every_type_at_its_slots_owner_and_refuses_a_database_that_it_lacks() {
    let (cluster, valkeys) = (Cluster::start(8), Valkey::start_cluster());
    let (mut source, address) = (cluster.connect(), valkeys[0].address().to_string());
    let keys = fill(&mut source);
    run_all(&mut source, &[LOAD]);
    assert_ends(&cluster.run(&["export", "--to", &address]), 0, "Exported");
    let mut found = Vec::new();
    for mut node in valkeys.iter().map(Valkey::connect) {
        let own = keys_of(&mut node);
        assert_same_keys(&own, &mut source, &mut node);
        assert_eq!((own.is_empty(), node.say("FCALL fare 0")), (false, Value::Integer(12)));
        found.extend(own);
    }
    found.sort();
    assert_eq!(found, keys);
    run_all(&mut source, &["SELECT 1", "SET plain first"]);
    assert_ends(&cluster.run(&["export", "--to", &address, "--overwrite"]), 1, "answered SELECT");
}
