use std::time::Duration;

use futures_util::future::join;
use tenure_host::timeout;
use tenure_pool::{AdminError, MemberId, Options, Pool, add_member, init, set_address};
use tenure_verbs::Secrets;

use crate::support::{
    addresses, copy_disk, eventually, format, initialised, open, options, replace_disk, run, start, word,
    write,
};

#[test]
fn running_workers_learn_of_added_members() {
    run(async {
        let (nodes, added) = (initialised(1).await, start(2));
        let (running, admin, rival) = (open(&nodes).await, open(&nodes).await, open(&nodes).await);
        let adding = add_member(&admin, added[0].address(), None, format);
        let (first, second) = join(adding, add_member(&rival, added[1].address(), None, format)).await;
        let (first, second) = (first.unwrap(), second.unwrap());
        assert_ne!(first, second);

        eventually(async || (running.members().len() == 3).then_some(())).await;
        assert_eq!(running.segment_count(first), running.segment_count(MemberId(0)));
        let written = write(&running, second).await;
        assert_eq!(word(&open(&added[1..]).await, second).await.unwrap(), written);
    });
}

#[test]
fn a_directory_that_has_outgrown_its_founders_is_read_to_its_end() {
    run(async {
        let (nodes, options) = (start(20), Options { member_limit: 256, ..options() });
        init(&addresses(&nodes[..1]), &Secrets::none(), &options, format).await.unwrap();
        let admin = open(&nodes[..1]).await;
        for node in &nodes[1..] {
            add_member(&admin, node.address(), None, format).await.unwrap();
        }
        assert_eq!(open(&nodes[..1]).await.members().len(), nodes.len());
    });
}

#[test]
fn a_member_that_missed_an_addition_is_told_by_a_worker() {
    run(async {
        let (mut nodes, added, away) = (initialised(3).await, start(1), MemberId(2));
        let running = open(&nodes).await;
        nodes[2].stop();
        assert!(word(&running, away).await.is_err());
        add_member(&open(&nodes).await, added[0].address(), None, format).await.unwrap();
        eventually(async || (running.members().len() == 4).then_some(())).await;
        nodes[2].restart();
        eventually(async || word(&running, away).await.ok()).await;
        nodes[..2].iter_mut().for_each(|node| node.stop());
        let open_alone = async || Pool::open_now(&addresses(&nodes[2..]), &Secrets::none()).await.unwrap();
        let told = eventually(async || (open_alone().await.members().len() == 4).then_some(()));
        assert!(timeout(Duration::from_secs(20), told).await.is_some());
    });
}

#[test]
fn an_interrupted_addition_is_invisible_and_can_be_run_again() {
    run(async {
        let (nodes, added) = (initialised(2).await, start(1));
        let pool = open(&nodes).await;
        add_member(&pool, added[0].address(), None, async |_, _| Err("interrupted")).await.unwrap_err();
        assert_eq!(open(&nodes).await.members().len(), 2);
        assert_eq!(add_member(&open(&nodes).await, added[0].address(), None, format).await, Ok(MemberId(2)));
        assert_eq!(open(&nodes).await.members().len(), 3);
    });
}

#[test]
fn only_an_empty_memory_node_can_be_added() {
    run(async {
        let (nodes, foreign) = (initialised(1).await, initialised(1).await);
        let pool = open(&nodes).await;
        assert!(matches!(
            add_member(&pool, foreign[0].address(), None, format).await,
            Err(AdminError::HoldsData(_))
        ));
        assert!(matches!(
            add_member(&pool, nodes[0].address(), None, format).await,
            Err(AdminError::IsMember { .. })
        ));
        assert!(matches!(
            set_address(&pool, foreign[0].address(), async || Ok(())).await,
            Err(AdminError::Invalid(_))
        ));
        assert_eq!(open(&nodes).await.members(), [MemberId(0)]);
    });
}

#[test]
fn running_workers_follow_a_member_to_its_new_address() {
    run(async {
        let (mut nodes, mut elsewhere) = (initialised(2).await, start(1));
        let (running, moved) = (open(&nodes).await, MemberId(0));
        let written = write(&running, moved).await;
        let disk = copy_disk(&mut nodes[0]);
        nodes[0].stop();
        replace_disk(&mut elsewhere[0], &disk);

        let operator = Pool::open_now(&addresses(&nodes), &Secrets::none()).await.unwrap();
        assert_eq!(set_address(&operator, elsewhere[0].address(), async || Ok(())).await, Ok(moved));
        assert_eq!(eventually(async || word(&running, moved).await.ok()).await, written);
        assert_eq!(word(&open(&nodes).await, moved).await.unwrap(), written);
    });
}

#[test]
fn a_pool_that_runs_out_of_numbers_says_so_beforehand_and_says_what_to_do() {
    run(async {
        let (nodes, added) = (initialised(6).await, start(3));
        let pool = open(&nodes).await;
        assert_eq!(pool.shortage_of_numbers(), None);
        add_member(&pool, added[0].address(), None, format).await.unwrap();
        assert!(pool.shortage_of_numbers().unwrap().contains("only 1 more"));
        add_member(&pool, added[1].address(), None, format).await.unwrap();
        let refusal = add_member(&pool, added[2].address(), None, format).await.unwrap_err();
        assert!(refusal.to_string().contains("move-memory"), "{refusal}");
    });
}
