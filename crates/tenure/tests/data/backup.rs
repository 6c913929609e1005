use std::fs;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use tenure_conformance::Server;
use tenure_fleet::{Client, NodeId, Reply};
use tenure_resp::Value;

use crate::{Cluster, TENURE, assert_ends};

/// Writes 4,004 keys of every sort, and returns their names.
fn fill(cluster: &Cluster) -> Vec<String> {
    let mut connection = cluster.connect();
    let mut keys: Vec<_> = (0..4000).map(|number| format!("{{{}}}{number}", number / 40)).collect();
    for same_slot in keys.chunks(40) {
        let pairs = same_slot.iter().flat_map(|key| [key.as_str(); 2]);
        assert_eq!(connection.ask(&["MSET"].into_iter().chain(pairs).collect::<Vec<_>>()).marker, '+');
    }
    let (long_key, large_value) = ("k".repeat(4096), "v".repeat(1 << 20));
    for command in [
        &["SET", "", ""][..],
        &["SET", "\r\n\0", "expiring", "EX", "100000"],
        &["SET", &long_key, &large_value],
        &["HSET", "trip", "rider", "ana", "fare", "12"],
    ] {
        assert_ne!(connection.ask(command).marker, '-');
        keys.push(command[1].to_owned());
    }
    keys
}

