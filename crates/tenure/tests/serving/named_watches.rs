//! Clients whose names begin with `watch:`. `tests/clients/check_watches.py` runs the real libraries.

use tenure_resp::Value;

use crate::support::*;

const NAME: &str = "CLIENT SETNAME watch:dispatch";
const IOREDIS: [&str; 3] = ["CLIENT SETINFO LIB-VER 6.2.0", "CLIENT SETINFO LIB-NAME ioredis", "info"];

/// The last reply to a greeting, some watches and a transaction, on a new connection.
fn commit(cluster: &Cluster, greeting: &[&str], watches: &[&str]) -> Value {
    let requests = [greeting, watches, &["MULTI", "INCR {trip}fare", "EXEC"]].concat();
    cluster.connect(0).pipeline(&requests).unwrap().pop().unwrap()
}

#[test]
fn a_transaction_commits_only_after_exactly_one_watch() {
    let cluster = Cluster::start(1, 1);
    let greetings: [&[&str]; 6] = [
        &[NAME],
        &[&[NAME], &IOREDIS[..]].concat(),
        &[&["hello 3 AUTH default secret", NAME], &IOREDIS[..]].concat(),
        &[NAME, "info"],
        &["HELLO 3 SETNAME watch:", "CLIENT SETINFO LIB-VER 6.4.0", "CLIENT SETINFO LIB-NAME node-redis"],
        &["PING", NAME, "CLIENT SETINFO LIB-NAME redis-py"],
    ];
    let (one, other) = ("WATCH {trip}fare {trip}driver", "WATCH {trip}rider");
    for (greeting, commits) in greetings.iter().zip(1..) {
        let spent = [one, "MULTI", "EXEC"];
        for watches in [&[][..], &[one, "UNWATCH"], &spent, &[one, other], &[one, one, other]] {
            assert_eq!(error_code(&commit(&cluster, greeting, watches)), Some("EXECABORT"), "{watches:?}");
        }
        // A refusal leaves the connection fit for another try.
        let again = [one, other, "MULTI", "EXEC", one];
        assert_eq!(commit(&cluster, greeting, &again).as_array(), Some(&[Value::Integer(commits)][..]));
        let conflict = commit(&cluster, greeting, &[one, "SET {trip}driver 7"]);
        assert!(conflict.as_array().is_none() && error_code(&conflict).is_none(), "{conflict:?}");
    }
}

#[test]
fn a_name_that_the_library_would_not_repeat_lets_nobody_watch() {
    let cluster = Cluster::start(1, 1);
    let redis_rs = ["CLIENT SETINFO LIB-NAME redis-rs", "CLIENT SETINFO LIB-VER 1.8.6"];
    for greeting in [&IOREDIS[..], &IOREDIS[..2], &["info"], &redis_rs] {
        for names in [&[NAME][..], &[], &["CLIENT SETNAME watcher"]] {
            let Value::Error(error) = commit(&cluster, &[greeting, names].concat(), &["WATCH {trip}fare"])
            else {
                panic!("{greeting:?} and {names:?} may watch");
            };
            assert!(String::from_utf8_lossy(&error).contains("begins with 'watch:'"), "{error:?}");
        }
    }
    assert_eq!(cluster.connect(0).call("GET {trip}fare"), Value::Null);
}
