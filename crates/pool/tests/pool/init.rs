use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join, join_all};
use tenure_host::{sleep, timeout};
use tenure_memory::testing::TestNode;
use tenure_pool::{AdminError, CELL_BYTES, Lane, Layout, MemberId, Options, Pool, PoolError, init};
use tenure_verbs::Secrets;

use crate::support::{addresses, eventually, format, initialised, open, options, run, start, word, write};

async fn init_at(addresses: &[String], options: Options) -> Result<Layout, AdminError> {
    init(addresses, &Secrets::none(), &options, format).await
}

#[test]
fn any_address_in_any_order_leads_to_the_whole_pool() {
    run(async {
        let mut nodes = initialised(3).await;
        let written = write(&open(&nodes).await, MemberId(1)).await;
        let from_one = open(&nodes[2..]).await;
        assert_eq!(from_one.members(), [0, 1, 2].map(MemberId));
        assert_eq!(word(&from_one, MemberId(1)).await.unwrap(), written);
        nodes.rotate_left(1);
        assert_eq!(word(&open(&nodes).await, MemberId(1)).await.unwrap(), written);
    });
}

#[test]
fn every_board_word_has_its_own_stamp() {
    run(async {
        let nodes = initialised(2).await;
        let (pool, mut stamps) = (open(&nodes).await, BTreeSet::new());
        let cells = (0..=pool.layout().cells).map(|cell| pool.board_address(cell));
        for address in cells.chain([pool.plan_area().0]) {
            for member in pool.board_members() {
                let word = pool.read(member, Lane::Control, address, CELL_BYTES).await.unwrap();
                assert!(word[..16] != [0; 16] && word[16..] == [0; 240] && stamps.insert(word));
            }
        }
    });
}

#[test]
fn data_is_never_overwritten() {
    run(async {
        let nodes = initialised(2).await;
        let pool = open(&nodes).await;
        let written = write(&pool, MemberId(0)).await;
        assert_eq!(init_at(&addresses(&nodes), options()).await, Err(AdminError::AlreadyInitialised));

        let blank = start(1);
        let mixed = [addresses(&blank), addresses(&nodes[..1])].concat();
        assert_eq!(init_at(&mixed, options()).await, Err(AdminError::HoldsData(mixed[1].clone())));
        assert_eq!(word(&pool, MemberId(0)).await.unwrap(), written);
        init_at(&addresses(&blank), options()).await.expect("the refusal left the blank node blank");
    });
}

#[test]
fn exactly_one_of_many_rivals_wins() {
    run(async {
        let nodes = start(3);
        let orders = [0, 1, 2, 0].map(|turn| {
            let mut order = addresses(&nodes);
            order.rotate_left(turn);
            order
        });
        let outcomes = join_all(orders.iter().map(|order| init_at(order, options()))).await;
        let winners: Vec<&Layout> = outcomes.iter().flatten().collect();
        assert_eq!(winners, [open(&nodes).await.layout()], "{outcomes:?}");
    });
}

#[test]
fn of_two_runs_whose_lists_overlap_one_wins_and_the_other_leaves_its_nodes_empty() {
    run(async {
        for _ in 0..12 {
            let nodes = start(4);
            let all = addresses(&nodes);
            let (first, second) = join(init_at(&all[..3], options()), init_at(&all[1..], options())).await;
            assert!(first.is_ok() != second.is_ok(), "{first:?} {second:?}");
            let left_over = if first.is_ok() { &all[3..] } else { &all[..1] };
            init_at(left_over, options()).await.unwrap();
        }
    });
}

#[test]
fn an_interrupted_init_is_not_a_pool_and_can_be_run_again() {
    run(async {
        let nodes = start(2);
        let (addresses, secrets) = (addresses(&nodes), Secrets::none());
        let interrupted = init(&addresses, &secrets, &options(), async |_, _| Err("interrupted")).await;
        assert!(matches!(interrupted, Err(AdminError::Preparing { .. })));
        assert!(matches!(Pool::open_now(&addresses, &secrets).await, Err(PoolError::NotReady(_))));

        let other = Options { partitions: Some(2), ..options() };
        assert!(matches!(init_at(&addresses, other).await, Err(AdminError::OtherSettings(_))));
        let layout = init_at(&addresses, options()).await.unwrap();
        assert_eq!(*open(&nodes).await.layout(), layout);
    });
}

