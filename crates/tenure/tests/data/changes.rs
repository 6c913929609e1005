//! `tenure changes`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Output, Stdio};
use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value as Json, json};
use tenure_conformance::{Connection, Script, Server};
use tenure_resp::Value;

use crate::archive::{Running, files_in, numbered, quiet_second, scripts_of_every_type, set_all};
use crate::{Cluster, TENURE, assert_ends};

impl Cluster {
    pub fn changes(&self, flags: &[&str]) -> Command {
        let mut command = Command::new(TENURE);
        command.args(["changes", "--from", "history"]).args(flags).current_dir(&self.directory);
        command
    }
}

pub fn lines_of(output: &Output) -> Vec<Json> {
    output.stdout.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect()
}

const LARGE: [&str; 5] = ["large:hash", "large:set", "large:zset", "large:list", "large:stream"];

/// Changes collections that are printed as updates, in every way that the tree can change. The first round makes them.
pub fn change_large(client: &mut Connection, round: usize) {
    let (numbers, long) =
        (round * 3000..round * 3000 + if round == 0 { 3000 } else { 600 }, "v".repeat(3000));
    for chunk in Vec::from_iter(numbers).chunks(50) {
        let words = |word: &dyn Fn(&usize) -> String| String::from_iter(chunk.iter().map(word));
        client.insist(&format!("HSET large:hash{}", words(&|it| format!(" f{} {it}", it % 3300))));
        client.insist(&format!("SADD large:set{}", words(&|it| format!(" m{it}"))));
        client.insist(&format!("ZADD large:zset{}", words(&|it| format!(" {it} m{}", it % 3300))));
        client.insist(&format!("RPUSH large:list{}", words(&|it| format!(" e{it}"))));
        client.insist(&format!("HSET large:hash long {long}{}", chunk[0]));
        client.insist("SPOP large:set 3");
        client.insist(&format!("LINSERT large:list BEFORE e{} between", chunk[7]));
        client.insist("LSET large:list 20 replaced");
        chunk.iter().for_each(|it| drop(client.insist(&format!("XADD large:stream {it}-1 n {it}"))));
    }
    client.insist("LTRIM large:list 400 -1");
    client.insist("ZREMRANGEBYRANK large:zset 0 300");
    client.insist("XTRIM large:stream MAXLEN 2500");
    client.insist(&format!("HDEL large:hash f{round}"));
}

/// What the manual tells a consumer to do with a line of database 0.
fn apply(keys: &mut BTreeMap<String, (String, Json)>, line: &Json) {
    let (Some(key), Some(0)) = (line["key"].as_str(), line["db"].as_u64()) else { return };
    let kind = line["type"].as_str().unwrap_or_default();
    let members = |value: &Json| value.get("entries").unwrap_or(value).as_array().unwrap().clone();
    match line["op"].as_str().unwrap() {
        "delete" => drop(keys.remove(key)),
        "set" if kind == "string" => drop(keys.insert(key.into(), (kind.into(), line["value"].clone()))),
        "set" => drop(keys.insert(key.into(), (kind.into(), members(&line["value"]).into()))),
        _ => {
            let (held, number) = (keys.get_mut(key).unwrap().1.as_array_mut().unwrap(), |it: &Json| {
                it.as_u64().unwrap() as usize
            });
            let (removed, added) = (members(&line["removed"]), members(&line["added"]));
            if kind == "list" {
                removed.iter().rev().for_each(|index| drop(held.remove(number(index))));
                added.iter().for_each(|pair| held.insert(number(&pair[0]), pair[1].clone()));
            } else {
                let name = |member: &Json| member.get(0).unwrap_or(member).clone();
                let names = Vec::from_iter(removed.iter().chain(&added).map(name));
                held.retain(|member| !names.contains(&name(member)));
                held.extend(added);
            }
        }
    }
}

fn json_of(reply: &Value) -> Json {
    match reply {
        Value::Array(items) => items.iter().map(json_of).collect(),
        other => other.as_text().into(),
    }
}

