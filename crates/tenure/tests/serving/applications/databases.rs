use tenure_resp::Value;

use super::{ways_in, with_gateway, words};
use crate::support::{Wire, bulk, ok};

#[test]
fn a_numbered_database_has_no_slots_on_any_way_in() {
    let (mut cluster, gateway) = with_gateway(2);
    let mut main = Wire::connect(gateway.address());
    assert_eq!(main.call("SET a main"), ok());
    let refusal = main.call("MSET a 1 b 2");
    assert!(format!("{refusal:?}").contains("SELECT a database"), "{refusal:?}");
    for mut wire in ways_in(&mut cluster, &gateway).map(Wire::connect) {
        for database in 1..16 {
            let commands = [
                &format!("SELECT {database}"),
                "GET a",
                "MSET a 1 b 2",
                "MULTI",
                "RENAME a c",
                "GETDEL b",
                "EXEC",
                "KEYS *",
            ];
            let replies = wire.pipeline(&commands).unwrap();
            assert_eq!(replies[1], Value::Null);
            assert_eq!(replies[6..], [Value::Array(vec![ok(), bulk("2")]), words("c")]);
        }
    }
    assert_eq!(
        main.pipeline(&["GET a", "KEYS *", "DBSIZE"]).unwrap(),
        [bulk("main"), words("a"), Value::Integer(1)]
    );
}
