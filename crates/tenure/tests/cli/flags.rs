use tempfile::TempDir;

use crate::support::{Tenure, fails, file, fleet, port, succeeds};

#[test]
fn bad_flags_are_named_and_change_nothing() {
    let parent = TempDir::new().unwrap();
    let memory = format!("memory --allow-volatile --dir {}", parent.path().join("data").display());
    fails(&format!("{memory} --size lots"), "expected a size");
    fails(&format!("{memory} --size 0"), "--size");
    fails(&format!("{memory} --size 64MiB --delay 5"), "--delay");
    fails(&format!("{memory} --size 64MiB --bandwidth 2GB"), "expected a rate");
    fails(&format!("{memory} --size 64MiB --listen 7000"), "HOST:PORT");
    fails("compute --pool 127.0.0.1:1 --threads 0", "--threads");
    fails("init --pool 127.0.0.1:1 --zones [a,b,a]", "a zone's name");
    fails("import --from localhost", "HOST:PORT");
    fails("status --pool 127.0.0.1:1 --log warning", "expected error, warn");
    fails("compute", "--pool");
    fails("dev --compute 0", "--compute");
    assert_eq!(parent.path().read_dir().unwrap().count(), 0);
}

#[test]
fn flags_come_from_the_environment_unless_given() {
    let (directory, port) = (TempDir::new().unwrap(), port());
    let memory = Tenure::start_with("memory --size 64MiB --allow-volatile", |command| {
        command.env("TENURE_LISTEN", port.address.to_string()).env("TENURE_DIR", directory.path());
        command.envs([("TENURE_SIZE", "1KiB"), ("TENURE_DELAY", "5us"), ("TENURE_BANDWIDTH", "2Gbit")]);
        command.envs([
            ("TENURE_LOG_FORMAT", "JSON\r"),
            ("TENURE_SECRET_FILE", ""),
            ("TENURE_NO_TLS", "false"),
        ]);
    });
    let mut init = Tenure::start_with("init", |command| {
        command
            .env("TENURE_POOL", port.address.to_string())
            .envs([("TENURE_PARTITIONS", "4"), ("TENURE_COPIES", "1")]);
    });
    assert!(init.wait().success() && init.output().contains("4 partitions"));
    let logs = memory.output();
    let start = logs.lines().find(|line| line.contains("memory node starting")).unwrap();
    assert_eq!(serde_json::from_str::<serde_json::Value>(start).unwrap()["size"], 64 << 20);
}

#[test]
fn bench_ignores_the_variables_that_are_set_for_nodes_but_not_such_flags() {
    let directory = TempDir::new().unwrap();
    let (mut fleet, password) = (fleet(directory.path()), file(&directory, "password", "swordfish"));
    let (results, given) = (directory.path().join("results"), fleet.compute_addresses()[0]);
    let line = format!("bench --keys 1000 --duration 1s --rate 500 --out {}", results.display());
    let mut bench =
        Tenure::start_with(&format!("{line} --address {given}"), |it| _ = it.env("TENURE_CACHE", "256MiB"));
    assert!(bench.wait().success());
    let mut bench = Tenure::start_with(&format!("{line} --compute 1"), |it| {
        _ = it.env("TENURE_PASSWORD_FILE", &password)
    });
    assert!(bench.wait().success());
    fails(&format!("{line} --address {given} --cache 1MiB"), "cannot be used with");
}

#[test]
fn every_flag_of_every_subcommand_has_a_variable() {
    let help = succeeds("--help");
    let listed =
        help.lines().skip_while(|&line| line != "Commands:").skip(1).take_while(|line| !line.is_empty());
    let subcommands: Vec<&str> =
        listed.filter_map(|line| line.split_whitespace().next()).filter(|&name| name != "help").collect();
    assert!(["dev", "memory", "init", "compute", "status"].iter().all(|name| subcommands.contains(name)));
    for name in subcommands {
        let help = succeeds(&format!("{name} --help"));
        let flags = help.lines().filter(|line| line.starts_with("      --")).count();
        // C49: all but the added node's zone.
        let flags = flags - usize::from(name == "add-memory");
        assert!(flags > 0 && help.matches("[env:").count() >= flags, "{help}");
    }
}
