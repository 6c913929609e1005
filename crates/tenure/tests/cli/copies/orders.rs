//! The standing order where the pool is small, or other things have gone wrong too.

use super::*;

const KEYS: Range<usize> = 0..200;

impl Site {
    fn under_an_order(hosts: &[u8]) -> Site {
        let site = Site::new(hosts, 24, "");
        succeeds(&site.line("repair --after 5s"));
        site.write(KEYS);
        site.await_status(SAFE);
        site
    }

    fn await_wait(&self, words: &str) {
        eventually(words, || self.status()["repair_waits"].to_string().contains(words).then_some(()));
    }
}

#[test]
fn a_pool_of_three_serves_after_a_power_cut_says_whom_it_awaits_and_takes_that_node_back() {
    let mut site = Site::under_an_order(&[1, 2, 3]);
    site.compute = None;
    site.stop(&[0, 1, 2]);
    (0..2).for_each(|member| site.start(member));
    site.restart_compute();
    site.await_wait("memory node 2 was given up, and is awaited");
    site.read(KEYS);
    site.start(2);
    eventually("its return", || (site.states() == "up up up").then_some(()));
    eventually("no wait", || site.status()["repair_waits"].as_array()?.is_empty().then_some(()));
    site.read_without(&[0], KEYS);
}

#[test]
fn a_pool_serves_after_a_power_cut_that_a_machine_of_two_members_did_not_survive() {
    let mut site = Site::under_an_order(&[1, 1, 2, 2, 3, 3]);
    site.compute = None;
    site.stop(&[0, 1, 2, 3, 4, 5]);
    (2..6).for_each(|member| site.start(member));
    site.restart_compute();
    eventually("both are given up", || {
        (site.with_pool(async |pool| pool.awaited().len()) == 2).then_some(())
    });
    site.read(KEYS);
}

#[test]
fn a_node_that_comes_back_empty_and_smaller_is_given_up_and_then_added() {
    let mut site = Site::under_an_order(&[1; 4]);
    site.compute = None;
    site.stop(&[3]);
    (site.memory[3].directory, site.mebibytes) = (TempDir::new().unwrap(), 16);
    site.start(3);
    site.restart_compute();
    site.compute.as_ref().unwrap().expect("has rejoined empty, as memory node 4");
    site.read_without(&[0], KEYS);
}

#[test]
fn a_node_that_is_drained_after_it_was_given_up_is_left_alone() {
    let mut site = Site::under_an_order(&[1; 4]);
    site.stop(&[3]);
    site.await_wait("memory node 3 was given up, and is awaited");
    succeeds(&site.line("repair --drain 3"));
    assert_eq!(site.with_pool(async |pool| pool.awaited()), []);
}

/// No tally is later than this copy, so only its files tell it from a disk that lost power.
#[test]
fn a_node_is_not_given_up_beside_a_copy_of_its_partners_last_moment_until_the_loss_is_accepted() {
    const FIRST_TALLY: u64 = 256 + 256 * 256;
    const REFUSAL: &str = "memory node 0 has come back on an old disk or a copy";
    let mut site = Site::new(&[1, 2, 3], 24, "");
    site.write(KEYS);
    site.await_status(SAFE);
    let tally =
        || site.with_pool(async |pool| pool.read(MemberId(2), Lane::Request, FIRST_TALLY, 24).await.ok());
    let earlier = eventually("a keeper", tally);
    eventually("a tally", || {
        site.write(0..1);
        tally().filter(|tally| *tally != earlier)
    });
    site.compute = None;
    site.stop(&[0, 1, 2]);
    let original = std::mem::replace(&mut site.memory[0].directory, TempDir::new().unwrap());
    let paths = [original.path(), site.memory[0].directory.path()];
    assert!(Command::new("cp").arg("-aT").args(paths).status().unwrap().success());
    for member in [0, 2] {
        site.start(member);
    }
    eventually("both", || (site.states() == "up down up").then_some(()));

    fails(&site.line("repair --lost 1 --wait 1ms"), REFUSAL);
    site.restart_compute();
    site.with_pool(async |pool| pool.order_repair_after(Some(Duration::from_secs(5))).await.unwrap());
    site.await_wait(REFUSAL);
    assert_eq!(site.status()["ok"], false);
    assert!(succeeds(&site.line("accept-loss --member 0")).contains("repair --lost 1"));
    site.read(KEYS);
}