#[test]
fn bad_settings_change_nothing() {
    run(async {
        let nodes = start(1);
        let once = addresses(&nodes);
        let twice = [once[0].clone(), once[0].replace("127.0.0.1", "localhost")];
        assert!(matches!(init_at(&twice, options()).await, Err(AdminError::ListedTwice { .. })));
        assert!(matches!(init_at(&[], options()).await, Err(AdminError::Invalid(_))));
        for bad in [
            Options { partitions: Some(3), ..options() },
            Options { partitions: Some(0), ..options() },
            Options { partitions: Some(1024), ..options() },
            Options { segment_bytes: Some(2048), ..options() },
            Options { segment_bytes: Some(1 << 20), ..options() },
            Options { cells: Some(0), ..options() },
            Options { hash_bits: Some(33), ..options() },
            Options { copies: 3, ..options() },
            Options { copies: 2, ..options() },
            Options { zones: vec![String::new(); 7], ..options() },
        ] {
            assert!(matches!(init_at(&once, bad.clone()).await, Err(AdminError::Invalid(_))), "{bad:?}");
        }
        assert_eq!(init_at(&once, options()).await.unwrap().partitions, 16);
    });
}

#[test]
fn hash_bits_that_would_make_each_lookup_read_much_of_the_pool_are_refused() {
    run(async {
        let nodes = [TestNode::start(48 << 20)];
        let with_bits = |bits| Options { hash_bits: Some(bits), ..options() };
        let refusal = init_at(&addresses(&nodes), with_bits(1)).await.unwrap_err().to_string();
        assert!(refusal.contains("must be from 2 to 32"), "{refusal}");
        init_at(&addresses(&nodes), with_bits(2)).await.unwrap();
    });
}

#[test]
fn opening_waits_for_init_and_not_for_every_member() {
    run(async {
        let mut nodes = start(3);
        let later = async {
            sleep(Duration::from_millis(200)).await;
            init_at(&addresses(&nodes), options()).await.unwrap()
        };
        let (pool, layout) = join(open(&nodes), later).await;
        assert_eq!(*pool.layout(), layout);

        nodes[0].stop();
        let pool = open(&nodes).await;
        write(&pool, MemberId(1)).await;
        let error = word(&pool, MemberId(0)).await.unwrap_err();
        assert!(!error.is_permanent() && error.to_string().contains(nodes[0].address()));
        nodes[0].restart();
        eventually(async || word(&pool, MemberId(0)).await.ok()).await;
    });
}

#[test]
fn without_one_of_two_members_running_workers_and_operators_go_on_and_a_new_worker_waits() {
    run(async {
        let mut nodes = initialised(2).await;
        let (running, all) = (open(&nodes).await, addresses(&nodes));
        write(&running, MemberId(1)).await;
        nodes[0].stop();
        for pool in [running, Pool::open_now(&all, &Secrets::none()).await.unwrap()] {
            write(&pool, MemberId(1)).await;
            let error = word(&pool, MemberId(0)).await.unwrap_err();
            assert!(!error.is_permanent() && error.to_string().contains(nodes[0].address()));
        }
        let secrets = Secrets::none();
        let mut opening = Box::pin(Pool::open(&all, &secrets));
        assert!(timeout(Duration::from_millis(500), &mut opening).await.is_none());
        nodes[0].restart();
        write(&opening.await.unwrap(), MemberId(0)).await;
    });
}

#[test]
fn two_pools_or_a_wrong_secret_are_refused() {
    run(async {
        let (first, second) = (initialised(1).await, initialised(1).await);
        let (both, wrong) = ([addresses(&first), addresses(&second)].concat(), Secrets::new(["wrong"]));
        assert!(matches!(Pool::open(&both[..1], &wrong).await, Err(PoolError::Misconfigured(_))));
        // The second address may answer too late to be compared, which only leaves it unused.
        let mixed = eventually(async || Pool::open(&both, &Secrets::none()).await.err()).await;
        assert!(mixed.to_string().contains("different pools"));
    });
}
