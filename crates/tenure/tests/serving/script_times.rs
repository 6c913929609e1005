//! Time stands still in a script, however long it runs beside other clients.

use std::thread;

use tenure_resp::Value;

use crate::support::*;

const WORK: &str = "for\ti=1,5000000\tdo\tend;";

/// Runs `test` while another client keeps sending `command`.
fn beside(command: &str, test: impl FnOnce(&mut Wire) + Send) {
    let cluster = Cluster::start(1, 1);
    let [mut wire, mut other] = [0; 2].map(|node| cluster.connect(node));
    thread::scope(|scope| {
        let test = scope.spawn(|| test(&mut wire));
        while !test.is_finished() {
            other.call(command);
        }
    });
}

/// S73.
#[test]
fn lifetimes_count_from_the_time_that_a_script_is_told() {
    let told = "local\tt=redis.call('TIME');t=t[1]*1000+math.floor(t[2]/1000);";
    let lifetime = "redis.call('SET','a',1,'PX',200);return(redis.call('PEXPIRETIME','a')-t)";
    beside("EVAL return(redis.call('TIME')) 1 b", |wire| {
        for _ in 0..3 {
            assert_eq!(wire.call(&format!("EVAL {WORK}{told}{lifetime} 1 a")), Value::Integer(200));
        }
    });
}

/// S125.
#[test]
fn keys_of_one_deadline_expire_together_for_a_script_that_names_only_one() {
    let count = format!("EVAL {WORK}return(redis.call('EXISTS','{{a}}1','{{a}}2')) 1 {{a}}1");
    beside("GET {a}2", |wire| {
        for _ in 0..3 {
            assert_eq!(wire.call("MSETEX 2 {a}1 x {a}2 x PX 150"), Value::Integer(1));
            let mut counts = std::iter::repeat_with(|| wire.call(&count));
            assert_eq!(counts.find(|it| *it != Value::Integer(2)), Some(Value::Integer(0)));
        }
    });
}

/// S99 and S125. The script puts back what it has deleted, so that it can be run until the keys expire.
#[test]
fn and_for_one_that_has_so_many_keys_that_it_passes_over_absent_ones() {
    let widen = "for\ti=1,1100\tdo\tredis.call('EXISTS','{a}other'..i)end;";
    let delete = "local\tt,n=redis.call('PEXPIRETIME','{a}1'),redis.call('DEL','{a}1','{a}2');";
    let put_back = "if\tn==2\tthen\tredis.call('MSETEX',2,'{a}1','x','{a}2','x','PXAT',t)end;return(n)";
    let count = format!("EVAL {widen}{WORK}{delete}{put_back} 1 {{a}}1");
    beside("GET {a}2", |wire| {
        for _ in 0..3 {
            assert_eq!(wire.call("MSETEX 2 {a}1 x {a}2 x PX 150"), Value::Integer(1));
            let mut counts = std::iter::repeat_with(|| wire.call(&count));
            assert_eq!(counts.find(|it| *it != Value::Integer(2)), Some(Value::Integer(0)));
        }
    });
}
