//! A memory node is used only if it is the disk that the directory names.

use std::rc::Rc;

use futures_util::future::{join, try_join3};
use tenure_host::hooks;
use tenure_verbs::{ConnectError, Link, Read};

use crate::member::Member;
use crate::pool::LANES;
use crate::records::{ENTRY_BYTES, Entry, SUPERBLOCK_BYTES, Superblock};
use crate::{Lane, Pool, PoolError, Refusal};

const SIDE_LANE: u8 = LANES as u8;

impl Pool {
    pub(crate) async fn connect_and_admit(self, member: Rc<Member>, lane: Lane) -> Result<Link, PoolError> {
        let outcome = async {
            let (seen, address) = (member.seen(), member.address());
            let link = self.connect(&member, lane as u8, member.admitted.last(lane as usize)).await?;
            let greeting = link.greeting();
            let has_shrunk = seen.is_some_and(|seen| seen.count > greeting.synced_count);
            if member.boot.get() != Some(greeting.boot) || has_shrunk {
                while !self.admit(&member, &link, &address).await? {}
            }
            if lane == Lane::Request {
                link.carry_requests();
            }
            self.insist_on_not_barred(&member)?;
            self.insist_on_use_of(&member).map(|()| link)
        }
        .await;
        self.tally_last_moment(&member, outcome.as_ref().ok());
        report_change(&member, &outcome);
        outcome
    }

    pub(crate) async fn side_link(&self, member: &Rc<Member>) -> Result<Link, PoolError> {
        let attempt = || {
            let (pool, member) = (self.clone(), member.clone());
            async move { pool.connect_aside(&member, member.side.last(0)).await }
        };
        member.side.link(0, attempt).await
    }

    /// A link to the right disk, whose history has not been checked.
    pub(crate) async fn connect_aside(
        &self,
        member: &Member,
        previous: Option<Link>,
    ) -> Result<Link, PoolError> {
        let address = member.address();
        let link = self.connect(member, SIDE_LANE, previous).await?;
        self.check_superblock(member, &link).await?;
        self.insist_on_not_barred(member)?;
        member.insist_on_address(&address).map(|()| link)
    }

    async fn connect(&self, member: &Member, lane: u8, previous: Option<Link>) -> Result<Link, PoolError> {
        if member.is_lost() || member.is_given_up.get() {
            return Err(member.refused(Refusal::Lost));
        }
        let (address, secrets) = (member.address(), &self.0.secrets);
        let lane = if hooks::provoke("pool: a link shares another lane's connection") { 0 } else { lane };
        let link = match previous {
            Some(previous) => previous.reconnect(&address, secrets).await,
            None => Link::connect_in_lane(&address, secrets, self.0.traffic.clone(), lane).await,
        };
        member.is_port_closed.set(matches!(link, Err(ConnectError::Refused(_))));
        let link = link.map_err(|error| member.unreachable(error))?;
        self.insist_on_own_side(member, &link).await?;
        if member.only_boot.get().is_some_and(|boot| boot != link.greeting().boot) {
            return Err(member.unreachable("it has restarted during the migration"));
        }
        member.insist_on_address(&address).map(|()| link)
    }

    pub(crate) async fn check_superblock(&self, member: &Member, link: &Link) -> Result<(), PoolError> {
        let record = link.read(0, SUPERBLOCK_BYTES).await.map_err(|lost| member.unreachable(lost))?;
        self.compare_layouts(member, link, &record)?;
        let superblock = match Superblock::decode_any_format(&record) {
            Ok((found, _))
                if self.0.takes_any_format.get() && found.layout.pool_id == self.layout().pool_id =>
            {
                Superblock { layout: *self.layout(), ..found }
            }
            _ => Superblock::decode(&record).map_err(|refusal| member.refused(refusal))?,
        };
        let expected = Superblock {
            layout: *self.layout(),
            member: member.id,
            disk: link.greeting().disk,
            ..superblock
        };
        if superblock != expected {
            return Err(member.refused(Refusal::WrongDisk));
        }
        member.superblock_stamp.set(*record.first_chunk().expect("a record begins with a stamp"));
        Ok(())
    }

    /// False if it must start again.
    async fn admit(&self, member: &Rc<Member>, link: &Link, address: &str) -> Result<bool, PoolError> {
        let (notes, seconded) = join(self.gather_notes(member, link), self.have_seconded(member, link)).await;
        let reads =
            try_join3(self.read_entries(link), self.layout().read_seat_index(link), link.read_clock());
        let (identity, reads) = join(self.check_superblock(member, link), reads).await;
        identity?;
        let (entries, pages, clock) = reads.map_err(|lost| member.unreachable(lost))?;
        if !member.excused.get() {
            let own_entry = self
                .identify(member, link, entries[usize::from(member.id.0)].clone())
                .map_err(|refusal| member.refused(refusal))?;
            // What a twin has done must not be held against the disk that the directory names.
            member.insist_on_address(address)?;
            // Links to an earlier boot close first, so that nothing more is learnt through them (C2).
            member.doubt();
            self.check_history(member, link, own_entry.incarnation, notes).await?;
            if own_entry.incarnation != member.entry.borrow().incarnation && !hooks::sabotaged("S15") {
                return Err(member.refused(Refusal::OldCopy));
            }
        }
        seconded?;
        if !self.agree_on_moves(member, link, &entries).await? {
            return Ok(false);
        }
        member.insist_on_address(address)?;
        let needs_no_index = member.excused.get() || self.0.takes_any_format.get();
        let pages = pages.or_else(|| needs_no_index.then(|| member.seat_pages.take()));
        member.seat_pages.replace(pages.ok_or_else(|| member.refused(Refusal::Damaged))?);
        member.machine.set(Some(clock.machine.get()));
        member.boot.set(Some(link.greeting().boot));
        Ok(true)
    }

    /// The disk's own copy of its entry, if it is the disk that the latest entry names.
    fn identify(&self, member: &Member, link: &Link, own_entry: Option<Entry>) -> Result<Entry, Refusal> {
        let disk = link.greeting().disk;
        own_entry.iter().for_each(|entry| self.learn(member.id, entry.clone()));
        match (own_entry, member.entry.borrow().disk == disk) {
            _ if member.is_lost() => Err(Refusal::Lost),
            (Some(own_entry), true) => Ok(own_entry),
            (None, true) => Err(Refusal::Damaged),
            (Some(own_entry), false) if own_entry.disk == disk => Err(Refusal::WrongDisk),
            // An operator has begun to format it, and names it in its directory only as the last step.
            (_, false) => Err(Refusal::Empty),
        }
    }

    pub(crate) fn read_own_entry(&self, member: &Member, link: &Link) -> Read {
        link.read(self.layout().directory().at(member.id.0.into()), ENTRY_BYTES)
    }
}

/// Logs a member's coming and going, but not each attempt.
fn report_change(member: &Member, outcome: &Result<Link, PoolError>) {
    match (member.admitted.failure(), outcome) {
        (Some(_), Ok(_)) => {
            tracing::info!(member = %member.id, address = %member.address(), "a memory node is back")
        }
        (_, Err(error)) if error.is_final() => {}
        (before, Err(error)) if error.is_permanent() && before.as_ref() != Some(error) => {
            tracing::error!("{error}")
        }
        (None, Err(error)) => tracing::warn!("{error}"),
        _ => {}
    }
}
