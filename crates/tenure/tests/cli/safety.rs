//! Safe by default.

use std::fs;
use std::os::unix::fs::symlink;

use tempfile::TempDir;
use tenure_fleet::{Client, ClientOptions, NodeId, Reply};
use tenure_tls::testing::Authority;

use crate::support::{
    Tenure, check_keys, eventually, fails, file, fleet, memory_line, port, succeeds, write_keys,
};

#[test]
fn listening_beyond_loopback_needs_a_secret_a_password_and_tls() {
    let (directory, pool, port) = (TempDir::new().unwrap(), port(), port());
    let (everywhere, secret) =
        (format!("0.0.0.0:{}", port.address.port()), file(&directory, "secret", "open sesame"));
    let memory = memory_line(everywhere.parse().unwrap(), &directory.path().join("data"));
    fails(&format!("{memory} --no-tls"), "--secret-file");
    fails(&format!("{memory} --secret-file {secret}"), "--no-tls");

    let other_loopback = ([127, 0, 3, 1], port.address.port()).into();
    Tenure::start(&memory_line(other_loopback, &directory.path().join("local")))
        .expect("memory node starting");

    let compute = format!("compute --pool {}", pool.address);
    for flag in ["--listen", "--any-key-listen"] {
        fails(&format!("{compute} {flag} {everywhere}"), "--secret-file");
        fails(&format!("{compute} {flag} {everywhere} --no-password"), "--secret-file");
        fails(&format!("{compute} {flag} {everywhere} --secret-file {secret} --no-tls"), "--password-file");
        fails(&format!("{compute} {flag} {everywhere} --secret-file {secret} --no-password"), "--no-tls");
    }
    let empty = file(&directory, "empty", "\r\n");
    fails(
        &format!("{compute} --listen {everywhere} --secret-file {secret} --password-file {empty}"),
        "empty",
    );
    fails(&format!("{compute} --secret-file {secret}.missing"), "secret.missing");

    let (waived, certificate) = ("--no-tls".to_owned(), file(&directory, "node", ""));
    let authority = Authority::new("ours");
    authority.issue("127.0.0.1", 2999, certificate.as_ref());
    for tls in [waived, format!("--tls-cert {certificate} --tls-key {certificate}")] {
        Tenure::start(&format!("{memory} --secret-file {secret} {tls}")).expect("memory node starting");
    }
    let open = format!("--listen {everywhere} --secret-file {secret} --no-password --no-tls");
    Tenure::start(&format!("{compute} {open}")).expect("waiting for the pool");
}

#[test]
fn a_directory_that_a_reboot_would_empty_is_refused_by_any_path_unless_it_is_allowed() {
    let (directory, volatile, port) = (TempDir::new().unwrap(), TempDir::new_in("/dev/shm").unwrap(), port());
    let (link, node) = (directory.path().join("link"), directory.path().join("node"));
    symlink(volatile.path(), &link).unwrap();
    fs::create_dir(&node).unwrap();
    symlink(volatile.path(), node.join("disk")).unwrap();
    let memory = format!("memory --listen {} --size 1MiB --dir", port.address);
    for path in [volatile.path(), &link.join("not/yet"), &node] {
        fails(&format!("{memory} {}", path.display()), "tmpfs");
    }
    Tenure::start(&format!("{memory} {} --allow-volatile", link.display())).expect("may be lost");
}

#[test]
fn secrets_are_read_as_editors_save_them_can_be_rotated_and_are_never_shown() {
    let (directory, memory, compute) = (TempDir::new().unwrap(), port(), port());
    let plain = file(&directory, "plain", "open sesame");
    let windows = file(&directory, "windows", "\u{feff}open sesame\r\n");
    let (wrong, password) =
        (file(&directory, "wrong", "open barley\n"), file(&directory, "password", "swordfish\r\n"));
    let holder = memory_line(memory.address, &directory.path().join("data"));
    let holder = Tenure::start(&format!("{holder} --secret-file {plain} --log trace"));
    let pool = format!("--pool {}", memory.address);
    fails(&format!("init --copies 1 {pool} --wait 1h --secret-file {wrong}"), "secret");
    succeeds(&format!("init --copies 1 {pool} --secret-file {windows}"));
    fails(&format!("status {pool}"), "secret");
    let node = format!("compute --listen {} {pool}", compute.address);
    fails(&format!("{node} --secret-file {wrong}"), "secret");

    let node =
        Tenure::start(&format!("{node} --secret-file {windows} --password-file {password} --log trace"));
    let log_in = |password: &str| {
        Client::connect_with(
            compute.address,
            &ClientOptions { password: Some(password.into()), ..Default::default() },
        )
        .ok()
    };
    eventually("the password to work", || log_in("swordfish"));
    let stranger = Client::connect(compute.address).unwrap().call(&["GET", "key"]).unwrap();
    assert!(matches!(stranger, Reply::Error(error) if error.starts_with("NOAUTH")));

    fs::write(&password, "marlin\nswordfish\n").unwrap();
    eventually("the new password to work", || log_in("marlin"));
    assert!(log_in("swordfish").is_some());
    fs::write(&password, "marlin\n").unwrap();
    eventually("the old password to stop working", || log_in("swordfish").is_none().then_some(()));
    let logs = holder.output() + &node.output();
    assert!(["sesame", "swordfish", "marlin"].iter().all(|secret| !logs.contains(secret)));
}

#[test]
fn nothing_overwrites_or_shares_what_a_cluster_has() {
    let directory = TempDir::new().unwrap();
    let fleet = fleet(directory.path());
    let (seed, elsewhere) = (fleet.address(NodeId::Compute(0)).unwrap(), port());
    write_keys(seed, "kept");
    fails(&format!("init --pool {}", fleet.pool()), "already initialised");
    fails(&memory_line(elsewhere.address, &fleet.data_directory(NodeId::Memory(0))), "another");
    fails(&format!("compute --listen {seed} --pool {}", fleet.pool()), &seed.to_string());
    check_keys(seed, "kept");
}