/// As a client reads it, in the feed's form but for field deadlines. `None` if it is no text.
fn read(client: &mut Connection, key: &str, kind: &str) -> Json {
    let pairs = |reply: Json, second: &dyn Fn(&Json) -> Json| {
        reply.as_array().unwrap().chunks(2).map(|pair| json!([pair[0], second(&pair[1])])).collect()
    };
    let mut ask = |words: &[&str]| json_of(&client.ask(&[&[words[0], key], &words[1..]].concat()).value);
    match kind {
        "string" => ask(&["GET"]),
        "hash" => pairs(ask(&["HGETALL"]), &Json::clone),
        "set" => ask(&["SMEMBERS"]),
        "list" => ask(&["LRANGE", "0", "-1"]),
        "stream" => ask(&["XRANGE", "-", "+"]),
        _ => pairs(ask(&["ZRANGE", "0", "-1", "WITHSCORES"]), &|score| {
            let number: f64 = score.as_str().unwrap().parse().unwrap();
            // Through text, as the line's is, since that parser rounds.
            if number.is_finite() { json!(number).to_string().parse().unwrap() } else { score.clone() }
        }),
    }
}

/// With null for whatever is not UTF-8, and no order but a list's.
fn comparable(kind: &str, value: &Json) -> Vec<String> {
    fn plain(value: &Json) -> Json {
        match value {
            Json::Array(items) => items.iter().map(plain).collect(),
            Json::Object(_) => Json::Null,
            other => other.clone(),
        }
    }
    let Json::Array(mut members) = plain(value) else { return vec![plain(value).to_string()] };
    members.iter_mut().filter(|_| kind == "hash").for_each(|field| field.as_array_mut().unwrap().truncate(2));
    let mut texts = Vec::from_iter(members.iter().map(Json::to_string));
    if kind != "list" {
        texts.sort();
    }
    texts
}

#[test]
fn a_consumer_that_is_started_again_has_every_state_of_every_type() {
    let (cluster, mut scripts) = (Cluster::behind_a_gateway(8), scripts_of_every_type());
    let names = Vec::from_iter(scripts.iter().flat_map(Script::keys).chain(LARGE.map(String::from)));
    let (mut client, mut other) = (cluster.connect(), cluster.connect());
    let (mut keys, mut lines) = (BTreeMap::new(), Vec::new());
    let _archiver = cluster.archiver(&[]);
    other.say("SELECT 3");
    for round in 0..3 {
        scripts.iter_mut().flat_map(|script| script.take(100)).for_each(|command| drop(client.ask(&command)));
        change_large(&mut client, round);
        (0..50).for_each(|_| drop(client.insist("INCR counter")));
        if round == 1 {
            other.ask(&[&b"SET"[..], b"\xfe\n", b"\xff\0", b"PXAT", b"4000000000000"]);
            other.insist("SET brief \"line\" PX 1");
            other.insist("HSETEX fading PXAT 4000000000000 FIELDS 1 name value");
            for command in [
                "XADD log 1-1 a b",
                "XGROUP CREATE log billing 0",
                "XREADGROUP GROUP billing ana STREAMS log >",
            ] {
                other.insist(command);
            }
            other.insist("DEL brief");
        }
        cluster.await_cover(quiet_second());
        let output = cluster.changes(&["--cursor-file", "cursor", "--until", "now"]).output().unwrap();
        assert_ends(&output, 0, "");
        for line in lines_of(&output) {
            apply(&mut keys, &line);
            lines.push(line);
        }
        for name in &names {
            let kind = client.ask(&["TYPE", name]).value;
            let (own_kind, own) = keys.get(name).map_or(("none", &Json::Null), |(kind, value)| (kind, value));
            assert_eq!(kind, Value::Status(own_kind.to_owned().into()), "{name}");
            if own_kind != "none" {
                assert_eq!(
                    comparable(own_kind, own),
                    comparable(own_kind, &read(&mut client, name, own_kind)),
                    "{name}"
                );
            }
        }
    }
    let of = |key: Json| Vec::from_iter(lines.iter().filter(|line| line["key"] == key));
    let counts = Vec::from_iter(
        of("counter".into()).iter().map(|line| line["value"].as_str().unwrap().parse::<u32>().unwrap()),
    );
    assert_eq!(counts, Vec::<u32>::from_iter(50..=150));
    assert!(
        LARGE.iter().all(|&key| of(key.into()).iter().filter(|line| line["op"] == "update").count() > 20)
    );
    let binary = of(json!({"base64": "/go="}))[0];
    assert_eq!(
        json!([binary["db"], binary["value"], binary["deadline_ms"]]),
        json!([3, {"base64": "/wA="}, 4_000_000_000_000_u64])
    );
    assert_eq!(of("brief".into()).last().unwrap()["op"], "delete");
    let fading = of("fading".into())[0];
    assert_eq!(
        json!([fading["deadline_ms"], fading["value"]]),
        json!([null, [["name", "value", 4_000_000_000_000_u64]]])
    );
    let log = &of("log".into()).pop().unwrap()["value"];
    assert_eq!(
        json!([log["groups"], log["consumers"], log["pending"][0][2]]),
        json!([[["billing", "1-1", 1]], [["billing", "ana"]], "ana"])
    );

    // From the middle, with no copy: the pages of the large list come from the archive.
    let since = of("counter".into())[1]["time"].to_string();
    let chosen = cluster
        .changes(&["--since", &since, "--until", "1s ago", "--match", "large:l*", "--db", "0"])
        .output()
        .unwrap();
    let chosen = Vec::from_iter(lines_of(&chosen).into_iter().filter(|line| line["op"] != "cursor"));
    assert!(chosen.len() > 20 && of("large:list".into()).ends_with(&Vec::from_iter(&chosen)));
}

