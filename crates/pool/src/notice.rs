//! The word by which operators' commands speak to running workers. Each keeper has one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{join, join_all};
use futures_util::stream::FuturesUnordered;
use tenure_host::{now, random_below, sleep, timeout};
use zerocopy::little_endian::{U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::layout::NOTICE_BYTES;
use crate::member::Member;
use crate::orders::StoredOrders;
use crate::{AdminError, MemberId, Pool};

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// Workers go on repairing for this long after they have seen a request. They look twice a second.
const REQUEST_LIFE: Duration = Duration::from_millis(1200);
const PATIENCE: Duration = Duration::from_millis(500);
const MAJORITY_PATIENCE: Duration = Duration::from_secs(3);

/// A field is set to a random number whenever what it stands for happens.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Notice {
    stamp: U128,
    directory_change: U64,
    /// It is odd if the pool is to be evened out too. Only the low half is random: see [`Notice::owed`].
    repair_request: U64,
    /// Except this, which each run of `repair` raises.
    reading_request: U64,
    pub orders: StoredOrders,
}

const _: () = assert!(size_of::<Notice>() == NOTICE_BYTES as usize);

/// Earlier releases leave random bits in its place.
const OWED_MARK: u64 = 0x0E_D5A7;

impl Notice {
    /// C32: the 256ths of the pool that the open repair has yet to fill: `mark 24 | share 8 | the request 32`.
    fn owed(&self) -> u8 {
        let (high, is_open) = (self.repair_request.get() >> 32, self.orders.get().open_repair().is_some());
        if is_open && high >> 8 == OWED_MARK { high as u8 } else { 0 }
    }

    fn set_request(&mut self, owed: u8, request: u32) {
        self.repair_request = ((OWED_MARK << 8 | u64::from(owed)) << 32 | u64::from(request)).into();
    }

    /// A notice has no checksum, and whatever is found there must leave room to count on.
    fn reading_request(&self) -> u64 {
        Some(self.reading_request.get()).filter(|&number| number <= u32::MAX.into()).unwrap_or(0)
    }
}

impl Pool {
    /// Whether an operator's `repair` is running.
    #[inline]
    pub fn is_repair_wanted(&self) -> bool {
        self.0.repair_wanted_until.get().is_some_and(|until| now() < until)
    }

    /// C23: whether that has come to moving segments to their partitions' seats.
    #[inline]
    pub fn is_evening_wanted(&self) -> bool {
        self.0.is_evening_asked.get() && self.is_repair_wanted()
    }

    /// C32: the share of the active members' segments that a repair has yet to fill.
    #[inline]
    pub fn owed_share(&self) -> f32 {
        f32::from(self.0.owed.get()) / 256.0
    }

    fn as_owed(&self, bytes: u64) -> u8 {
        let active = self.members().into_iter().filter(|&member| self.is_active(member));
        let segments: u64 = active.map(|member| u64::from(self.segment_count(member))).sum();
        let all = (segments * u64::from(self.layout().segment_bytes)).max(1);
        bytes.saturating_mul(256).div_ceil(all).try_into().unwrap_or(u8::MAX)
    }

    /// Orders a repair that is about to owe so many bytes.
    pub async fn hold_room(&self, bytes: u64) -> Result<(), AdminError> {
        self.order_repair().await?;
        let owed = self.as_owed(bytes);
        self.post(|notice, _| notice.set_request(owed, notice.repair_request.get() as u32)).await;
        Ok(())
    }

    /// To be called again and again, for as long as owners are to go on. What is owed is brought within `owed_bytes`.
    pub async fn ask_for_repair(&self, reading: u64, evens_out: bool, owed_bytes: RangeInclusive<u64>) {
        let [least, most] = [*owed_bytes.start(), *owed_bytes.end()].map(|bytes| self.as_owed(bytes));
        let ask = |notice: &mut Notice, number: U64| {
            let request = (number.get() as u32) << 1 | u32::from(evens_out);
            notice.set_request(notice.owed().clamp(least, most), request);
            notice.reading_request = notice.reading_request().max(reading).max(self.reading_request()).into();
        };
        join(self.post(ask), sleep(REQUEST_INTERVAL)).await;
    }

    /// The number of the latest request that owners read both copies of everything, as far as has been heard.
    pub fn reading_request(&self) -> u64 {
        self.0.reading_request.get()
    }

    /// The same, as the keepers have it now.
    pub async fn last_reading_request(&self) -> u64 {
        let mut notices = BTreeMap::new();
        self.check_notices(&mut notices).await;
        notices.values().map(Notice::reading_request).max().unwrap_or(0)
    }

