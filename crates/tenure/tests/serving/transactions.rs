use std::thread;

use tenure_resp::Value;

use crate::support::*;

#[test]
fn a_transaction_runs_whole_or_not_at_all() {
    let cluster = Cluster::start(1, 2);
    let (mut wire, mut rival) = (cluster.connect(0), cluster.connect(0));
    let mut exec = |commands: &[&str]| wire.pipeline(commands).unwrap().pop().unwrap();
    let replies = exec(&["MULTI", "SET {t}a 1", "PING", "INCR {t}a", "MGET {t}a {t}b", "EXEC"]);
    let values = Value::Array(vec![bulk("2"), Value::Null]);
    assert_eq!(replies, Value::Array(vec![ok(), status("PONG"), Value::Integer(2), values]));
    assert_eq!(exec(&["MULTI", "EXEC"]), Value::Array(Vec::new()));

    assert_eq!(error_code(&exec(&["MULTI", "SET {t}a lost", "NONSENSE", "EXEC"])), Some("EXECABORT"));
    assert_eq!(error_code(&exec(&["MULTI", "SET {t}a lost", "FLUSHALL", "EXEC"])), Some("EXECABORT"));
    assert_eq!(error_code(&exec(&["MULTI", "SET {t}a lost", "SET {u}a lost", "EXEC"])), Some("CROSSSLOT"));
    assert_eq!(error_code(&exec(&["MULTI", "SET {t}a lost", "DISCARD", "EXEC"])), Some("ERR"));

    // A change counts even if it is undone, and even for a key that is absent before and after.
    for (key, change) in [("{t}a", ["SET {t}a 3", "SET {t}a 2"]), ("{t}b", ["SET {t}b 1", "DEL {t}b"])] {
        assert_eq!(exec(&[&format!("WATCH {key}")]), ok());
        rival.pipeline(&change).unwrap();
        assert_eq!(exec(&["MULTI", "SET {t}a lost", "EXEC"]), Value::Null, "{key}");
    }
    assert_eq!(exec(&["WATCH {t}a", "MULTI", "GET {t}a", "EXEC"]), Value::Array(vec![bulk("2")]));
}

#[test]
fn watched_increments_through_two_nodes_are_never_lost() {
    let mut cluster = Cluster::start(1, 2);
    let ports = [0, 1].map(|_| cluster.add_with_port("--any-key-listen").1);
    thread::scope(|scope| {
        for port in [ports, ports].concat() {
            scope.spawn(move || {
                let (mut wire, mut done) = (Wire::connect(port), 0);
                while done < 50 {
                    let seen = wire.pipeline(&["WATCH count", "GET count"]).unwrap();
                    assert_eq!(seen[0], ok());
                    let next = seen[1].as_text().map_or(1, |count| count.parse::<u32>().unwrap() + 1);
                    let replies = wire.pipeline(&["MULTI", &format!("SET count {next}"), "EXEC"]).unwrap();
                    done += usize::from(replies[2] == Value::Array(vec![ok()]));
                }
            });
        }
    });
    assert_eq!(Wire::connect(ports[0]).call("GET count"), bulk("200"));
}
