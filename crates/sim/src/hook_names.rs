//! The names that the product's source gives to its hooks, to set against those that a campaign reached.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

pub fn probes() -> io::Result<BTreeSet<String>> {
    arguments_of("probe(")
}

/// Whether the probe marks a row of C8, or a step of a cut, a bridge or a repair. Faults must strike at each of those.
pub fn is_milestone(probe: &str) -> bool {
    ["settle:", "cut:", "bridge:", "repair:"].iter().any(|area| probe.starts_with(area))
}

/// Breaking a rule of steering costs only moves or time, so the tests that count those break it.
pub fn sabotages() -> io::Result<BTreeSet<String>> {
    Ok(arguments_of("sabotaged(")?.into_iter().filter(|rule| !rule.starts_with("steering: ")).collect())
}

fn arguments_of(call: &str) -> io::Result<BTreeSet<String>> {
    let own = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut paths = Vec::new();
    for entry in fs::read_dir(own.join(".."))? {
        let path = entry?.path();
        // An archive is no part of a simulated cluster. Its own seeded model breaks each of its rules.
        let is_simulated = path.file_name() != own.file_name() && !path.ends_with("archive");
        paths.extend(is_simulated.then(|| path.join("src")));
    }
    let mut names = BTreeSet::new();
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            for entry in fs::read_dir(path)? {
                paths.push(entry?.path());
            }
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let source = fs::read_to_string(path)?;
            let literal =
                |rest: &str| Some(rest.trim_start().strip_prefix('"')?.split_once('"')?.0.to_owned());
            names.extend(source.split(call).skip(1).filter_map(literal));
        }
    }
    Ok(names)
}