    pub(crate) async fn post_directory_change(&self) {
        self.post(|notice, number| notice.directory_change = number).await;
    }

    /// Of the keepers that answer.
    pub(crate) async fn read_notices(&self) -> Vec<Notice> {
        let read = async |keeper| {
            let link = self.side_link(keeper).await.ok()?;
            Notice::read_from_bytes(&link.read(self.layout().notice_address(), NOTICE_BYTES).await.ok()?).ok()
        };
        self.ask_keepers(&self.keepers(), read).await
    }

    /// Waits long for a majority, and briefly for the rest.
    pub(crate) async fn ask_keepers<'a, T>(
        &self,
        keepers: &'a [Rc<Member>],
        ask: impl AsyncFn(&'a Rc<Member>) -> Option<T>,
    ) -> Vec<T> {
        let (mut open, mut answers) =
            (FuturesUnordered::from_iter(keepers.iter().map(|it| ask(it))), Vec::new());
        let began = now();
        loop {
            let patience = if answers.len() < self.majority() { MAJORITY_PATIENCE } else { PATIENCE };
            match timeout(patience.saturating_sub(began.elapsed()), open.next()).await.flatten() {
                Some(answer) => answers.extend(answer),
                None => return answers,
            }
        }
    }

    /// Returns how many keepers took it.
    pub(crate) async fn post(&self, change: impl Fn(&mut Notice, U64)) -> usize {
        let address = self.layout().notice_address();
        let post_on = async |keeper| loop {
            let link = self.side_link(keeper).await.ok()?;
            let old = link.read(address, NOTICE_BYTES).await.ok()?;
            let mut new =
                Notice { stamp: tenure_host::random().into(), ..Notice::read_from_bytes(&old).ok()? };
            change(&mut new, (tenure_host::random() as u64).into());
            if link.cas(address, NOTICE_BYTES, &old, Bytes::copy_from_slice(new.as_bytes())).await.ok()? {
                return Some(());
            }
        };
        self.ask_keepers(&self.keepers(), post_on).await.len()
    }

    /// Acts on what has changed in the notices since they were `last` read. It reads them all, because nobody tells a
    /// keeper that it has been declared lost.
    pub(crate) async fn check_notices(&self, last: &mut BTreeMap<MemberId, Notice>) {
        let check = async |keeper: &Rc<Member>| {
            let (link, before) = (self.side_link(keeper).await.ok()?, last.get(&keeper.id));
            let bytes = link.read(self.layout().notice_address(), NOTICE_BYTES).await.ok()?;
            let notice = Notice::read_from_bytes(&bytes).ok()?;
            if before.is_none_or(|before| before.directory_change != notice.directory_change) {
                self.read_directory(&link).await.ok()?;
            }
            let request = |notice: &Notice| notice.repair_request.get() as u32;
            if before.is_some_and(|before| request(before) != request(&notice)) {
                self.0.is_evening_asked.set(notice.repair_request.get() % 2 == 1);
                self.0.repair_wanted_until.set(Some(now() + REQUEST_LIFE));
                self.0.reading_request.update(|known| known.max(notice.reading_request()));
            }
            Some((keeper.id, notice))
        };
        let keepers = self.keepers();
        let read = join_all(keepers.iter().map(|keeper| timeout(PATIENCE, check(keeper)))).await;
        *last = read.into_iter().flatten().flatten().collect();
        // One keeper may have missed the repair's end, so it takes two.
        let mut owed = Vec::from_iter(last.values().map(Notice::owed));
        owed.sort_unstable();
        self.0.owed.set(owed.into_iter().nth_back(1).unwrap_or(0));
        // A keeper that is new, or was away, has an earlier number.
        if let Some(request) =
            last.values().map(Notice::reading_request).max().filter(|_| self.is_repair_wanted())
        {
            self.0.reading_request.set(request);
        }
        // Keepers that have been lost together can be replaced only if the news comes from elsewhere.
        let is_keeper = |member: &Rc<Member>| keepers.iter().any(|keeper| keeper.id == member.id);
        let others = || self.first_members(usize::MAX).into_iter().filter(|member| !is_keeper(member));
        if last.len() < self.majority() && !self.needs_witnesses() && others().next().is_some() {
            let other =
                others().nth(random_below(others().count() as u64) as usize).expect("it is one of them");
            timeout(PATIENCE, async { self.read_directory(&self.side_link(&other).await.ok()?).await.ok() })
                .await;
        }
    }
}
