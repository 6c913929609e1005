//! S24: a gateway has the rights of its login, and no more.

use std::fs;
use std::io::{Read, Write};

use bytes::{BufMut, BytesMut};
use tempfile::TempDir;
use tenure_fleet::{ClientOptions, Gateway, Port};
use tenure_resp::{Value, key_slot, write_request};

use crate::support::{Cluster, Wire, bulk, encode, error_code, eventually, is_end, ok};

pub const OPENING: u8 = 65;

pub fn hello([pool, node]: [u128; 2], versions: &str) -> BytesMut {
    let (mut hello, body) = (BytesMut::new(), [&pool.to_le_bytes()[..], &node.to_le_bytes(), &[0]].concat());
    write_request(&mut hello, &[b"TENURE.PEER", versions.as_bytes(), &body]);
    hello
}

pub fn message(kind: u8, rest: &[u8]) -> Vec<u8> {
    [&(rest.len() as u32 + 1).to_le_bytes()[..], &[kind], rest].concat()
}

pub fn read_order(kind: u8, slot: u16, work: &[u8]) -> Vec<u8> {
    let mut rest = vec![0; 8];
    rest.put_u16_le(slot);
    rest.put_u64_le(1);
    message(kind, &[&rest, &[0, 0][..], work].concat())
}

#[test]
fn it_needs_a_clients_password_and_not_the_secret_and_makes_nobody_an_admin() {
    let directory = TempDir::new().unwrap();
    let [password, secret] = ["password", "secret"].map(|name| {
        fs::write(directory.path().join(name), name.repeat(8)).unwrap();
        directory.path().join(name).display().to_string()
    });
    let options = ClientOptions { password: Some("password".repeat(8)), ..ClientOptions::default() };
    let mut config = tenure_fleet::Config::new(env!("CARGO_BIN_EXE_tenure"), directory.path());
    config.memory_flags = vec!["--secret-file".into(), secret];
    config.init_flags = config.memory_flags.clone();
    config.compute_flags = [&config.memory_flags[..], &["--password-file".into(), password.clone()]].concat();
    config.client = options.clone();
    let mut fleet = tenure_fleet::Fleet::start(config).unwrap();

    let mut start =
        |flag, options| Gateway::start(&mut fleet, Port::reserve(0).unwrap(), &[flag, &password], options);
    let no_options = ClientOptions::default();
    let (guarded, open) =
        (start("--password-file", &options).unwrap(), start("--cluster-password-file", &no_options).unwrap());
    assert_eq!(error_code(&Wire::connect(guarded.address()).call("GET key")), Some("NOAUTH"));
    let replies =
        Wire::connect(open.address()).pipeline(&["SET key 1", "AUTH admin any", "FLUSHALL"]).unwrap();
    assert_eq!(Vec::from_iter(replies.iter().map(error_code)), [None, Some("WRONGPASS"), Some("NOPERM")]);

    let mut stranger = Wire::connect(fleet.compute_addresses()[0]);
    stranger.stream.write_all(&hello([0, 0], "5")).unwrap();
    assert_eq!(error_code(&stranger.receive().unwrap()), Some("NOAUTH"));
}

