//! C35.

use futures_util::future::join;

use crate::support::{initialised, open, run};

#[test]
fn of_two_renamings_at_once_only_the_one_that_takes_effect_succeeds() {
    run(async {
        let (nodes, names) = (initialised(3).await, ["a", "b"].map(|name| name.parse().unwrap()));
        let pools = [open(&nodes).await, open(&nodes).await];
        let (first, second) = join(pools[0].rename(names[0]), pools[1].rename(names[1])).await;
        assert_ne!(first.is_ok(), second.is_ok(), "{first:?}, {second:?}");
        assert!(open(&nodes).await.name() == Some(names[usize::from(second.is_ok())]));
    });
}