#[test]
fn nothing_is_lost_to_a_reader_that_leaves_and_mistakes_are_named() {
    let (cluster, keys) = (Cluster::behind_a_gateway(4), numbered("trip", 100));
    let (mut client, folder) = (cluster.connect(), cluster.directory.path());
    let archiver = cluster.archiver(&[]);
    let run = |flags: &[&str]| cluster.changes(flags).output().unwrap();
    cluster.await_cover(0);
    assert_ends(&run(&["--cursor-file", "cursor", "--until", "now"]), 0, "");
    let good = String::from_iter((0..400).map(|_| rand::random_range('a'..='z')));
    set_all(&mut client, &keys, &good);
    let until = quiet_second();
    cluster.await_cover(until);
    drop(archiver);

    // The pipe holds all the lines, and the reader's buffer some that it never uses.
    let piped =
        cluster.changes(&["--cursor-file", "cursor"]).stdout(Stdio::piped()).stderr(Stdio::null()).spawn();
    let mut leaver = Running(piped.unwrap());
    let mut lines = BufReader::with_capacity(1 << 20, leaver.0.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("trip:")));
    assert_ends(&run(&["--cursor-file", "cursor"]), 1, "another `tenure changes` is using it");
    drop(lines);
    assert_eq!(leaver.0.wait().unwrap().code(), Some(1));
    let (before, until) = (fs::read_to_string(folder.join("cursor")).unwrap(), until.to_string());
    fs::write(folder.join("cursor"), format!("\u{feff} {}\r\n\r\n", before.trim())).unwrap();
    fs::write(folder.join("lines"), "{\"op\":\"set\",\"bat").unwrap();
    let appended = File::options().append(true).open(folder.join("lines")).unwrap();
    assert!(
        cluster
            .changes(&["--cursor-file", "cursor", "--until", &until])
            .stdout(appended)
            .status()
            .unwrap()
            .success()
    );
    let stdout = fs::read(folder.join("lines")).unwrap();
    let again = run(&["--after", before.trim(), "--until", &until]);
    for output in [Output { stdout, ..again.clone() }, again] {
        assert_eq!(lines_of(&output).iter().filter(|line| line["value"] == good).count(), keys.len());
    }
    assert!(
        lines_of(&run(&["--cursor-file", "cursor", "--until", &until]))
            .iter()
            .all(|line| line["op"] == "cursor")
    );

    let other = Cluster::behind_a_gateway(1);
    let _archiver = other.archiver(&[]);
    other.await_cover(0);
    assert_ends(&other.changes(&["--after", before.trim()]).output().unwrap(), 1, "it is of another archive");
    let largest =
        files_in(&cluster.history()).into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&largest).unwrap();
    bytes[20] ^= 1;
    fs::write(&largest, bytes).unwrap();
    for (text, flags, message) in [
        (&*before.replacen("-0000", "-0001", 1), &[][..], "it is damaged"),
        (&before[..30], &[], "it is damaged"),
        ("", &[], "it is empty"),
        ("root:x:0:0", &[], "not a cursor"),
        (&before, &["--match", "trip:*"], "another --match or --db"),
        (&before, &["--until", "18:02"], "cannot use the time"),
    ] {
        fs::write(folder.join("cursor"), text).unwrap();
        let refused = run(&[&["--cursor-file", "cursor"], flags].concat());
        assert_ends(&refused, 1, message);
        assert!(refused.stdout.is_empty() && fs::read_to_string(folder.join("cursor")).unwrap() == text);
    }
    for (flags, message) in [
        (&["--cursor-file", "no/such/folder"][..], "cannot save the cursor"),
        (&["--since", "1h ago"], "the first time that the archive covers"),
        (&[], "it is damaged"),
    ] {
        let refused = run(flags);
        assert_ends(&refused, 1, message);
        assert!(refused.stdout.is_empty());
    }
    assert_ends(&run(&["--after", before.trim()]), 1, "it is damaged");
}