/// It shows that the backup has the slot map, and no longer needs the node that it was given.
fn await_first_file(cluster: &Cluster, backup: &Child) {
    let directory = cluster.directory.path();
    let is_writing = || {
        let open = fs::read_dir(format!("/proc/{}/fd", backup.id())).unwrap().flatten();
        open.flat_map(|file| fs::read_link(file.path())).any(|path| path.starts_with(directory))
    };
    while !is_writing() && !directory.join("saved").exists() {
        sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_backup_that_is_killed_leaves_nothing() {
    let cluster = Cluster::start(16);
    fill(&cluster);
    let names =
        || Vec::from_iter(fs::read_dir(&cluster.directory).unwrap().map(|it| it.unwrap().file_name()));
    let before = names();
    let mut backup = cluster.command(&["backup", "saved", "--rate", "64KiB"]).spawn().unwrap();
    await_first_file(&cluster, &backup);
    backup.kill().and_then(|()| backup.wait()).unwrap();
    assert_eq!(names(), before);
}

#[test]
fn a_backup_outlives_every_node_that_it_began_with() {
    let mut cluster = Cluster::start(16);
    fill(&cluster);
    let backup =
        cluster.command(&["backup", "saved", "--rate", "512KiB"]).stderr(Stdio::piped()).spawn().unwrap();
    await_first_file(&cluster, &backup);
    cluster.fleet.add_compute().unwrap();
    // The fleet overlaps its successor for a few of the backup's looks at the map, and then goes at once.
    sleep(Duration::from_secs(4));
    (0..3).for_each(|node| cluster.fleet.kill(NodeId::Compute(node)).unwrap());
    assert_ends(&backup.wait_with_output().unwrap(), 0, "Saved 4,004 keys");
}

/// B159. A drain copies only what a root names, and so leaves behind what a snapshot still reads.
#[test]
fn a_snapshot_begins_again_once_its_memory_nodes_have_been_drained() {
    let mut cluster = Cluster::with_memory_nodes(1, 5);
    fill(&cluster);
    let mut connection = cluster.connect();
    let mut page = |cursor: &str| connection.ask(&["TENURE.SNAPSHOT", "0", "7", cursor, "16"]).value;
    let Value::Integer(cursor) = page("0").as_array().unwrap()[0] else { panic!("no cursor") };
    for member in 0..2 {
        let drain = ["repair", "--pool", &cluster.fleet.pool(), "--drain", &member.to_string()];
        assert_ends(&Command::new(TENURE).args(drain).output().unwrap(), 0, "");
        cluster.fleet.kill(NodeId::Memory(member)).unwrap();
    }
    assert_eq!(page(&cursor.to_string()), Value::Null);
    assert_ends(&cluster.run(&["backup", "saved"]), 0, "Saved 4,004 keys");
}

#[test]
fn a_backup_taken_through_a_join_a_kill_and_a_leave_restores_every_key() {
    let mut source = Cluster::start(16);
    let keys = fill(&source);
    let mut backup = source.command(&["backup", "saved", "--rate", "1MiB", "--jobs", "2"]);
    let backup = backup.stderr(Stdio::piped()).spawn().unwrap();
    source.fleet.add_compute().unwrap();
    sleep(Duration::from_secs(1));
    source.fleet.kill(NodeId::Compute(1)).unwrap();
    await_first_file(&source, &backup);
    sleep(Duration::from_secs(1));
    source.fleet.terminate(NodeId::Compute(0)).unwrap();
    assert_ends(&backup.wait_with_output().unwrap(), 0, "Saved 4,004 keys");

    let target = Cluster::start(4);
    let file = source.directory.path().join("saved");
    assert_ends(&target.run(&["restore", file.to_str().unwrap()]), 0, "Restored 4,004 keys");
    let (mut original, mut restored) = (source.connect(), target.connect());
    for key in &keys {
        let dump = restored.ask(&["TENURE.DUMP", key]);
        assert!(dump.marker == '*' && dump == original.ask(&["TENURE.DUMP", key]), "{key:?}");
    }
}

#[test]
fn numbered_databases_and_libraries_are_restored_and_not_overwritten_unasked() {
    let (source, target) = (Cluster::start(8), Cluster::start(4));
    let (mut original, mut restored) = (source.connect(), target.connect());
    let library = "#!lua name=trips\nredis.register_function('fare', function() return 12 end)";
    original.ask(&["FUNCTION", "LOAD", library]);
    for database in 1..16 {
        original.say(&format!("SELECT {database}"));
        original.say(&format!("SET trip {database}"));
    }
    assert_ends(&source.run(&["backup", "saved"]), 0, "Saved");
    let file = source.directory.path().join("saved");
    let restore = || target.run(&["restore", file.to_str().unwrap()]);

    restored.say("SELECT 1");
    restored.say("SET trip other");
    assert_ends(&restore(), 1, "already holds keys");
    assert_eq!(restored.ask(&["GETDEL", "trip"]).value.as_text(), Some("other"));

    assert_ends(&restore(), 0, "Restored");
    for database in (1..16).map(|number| number.to_string()) {
        restored.ask(&["SELECT", &database]);
        assert_eq!(restored.ask(&["GET", "trip"]).value.as_text(), Some(&*database));
    }
    assert_eq!(restored.ask(&["FCALL", "fare", "0"]).value, Value::Integer(12));
    for (database, keys) in [("15", 1), ("0", 0)] {
        restored.ask(&["SELECT", database]);
        assert_eq!(restored.ask(&["DBSIZE"]).value, Value::Integer(keys));
    }
}

#[test]
fn nothing_is_overwritten_unasked_or_from_a_bad_file() {
    let cluster = Cluster::start(8);
    let mut connection = cluster.connect();
    connection.say("SET trip old");
    assert_ends(&cluster.run(&["backup", "saved"]), 0, "Saved 1 keys");
    connection.say("SET trip new");

    assert_ends(&cluster.run(&["backup", "saved"]), 1, "already exists");
    assert_ends(&cluster.run(&["restore", "saved"]), 1, "--overwrite");
    assert_ends(&cluster.run(&["restore", "saved", "--check"]), 0, "is whole");
    let whole = fs::read(cluster.directory.path().join("saved")).unwrap();
    let last = whole.len() - 1;
    for (bytes, message) in [
        (whole[..last].to_vec(), "cut short"),
        ([&whole[..last], &[!whole[last]]].concat(), "damaged"),
        (b"REDIS0011 and so on".to_vec(), "not a Tenure backup"),
    ] {
        fs::write(cluster.directory.path().join("bad"), bytes).unwrap();
        assert_ends(&cluster.run(&["restore", "bad", "--overwrite"]), 1, message);
    }
    let mut piped = cluster.command(&["restore", "/dev/stdin", "--overwrite"]);
    assert_ends(&piped.stdin(Stdio::piped()).output().unwrap(), 1, "cannot be a pipe");
    assert_eq!(connection.say("GET trip"), Value::Bulk("new".into()));

    assert_ends(&cluster.run(&["restore", "saved", "--overwrite"]), 0, "Restored 1 keys");
    assert_eq!(connection.say("GET trip"), Value::Bulk("old".into()));
}

#[test]
fn a_restore_of_missing_keys_leaves_the_others_as_they_are() {
    let cluster = Cluster::start(8);
    let mut connection = cluster.connect();
    for command in
        ["SET newer old", "SET retyped old", "HSET lost rider ana", "PEXPIREAT lost 90000000000123"]
    {
        connection.say(command);
    }
    assert_ends(&cluster.run(&["backup", "saved"]), 0, "Saved 3 keys");
    for command in ["SET newer new", "DEL retyped", "HSET retyped fare 12", "DEL lost"] {
        connection.say(command);
    }
    assert_ends(&cluster.run(&["restore", "saved", "--only-missing", "--overwrite"]), 2, "cannot be used");
    assert_ends(&cluster.run(&["restore", "saved", "--only-missing"]), 0, "2 of them existed");
    for (question, answer) in [("GET newer", "new"), ("HGET retyped fare", "12"), ("HGET lost rider", "ana")]
    {
        assert_eq!(connection.say(question), Value::Bulk(answer.into()));
    }
    assert_eq!(connection.say("PEXPIRETIME lost"), Value::Integer(90_000_000_000_123));
}

/// The slot is far larger than a page, is rewritten and cleaned during the backup, and loses its owner part-way.
#[test]
fn a_slot_is_saved_as_it_was_at_one_instant() {
    const KEYS: usize = 2000;
    let mut source = Cluster::start(1);
    let value = |round: usize| format!("{round:01000}");
    let write = |connection: &mut Client, round: usize| {
        // Each round renames every key too, so that creations and deletions must be saved together.
        let name = |round: usize, key: usize| format!("{{bank}}{}:{key}", round % 2);
        let pairs = (0..KEYS).flat_map(|key| [name(round, key), value(round)]);
        let set = Vec::from_iter(["MSET".to_owned()].into_iter().chain(pairs));
        let delete =
            Vec::from_iter(["DEL".to_owned()].into_iter().chain((0..KEYS).map(|key| name(round + 1, key))));
        let replies = [vec!["MULTI".to_owned()], set, delete, vec!["EXEC".to_owned()]]
            .map(|command| connection.call(&Vec::from_iter(command.iter().map(String::as_str))));
        matches!(replies[3], Ok(Reply::Array(_)))
    };
    let gateway = source.any_key.address;
    while !write(&mut Client::connect(gateway).unwrap(), 0) {}
    let owner = Client::connect(source.fleet.compute_addresses()[0]).unwrap().slots().unwrap()[0].owner;
    let owner = source.fleet.running().into_iter().find(|&node| source.fleet.address(node).unwrap() == owner);

    let mut backup =
        source.command(&["backup", "saved", "--rate", "1MiB"]).stderr(Stdio::piped()).spawn().unwrap();
    let (mut committed, mut round) = (0, 0);
    while backup.try_wait().unwrap().is_none() {
        round += 1;
        if round == 8 {
            source.fleet.terminate(owner.unwrap()).unwrap();
        }
        committed += usize::from(write(&mut Client::connect(gateway).unwrap(), round));
        sleep(Duration::from_millis(100));
    }
    assert_ends(&backup.wait_with_output().unwrap(), 0, "Saved 2,000 keys");
    assert!(committed >= 2, "only {committed} transactions ran during the backup");

    let target = Cluster::start(4);
    let file = source.directory.path().join("saved");
    assert_ends(&target.run(&["restore", file.to_str().unwrap()]), 0, "Restored 2,000 keys");
    let names = (0..2).flat_map(|half| (0..KEYS).map(move |key| format!("{{bank}}{half}:{key}")));
    let restored = target.connect().ask(&Vec::from_iter(["MGET".to_owned()].into_iter().chain(names))).value;
    let present = Vec::from_iter(restored.as_array().unwrap().iter().filter(|&value| *value != Value::Null));
    assert!(present.len() == KEYS && present.iter().all(|&value| value == present[0]));
}
