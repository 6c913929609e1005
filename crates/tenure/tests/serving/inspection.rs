//! `SLOWLOG`, `CLIENT LIST` and `CLIENT KILL`.

use std::collections::HashMap;

use tenure_resp::Value;

use crate::support::*;

fn clients(wire: &mut Wire, filter: &str) -> Vec<HashMap<String, String>> {
    let fields = |line: &str| {
        line.split(' ')
            .map(|field| field.split_once('=').unwrap())
            .map(|(a, b)| (a.into(), b.into()))
            .collect()
    };
    wire.call(format!("CLIENT LIST {filter}").trim_end()).as_text().unwrap().lines().map(fields).collect()
}

fn address(wire: &Wire) -> String {
    wire.stream.local_addr().unwrap().to_string()
}

#[test]
fn clients_are_listed_and_closed_by_any_filter() {
    let cluster = Cluster::start(1, 1);
    let (mut admin, mut others) = (cluster.connect(0), Vec::from_iter((0..12).map(|_| cluster.connect(0))));
    for (index, wire) in others.iter_mut().enumerate() {
        let (name, library) = (format!("CLIENT SETNAME app{}", index / 4), "CLIENT SETINFO lib-name test");
        assert_eq!(wire.pipeline(&[&name, library, "MULTI"]).unwrap(), [ok(), ok(), ok()]);
    }
    assert_eq!(clients(&mut admin, "TYPE normal LIB-NAME test").len(), 12);
    assert!(
        ["TYPE pubsub", "MAXAGE 9999", "IDLE 9999"]
            .iter()
            .all(|filter| clients(&mut admin, filter).is_empty())
    );
    let [first, second] =
        [0, 1].map(|index| clients(&mut admin, &format!("ADDR {}", address(&others[index]))).remove(0));
    let shown = ["name", "cmd", "flags", "laddr"].map(|field| first[field].as_str());
    assert_eq!(shown, ["app0", "multi", "x", &cluster.address(0).to_string()]);

    for bad in
        ["", " ID 0", " ID x", " TYPE odd", " USER odd", " SKIPME perhaps", " NAME app1 ID", " 1.2.3.4:5"]
    {
        assert_eq!(error_code(&admin.call(&format!("CLIENT KILL{bad}"))), Some("ERR"), "{bad}");
    }
    let mut kill = |filter: &str| admin.call(&format!("CLIENT KILL {filter}"));
    assert_eq!(kill(&format!("ID {} {} NAME app1", first["id"], second["id"])), Value::Integer(0));
    assert_eq!(kill(&format!("ID {} {}", first["id"], second["id"])), Value::Integer(2));
    assert_eq!(kill(&address(&others[2])), ok());
    assert_eq!(kill("NAME app1"), Value::Integer(4));
    assert_eq!(others[3].call("DISCARD"), ok());
    assert_eq!(kill("LIB-NAME test"), Value::Integer(5));
    assert!(others.iter_mut().all(Wire::is_closed));

    let own = address(&admin);
    assert_eq!(admin.call(&format!("CLIENT KILL ADDR {own}")), Value::Integer(0));
    assert_eq!(admin.call(&format!("CLIENT KILL ADDR {own} SKIPME no")), Value::Integer(1));
    assert!(admin.is_closed());
}

/// The arguments of each entry that `wire` caused, newest first.
fn slow_requests(wire: &mut Wire) -> Vec<Vec<String>> {
    let (log, own) = (wire.call("SLOWLOG GET -1"), bulk(address(wire)));
    let entries = log.as_array().unwrap().iter().map(|entry| entry.as_array().unwrap());
    let words =
        |list: &Value| list.as_array().unwrap().iter().map(|word| word.as_text().unwrap().into()).collect();
    entries.filter(|entry| entry[4] == own).map(|entry| words(&entry[3])).collect()
}

#[test]
fn the_slow_log_shortens_requests_and_shows_no_password() {
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.compute_flags) = (1, vec!["--slowlog-threshold=0s".into()]);
    });
    let (mut wire, mut logged) = (cluster.connect(0), Vec::new());
    let (long, many) = (format!("SET k {}", "v".repeat(1000)), format!("EXISTS{}", " k".repeat(40)));
    // Too many in a moment are only sampled.
    eventually("all are logged", || {
        for command in
            ["SLOWLOG RESET", "AUTH default swordfish", "HELLO 2 AUTH default swordfish", &long, &many]
        {
            wire.call(command);
        }
        logged = slow_requests(&mut wire);
        logged.len() == 5
    });
    assert_eq!((logged[0].len(), logged[0][31].as_str()), (32, "... (10 more arguments)"));
    assert_eq!(logged[1], ["SET", "k", &format!("{}... (872 more bytes)", "v".repeat(128))]);
    assert_eq!(logged[2..4], [["HELLO"], ["AUTH"]]);

    eventually("the refused command is logged", || {
        wire.call("CONFIG SET requirepass swordfish");
        slow_requests(&mut wire).first().is_some_and(|newest| newest[0] == "CONFIG")
    });
    assert!(!slow_requests(&mut wire).concat().contains(&"swordfish".to_owned()));

    eventually("the log is full", || {
        wire.pipeline(&["PING"; 200]).unwrap();
        wire.call("SLOWLOG LEN") == Value::Integer(128)
    });
    assert_eq!(wire.call("SLOWLOG GET").as_array().unwrap().len(), 10);
    for bad in ["SLOWLOG", "SLOWLOG GET -2", "SLOWLOG GET x", "SLOWLOG LEN 1", "SLOWLOG ODD"] {
        assert_eq!(error_code(&wire.call(bad)), Some("ERR"), "{bad}");
    }
}

#[test]
fn the_slow_log_counts_time_spent_waiting_for_the_pool() {
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.compute_flags) = (1, vec!["--slowlog-threshold=15ms".into()]);
        config.memory_flags = vec!["--delay=20ms".into()];
    });
    let mut wire = cluster.connect(0);
    eventually("a write", || wire.call("SET k v") == ok());
    wire.call("PING");
    assert!(slow_requests(&mut wire).contains(&["SET", "k", "v"].map(String::from).to_vec()));
    let stats = wire.call("INFO commandstats");
    let line = stats.as_text().unwrap().lines().find(|line| line.starts_with("cmdstat_set:")).unwrap();
    let microseconds: u64 = line.split(['=', ',']).nth(3).unwrap().parse().unwrap();
    assert!(microseconds >= 20_000, "{line}");
}