/// H17. Node.js and ksh93 make a pair of sockets for a pipe.
#[test]
fn nothing_is_lost_to_a_reader_that_leaves_a_socket() {
    let (cluster, keys) = (Cluster::behind_a_gateway(2), numbered("trip", 100));
    let (archiver, flags) = (cluster.archiver(&[]), ["--cursor-file", "cursor", "--until"]);
    cluster.await_cover(0);
    set_all(&mut cluster.connect(), &keys, "paid");
    let until = quiet_second();
    cluster.await_cover(until);
    drop(archiver);
    let feed = || cluster.changes(&[&flags[..], &[&until.to_string()]].concat());

    let (near, far) = UnixStream::pair().unwrap();
    let mut leaver = Running(feed().stdout(OwnedFd::from(near)).spawn().unwrap());
    let mut lines = BufReader::with_capacity(200, far).lines();
    assert!(lines.any(|line| line.unwrap().contains("trip:")));
    // Time in which a feed that does not wait would save its cursor.
    sleep(Duration::from_secs(1));
    drop(lines);
    assert_eq!(leaver.0.wait().unwrap().code(), Some(1));

    let (near, far) = UnixStream::pair().unwrap();
    let mut again = Running(feed().stdout(OwnedFd::from(near)).spawn().unwrap());
    let lines = BufReader::new(far).lines().map(Result::unwrap);
    assert_eq!(lines.filter(|line| line.contains("paid")).count(), keys.len());
    assert!(again.0.wait().unwrap().success());

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let remote = OwnedFd::from(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    assert_ends(&feed().stdout(remote).output().unwrap(), 1, "use --after");
}

#[test]
fn a_key_that_is_given_in_place_of_its_file_is_not_shown() {
    let (key, listener) = (r#"{"private_key": "Sesame"}"#, TcpListener::bind("127.0.0.1:0").unwrap());
    // The second is a key that was encoded twice.
    for (name, value) in
        [("GOOGLE_SERVICE_ACCOUNT", key), ("GOOGLE_SERVICE_ACCOUNT_KEY", &format!("{key:?}"))]
    {
        let mut command = Command::new(TENURE);
        command.args(["changes", "--from", "gs://bucket/path"]).env_clear().env(name, value);
        // With these, no other address can be asked.
        command.env("GOOGLE_BASE_URL", format!("http://{}", listener.local_addr().unwrap()));
        let refused = command.env("GOOGLE_BEARER_TOKEN", "a-fixed-token").output().unwrap();
        assert_ends(&refused, 1, "cannot use gs://bucket/path");
        assert!(!String::from_utf8_lossy(&refused.stderr).contains("Sesame"));
    }
}
