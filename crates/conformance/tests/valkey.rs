//! The command crate against a real Valkey.

use tenure_conformance::{Model, Script, Server, Valkey, compare};
use tenure_resp::{Protocol, Value};

#[test]
fn random_commands_get_the_same_replies() {
    let valkey = Valkey::start(&["--databases", "1"]);
    for seed in 0..12 {
        let (protocol, hello) =
            [(Protocol::Resp2, "HELLO 2"), (Protocol::Resp3, "HELLO 3")][seed as usize % 2];
        let mut connection = valkey.connect();
        connection.say(hello);
        compare(Script::new(seed), 5000, &mut Model::new(protocol), &mut connection);
    }
}

#[test]
fn arities_and_key_positions_are_the_same() {
    let valkey = Valkey::start(&[]);
    let (mut connection, mut model) = (valkey.connect(), Model::new(Protocol::Resp2));
    let shape = |info: Value| {
        let row = info.as_array().unwrap()[0].as_array().unwrap();
        [0, 1, 3, 4, 5].map(|field| row[field].clone())
    };
    for command in tenure_commands::commands().filter(|command| !command.name.starts_with("tenure.")) {
        let question = format!("COMMAND INFO {}", command.name);
        assert_eq!(shape(model.say(&question)), shape(connection.say(&question)));
    }
    for command in ["MSET a 1 b 2", "MSETEX 2 a 1 b 2 NX", "COPY a b REPLACE", "PING", "GET a b", "NOSUCH a"]
    {
        let question = format!("COMMAND GETKEYS {command}");
        assert_eq!(model.say(&question), connection.say(&question), "{question}");
    }
}
