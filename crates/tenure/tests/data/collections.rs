//! Every type, through a real cluster and its tools, beside `valkey-server`.

use tenure_conformance::{Family, Script, Server, Valkey, assert_same_keys, compare};
use tenure_resp::Value;

use crate::{Cluster, assert_ends};

/// A few for each family and size, with keys of their own.
fn scripts(sizes: &[u32]) -> impl Iterator<Item = Script> {
    let kinds =
        Family::ALL.iter().flat_map(move |&family| sizes.iter().map(move |&members| (family, members)));
    kinds.zip(0..).map(|((family, members), seed)| Script::of(family, members, seed))
}

#[test]
fn random_transactions_of_every_type_get_valkeys_replies() {
    // A move aborts a watched transaction, and a lone partition never moves.
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&["--databases", "1"]));
    for script in scripts(&[6, 40, 700]) {
        let (mut ours, mut theirs) = (cluster.connect(), valkey.connect());
        if script.seed() % 2 == 1 {
            ours.say("HELLO 3");
            theirs.say("HELLO 3");
        }
        compare(script.with_transactions(), 700, &mut ours, &mut theirs);
    }
}

#[test]
fn every_type_is_imported_and_then_restored() {
    let (cluster, restored, valkey) =
        (Cluster::start(8), Cluster::start(4), Valkey::start(&["--databases", "1"]));
    let (mut source, mut keys) = (valkey.connect(), Vec::new());
    for script in scripts(&[6, 6, 40, 40, 700]) {
        keys.extend(script.keys());
        script.take(300).for_each(|command| drop(source.ask(&command)));
    }
    for kind in ["string", "hash", "zset", "set", "list", "stream"] {
        assert!(keys.iter().any(|key| source.ask(&["TYPE", key]).value.as_text() == Some(kind)), "{kind}");
    }
    assert_ends(&cluster.run(&["import", "--from", &valkey.address().to_string()]), 0, "Imported");
    assert_same_keys(&keys, &mut cluster.connect(), &mut source);

    let file = cluster.directory.path().join("backup");
    assert_ends(&cluster.run(&["backup", file.to_str().unwrap()]), 0, "keys");
    assert_ends(&restored.run(&["restore", file.to_str().unwrap()]), 0, "keys");
    assert_same_keys(&keys, &mut restored.connect(), &mut source);

    for kind in ["hash", "zset", "set", "list", "stream"] {
        assert_eq!(keys_of_type(kind, &mut restored.connect()), keys_of_type(kind, &mut source));
    }
}

fn keys_of_type(kind: &str, server: &mut impl Server) -> Vec<Value> {
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    loop {
        let page = server.say(&format!("SCAN {cursor} COUNT 1000 TYPE {kind}"));
        let Some([next, Value::Array(found)]) = page.as_array() else { panic!("{page:?}") };
        keys.extend(found.iter().cloned());
        cursor = next.as_text().unwrap().to_owned();
        if cursor == "0" {
            keys.sort();
            return keys;
        }
    }
}