#[test]
fn a_message_that_no_client_could_cause_gets_an_error_or_ends_the_channel() {
    let cluster = Cluster::start(1, 1);
    let (mut client, slot) = (cluster.connect(0), key_slot(b"key"));
    assert_eq!(client.call("SET key value"), ok());
    let identity = client.pool_and_node();
    // What comes until a read behind it is answered, unless the channel ends.
    let answers_to = |first: &[u8]| {
        let (mut stream, mut input, mut buffer) = (cluster.connect(0).stream, Vec::new(), [0; 256]);
        stream.write_all(&hello(identity, "5")).unwrap();
        stream.read_exact(&mut buffer[..5]).unwrap();
        assert_eq!(buffer[0], b'+');
        _ = stream.write_all(
            &[&message(OPENING, &[7; 32]), first, &read_order(0, slot, &encode(&["GET key"]))].concat(),
        );
        while !input.windows(5).any(|bytes| bytes == b"value") {
            match stream.read(&mut buffer) {
                Ok(0) => return None,
                Ok(count) => input.extend_from_slice(&buffer[..count]),
                Err(error) if is_end(&error) => return None,
                Err(error) => panic!("{error}"),
            }
        }
        Some(String::from_utf8_lossy(&input).into_owned())
    };
    let page_of = |keys: u32| read_order(4, slot, &[&[0; 4], &keys.to_le_bytes()[..], &[0; 2]].concat());
    assert!(!answers_to(&page_of(10)).unwrap().contains("-ERR"));
    for (what, bytes) in [
        ("a key of another partition", read_order(0, slot ^ 8192, &encode(&["GET key"]))),
        ("an admin's command", read_order(0, slot, &encode(&["FLUSHALL"]))),
        ("a write that passes for a read", read_order(0, slot, &encode(&["DEL key"]))),
        ("too large a page", page_of(u32::MAX)),
        ("too many steps", read_order(3, slot, &[vec![0; 4], vec![2; 200_000]].concat())),
    ] {
        assert!(answers_to(&bytes).expect(what).contains("-ERR the key's owner cannot run"), "{what}");
    }
    for (what, bytes) in [
        ("news of the node's death", message(64, &[0xff; 8])),
        ("a second opening", message(OPENING, &[8; 32])),
        ("too long an order", [&(100_u32 << 20).to_le_bytes()[..], &[0]].concat()),
        ("an order that never ends", [&(20_u32 << 20).to_le_bytes()[..], &[0]].concat()),
    ] {
        assert_eq!(answers_to(&bytes), None, "{what}");
    }
    assert_eq!(client.call("DBSIZE"), Value::Integer(1));

    let mut older = cluster.connect(0);
    older.stream.write_all(&hello(identity, "3")).unwrap();
    assert!(format!("{:?}", older.receive().unwrap()).contains("another version"));
}

#[test]
fn its_channels_end_when_its_user_is_off_or_gone_or_restricted() {
    let directory = TempDir::new().unwrap();
    let [users, next, password] = ["users", "next", "password"].map(|name| directory.path().join(name));
    let set_partner = |line: &str| {
        fs::write(&next, format!("user default on nopass ~* &* +@all\n{line}\n")).unwrap();
        fs::rename(&next, &users).unwrap();
    };
    let allowed = "user partner on >secret ~* &* +@all";
    set_partner(allowed);
    fs::write(&password, "secret").unwrap();
    let flags = vec!["--acl-file".into(), users.display().to_string()];
    let mut cluster = Cluster::start_with(|config| (config.compute_nodes, config.compute_flags) = (1, flags));
    let login = ["--cluster-user", "partner", "--cluster-password-file", password.to_str().unwrap()];
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &login, &ClientOptions::default())
            .unwrap();
    let mut node = cluster.connect(0);
    for revoked in [&allowed.replace(" on ", " off "), "", &allowed.replace("~*", "~own")] {
        eventually("it writes", || Wire::connect(gateway.address()).call("SET fare before") == ok());
        set_partner(revoked);
        eventually("its connections have ended", || {
            Wire::connect(gateway.address()).call("GET fare") != bulk("before")
        });
        assert_ne!(Wire::connect(gateway.address()).call("SET fare after"), ok(), "{revoked}");
        assert_eq!(node.call("GET fare"), bulk("before"));
        set_partner(allowed);
    }
}

#[test]
fn a_deletion_over_several_slots_changes_nothing_if_a_name_is_too_long() {
    let mut cluster = Cluster::start(1, 1);
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &ClientOptions::default())
            .unwrap();
    let mut wire = Wire::connect(gateway.address());
    assert_eq!(wire.pipeline(&["SET a 1", "SET b 1"]).unwrap(), [ok(), ok()]);
    assert_eq!(error_code(&wire.call(&format!("DEL a b {}", "k".repeat(4097)))), Some("ERR"));
    assert_eq!(wire.call(&format!("EXISTS a b {}", "k".repeat(4096))), Value::Integer(2));
}
