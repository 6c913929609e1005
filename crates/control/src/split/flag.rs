//! The planner's flag on a home that keeps no board: the sign that a planner reaches it, and which.
//!
//! ```text
//! stamp 16 | checksum 8 | term 4 | ballot 4 | sequence 8 | zeros
//! ```

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tenure_host::hooks;
use tenure_pool::{Lane, MemberId, Pool, PoolError, STAMP_BYTES, checksum, fresh_stamp};

use crate::control::Shared;
use crate::plan::Version;

const BYTES: u32 = STAMP_BYTES + 24;
const PERIOD: Duration = Duration::from_millis(200);
/// A later planner's flag is replaced once it has stood still for this many periods.
const ABANDONED: u32 = 5;

/// Each raising has a new stamp, so no two are equal.
#[derive(Clone, PartialEq, Eq)]
pub struct Flag(Bytes);

impl Flag {
    pub async fn read(pool: &Pool, home: MemberId) -> Result<Flag, PoolError> {
        // A whole fleet may begin to look at once, so it makes no new link where it has one.
        let mut lanes = [Lane::Lease, Lane::Control, Lane::Request].into_iter();
        let lane = lanes.find(|&lane| pool.live_link(home, lane).is_some()).unwrap_or(Lane::Control);
        pool.read(home, lane, address(pool), BYTES).await.map(Flag)
    }

    /// Of the planner's plan. The least version if the word is blank or damaged.
    pub fn version(&self) -> Version {
        let mut fields = &self.0[STAMP_BYTES as usize..];
        if fields.get_u64_le() != checksum(fields) {
            return Version::default();
        }
        Version { term: fields.get_u32_le(), ballot: fields.get_u32_le(), sequence: fields.get_u64_le() }
    }

    pub fn new(version: Version) -> Flag {
        let mut fields = Vec::new();
        fields.put_u32_le(version.term);
        fields.put_u32_le(version.ballot);
        fields.put_u64_le(version.sequence);
        Flag([&fresh_stamp()[..], &checksum(&fields).to_le_bytes(), &fields].concat().into())
    }

    /// S2: the expected bytes begin with a stamp. `None` if the reply was lost, which the next read settles.
    async fn replace(&self, pool: &Pool, home: MemberId, new: Flag) -> Option<bool> {
        pool.link(home, Lane::Control).await.ok()?.cas(address(pool), BYTES, &self.0, new.0).await.ok()
    }
}

/// The word that follows the board's cells.
fn address(pool: &Pool) -> u64 {
    pool.board_address(pool.layout().cells)
}

/// Raises this planner's flag again and again, unless a later one flies there.
pub async fn fly(shared: &Shared, home: MemberId, is_in_office: impl Fn() -> bool) {
    let (mut last, mut still) = (None, 0);
    while is_in_office() {
        // A planner that reaches no keeper gives no verdicts, so it has nothing to offer a home.
        if !shared.heartbeat.has_no_keeper()
            && let Ok(flag) = Flag::read(&shared.pool, home).await
        {
            still = if last.replace(flag.clone()).as_ref() == Some(&flag) { still + 1 } else { 0 };
            let version = shared.log.view().plan.version;
            if is_in_office()
                && (flag.version() <= version || still >= ABANDONED)
                && flag.replace(&shared.pool, home, Flag::new(version)).await == Some(false)
            {
                // A rival whose period is in step with this one would win every such race.
                hooks::probe("control: a planner lost the race to raise a flag");
                continue;
            }
        }
        shared.ticker.next(PERIOD).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flag_reads_back_and_a_blank_or_damaged_one_outranks_nobody() {
        tenure_host::os::block_on(async {
            let version = Version { term: 3, ballot: 9, sequence: 1 << 40 };
            let flag = Flag::new(version);
            assert_eq!((flag.version(), flag.0.len()), (version, BYTES as usize));
            assert_eq!(Flag(vec![0; BYTES as usize].into()).version(), Version::default());
            for byte in STAMP_BYTES..BYTES {
                let mut damaged = flag.0.to_vec();
                damaged[byte as usize] ^= 1;
                assert_eq!(Flag(damaged.into()).version(), Version::default());
            }
        })
        .unwrap();
    }
}
