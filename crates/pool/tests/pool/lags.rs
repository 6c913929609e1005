//! Which memory nodes are found to lag. They run on the test's own thread, so a want of CPU delays all alike.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tenure_host::{Listener, now, sleep, spawn, timeout};
use tenure_memory::testing::reserve_port;
use tenure_memory::{Area, Disk, Extent, Mark, Pages, image_area_bytes, pieces, serve};
use tenure_pool::{Health, MemberId, Pool, init};
use tenure_verbs::Secrets;

use crate::support::{SIZE, format, options, run};

/// How long each of a disk's commits takes, in turn. Without any it is quick.
type Millis = Rc<RefCell<Vec<u64>>>;

struct ScriptedDisk {
    areas: RefCell<[Vec<u8>; 2]>,
    millis: Millis,
    commits: Cell<usize>,
}

impl Disk for ScriptedDisk {
    const LONGEST_TAIL: u64 = SIZE;

    fn length(&self, area: Area) -> u64 {
        self.areas.borrow()[area as usize].len() as u64
    }

    async fn read(&self, area: Area, extents: &[Extent], mut buffer: Pages) -> io::Result<Pages> {
        for (offset, place) in pieces(extents) {
            let stored = &self.areas.borrow()[area as usize][offset as usize..][..place.len()];
            buffer[place].copy_from_slice(stored);
        }
        Ok(buffer)
    }

    async fn write_unsynced(&self, area: Area, extents: &[Extent], buffer: &Arc<Pages>) -> io::Result<()> {
        for (offset, place) in pieces(extents) {
            let stored = &mut self.areas.borrow_mut()[area as usize][offset as usize..][..place.len()];
            stored.copy_from_slice(&buffer[place]);
        }
        Ok(())
    }

    async fn sync(&self, area: Area) -> io::Result<()> {
        if area == Area::Journal {
            let commit = self.commits.replace(self.commits.get() + 1);
            let millis = self.millis.borrow().iter().cycle().nth(commit).copied();
            sleep(Duration::from_millis(millis.unwrap_or(0))).await;
        }
        Ok(())
    }

    async fn commit(&self, extents: &[Extent], buffer: &Arc<Pages>, _: Mark) -> io::Result<()> {
        self.write(Area::Journal, extents, buffer).await
    }

    fn mark(&self) -> io::Result<Mark> {
        Ok(Mark::default())
    }

    async fn lengthen_image(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

fn start_node(millis: &Millis) -> String {
    let (_port, address) = reserve_port().unwrap();
    let listener = Listener::bind(&address.to_string()).unwrap();
    let areas = [4 * SIZE, image_area_bytes(SIZE)].map(|bytes| vec![0; bytes as usize]);
    let disk = ScriptedDisk { areas: areas.into(), millis: millis.clone(), commits: Cell::new(0) };
    let options = tenure_memory::Options { size: SIZE, ..Default::default() };
    spawn(async {
        let Err(error) = serve(listener, disk, options).await;
        panic!("{error}");
    });
    address.to_string()
}

/// Keeps two members tested, as writes that wait for them do. Returns the first that is found to lag in that `time`.
async fn first_to_lag(pool: &Pool, time: Duration) -> Option<MemberId> {
    timeout(time, pool.straggler(&pool.members(), |_| true)).await
}

#[test]
fn no_node_lags_while_all_are_uneven_and_one_that_hangs_still_does() {
    run(async {
        let disks: [Millis; 2] = Default::default();
        let addresses = disks.each_ref().map(start_node);
        init(&addresses, &Secrets::none(), &options(), format).await.unwrap();
        let pool = Pool::open(&addresses, &Secrets::none()).await.unwrap();

        // A cycle of three and one of four, so that each is often slow while the other is quick.
        disks[0].replace(vec![2, 100, 2]);
        disks[1].replace(vec![2, 2, 100, 2]);
        let began = now();
        // Whichever is slow first has no excuse yet.
        while began.elapsed() < Duration::from_secs(1)
            || pool.members().into_iter().any(|member| pool.health(member) != Health::Sound)
        {
            assert!(began.elapsed() < Duration::from_secs(10), "one or the other lags all the time");
            pool.compare(&pool.members());
            sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(first_to_lag(&pool, Duration::from_secs(2)).await, None);

        disks[1].replace(vec![60_000]);
        let laggard = first_to_lag(&pool, Duration::from_secs(3)).await.expect("a hung disk lags");
        assert_eq!(pool.address(laggard).as_deref(), Some(&*addresses[1]));
    });
}
