use std::mem;

use tenure_resp::Value;

use crate::script::TIME_STEP_SECONDS;
use crate::{Script, Server};

/// Sends `steps` commands of the script to both servers, and panics at the first difference.
pub fn compare(script: Script, steps: usize, tenure: &mut impl Server, valkey: &mut impl Server) {
    let seed = script.seed();
    let mut history = Vec::new();
    let mut queued = Vec::new();
    for (step, command) in script.take(steps).enumerate() {
        let (ours, theirs) = (tenure.ask(&command), valkey.ask(&command));
        let name = command[0].to_uppercase();
        let same = match (&ours.value, &theirs.value) {
            (Value::Array(ours), Value::Array(theirs)) if name == "EXEC" && ours.len() == theirs.len() => {
                let names = mem::take(&mut queued);
                ours.iter()
                    .zip(theirs)
                    .zip(&names)
                    .all(|((ours, theirs), name): (_, &String)| agree(name, ours, theirs))
            }
            (ours, theirs) => agree(&name, ours, theirs),
        };
        match theirs.value.as_text() {
            Some("QUEUED") => queued.push(name),
            Some("OK") if name == "MULTI" => queued.clear(),
            _ => {}
        }
        history.push(format!("{command:?} -> {:?}", theirs.value));
        assert!(
            same && ours.marker == theirs.marker,
            "seed {seed}, step {step}:\n{}\nTenure: {ours:?}\nValkey: {theirs:?}",
            history[step.saturating_sub(12)..].join("\n")
        );
    }
}

fn agree(command: &str, ours: &Value, theirs: &Value) -> bool {
    // The two servers read their clocks at different moments. Only times of absolute origin are exact.
    let (slack, exact_from) = match command {
        "TTL" => (TIME_STEP_SECONDS / 2, i64::MAX),
        "PTTL" => (TIME_STEP_SECONDS * 500, i64::MAX),
        "EXPIRETIME" => (TIME_STEP_SECONDS / 2, 90_000_000_000),
        "PEXPIRETIME" => (TIME_STEP_SECONDS * 500, 90_000_000_000_000),
        _ => return ours == theirs,
    };
    match (ours, theirs) {
        (&Value::Integer(ours @ 1..), &Value::Integer(theirs @ 1..)) if theirs < exact_from => {
            ours.abs_diff(theirs) < slack
        }
        _ => ours == theirs,
    }
}
