//! `tenure repair`.

use std::cell::Cell;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures_util::future::join_all;
use tenure_host::{Instant, now, sleep};
use tenure_partition::{
    Need, RepairError, Wholeness, cancel_repair, declare_lost, drain_together, migrate_laggard, repair,
    replace_empty_disks, survey,
};
use tenure_pool::{Lane, MemberId, Pool};

use super::patience::{Patience, insist_on_answers};
use crate::flags::{self, PoolArgs};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// First declare this memory node lost, for good: its number or address, or a host for all that are there. An empty
    /// disk there takes its place. One that is in service is drained, or with --address left alone
    #[arg(long, value_name = "MEMBER", conflicts_with = "drain")]
    lost: Option<String>,
    /// Where an empty replacement for the lost node is served [default: where that was]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::addresses, requires = "lost")]
    address: Option<flags::Addresses>,
    /// Move everything off this memory node, and remove it from the pool: its number or address, or a host for all that are there
    #[arg(long, value_name = "MEMBER")]
    drain: Option<String>,
    /// Leave a standing order in the pool: restore missing copies, and declare lost any memory node that has been away
    /// this long, such as 10m. `never` withdraws it
    #[arg(long, value_name = "TIME", value_parser = after)]
    after: Option<After>,
    /// Stop the repair that is under way, and keep any memory node that is being drained
    #[arg(long, conflicts_with_all = ["lost", "drain", "watch"])]
    cancel: bool,
    /// Keep running, and restore copies whenever some are missing. It declares nothing lost by itself
    #[arg(long)]
    watch: bool,
    #[command(flatten)]
    patience: Patience,
}

#[derive(Clone, Copy)]
struct After(Option<Duration>);

fn after(text: &str) -> Result<After> {
    if ["never", "off"].contains(&&*text.to_lowercase()) {
        return Ok(After(None));
    }
    let time = humantime::parse_duration(text).ok().filter(|time| time.as_secs() > 0);
    Ok(After(Some(time.context("expected a time of a second or more, such as 10m, or `never`")?)))
}

pub fn run(args: Args) -> Result<()> {
    args.patience.await_pool(&args.pool)?;
    args.pool.with_pool(async move |pool| {
        pool.keep_to_one_side();
        // Beside a change of members it is left only once that has been accepted, since a refusal changes nothing.
        let changes_members = args.lost.is_some() || args.drain.is_some();
        if let Some(after) = args.after.filter(|_| !changes_members) {
            leave_order(&pool, after).await?;
        }
        if args.cancel {
            return cancel(&pool).await;
        }
        let has_more_to_do = changes_members || args.watch;
        // An order alone calls for no reading of every copy.
        if let Some(After(patience)) = args.after.filter(|_| !has_more_to_do)
            && (patience.is_none() || survey(&pool).await.is_whole())
        {
            return Ok(());
        }
        let successors = args.address.map(|it| it.0).unwrap_or_default();
        let losses =
            args.lost.as_ref().map_or(Ok(Vec::new()), |name| find_losses(&pool, name, successors))?;
        let lost = Vec::from_iter(losses.iter().map(|&(member, _)| member));
        if !args.watch {
            insist_on_answers(&pool, pool.members().into_iter().filter(|member| !lost.contains(member)))
                .await?;
        }
        let mut leaving = pool.leaving();
        if let Some(name) = &args.drain {
            leaving.extend(start_draining(&pool, find_members(&pool, name)?).await?);
        } else if args.lost.is_some() {
            let in_service = give_up_all(&pool, &losses, args.patience).await?;
            leaving.extend(start_draining(&pool, in_service).await?);
        } else if !args.watch {
            join_all(pool.members().into_iter().map(|member| args.patience.finds_in_service(&pool, member)))
                .await;
            for member in pool.members() {
                if migrate_laggard(&pool, member, false).await? {
                    say(format_args!(
                        "Memory node {member} had a disk from before the migration, and is back."
                    ))?;
                }
            }
            for member in replace_empty_disks(&pool).await? {
                say(format_args!("Memory node {member} has a new disk."))?;
            }
        }
        if let Some(after) = args.after.filter(|_| changes_members) {
            leave_order(&pool, after).await?;
        }
        if args.watch {
            return watch(&pool).await;
        }
        repair_once(&pool).await?;
        // Success must mean that those can be stopped.
        match leaving.into_iter().find(|&member| !pool.is_lost(member)) {
            Some(member) => bail!("the drain was cancelled, so memory node {member} is still in the pool"),
            None => Ok(()),
        }
    })
}

/// A member, and where its replacement is served.
type Loss = (MemberId, Option<String>);

/// An earlier run may have been interrupted. The members that it replaced are no longer at `name`, and have taken their ports.
fn find_losses(pool: &Pool, name: &str, mut successors: Vec<String>) -> Result<Vec<Loss>> {
    let is_taken = |address: &String| {
        let is_there =
            |&member: &MemberId| pool.address(member).is_some_and(|it| it.eq_ignore_ascii_case(address));
        pool.members().into_iter().find(is_there).is_some_and(|member| pool.incarnation(member) > 0)
    };
    let lost = match find_members(pool, name) {
        Err(_) if !successors.is_empty() && successors.iter().all(is_taken) => return Ok(Vec::new()),
        found => found?,
    };
    let count = successors.len();
    if count > lost.len() {
        successors.retain(|address| !is_taken(address));
    }
    ensure!(
        count == 0 || successors.len() == lost.len(),
        "--address needs one port for each of the {} memory nodes; nothing was changed",
        lost.len()
    );
    let mut successors = successors.into_iter();
    Ok(lost.into_iter().map(|member| (member, successors.next())).collect())
}

/// Returns those that are to be drained instead.
async fn give_up_all(pool: &Pool, losses: &[Loss], patience: Patience) -> Result<Vec<MemberId>> {
    let look =
        losses.iter().map(|(member, address)| is_in_service(pool, *member, address.as_deref(), patience));
    let (mut left, mut to_drain) = (Vec::from_iter(losses.iter().zip(join_all(look).await)), Vec::new());
    while !left.is_empty() {
        // C19: after restarts, nothing is decided without a decider but its own loss. One of the rest may take its place.
        let next = left.iter().position(|((member, _), _)| pool.seats(0).contains(member)).unwrap_or(0);
        let has_begun = left.len() + to_drain.len() < losses.len();
        let ((member, address), is_in_service) = left.remove(next);
        to_drain.extend(match give_up(pool, *member, address.as_deref(), is_in_service).await {
            Err(error) if has_begun => {
                bail!("what is printed above stands, but for memory node {member}: {error}")
            }
            outcome => outcome?,
        });
    }
    to_drain.sort_unstable();
    Ok(to_drain)
}

async fn start_draining(pool: &Pool, members: Vec<MemberId>) -> Result<Vec<MemberId>> {
    drain_together(pool, &members).await?;
    members.iter().try_for_each(|member| say(format_args!("Memory node {member} is being drained.")))?;
    Ok(members)
}

/// A declaration is final, so a node that is only starting gets time to show its disk, unless it has a replacement.
async fn is_in_service(pool: &Pool, member: MemberId, replacement: Option<&str>, patience: Patience) -> bool {
    match replacement {
        _ if !pool.members().contains(&member) => false,
        Some(_) => pool.link(member, Lane::Request).await.is_ok(),
        None => patience.finds_in_service(pool, member).await,
    }
}

/// Returns the member if it is to be drained instead.
async fn give_up(
    pool: &Pool,
    member: MemberId,
    address: Option<&str>,
    is_in_service: bool,
) -> Result<Option<MemberId>> {
    if is_in_service {
        let was_replaced = pool.incarnation(member) > 0 && pool.is_active(member);
        match address {
            None if !was_replaced => return Ok(Some(member)),
            // An earlier run admitted this disk, and was interrupted.
            None if survey(pool).await.being_refilled.contains(&member) => {
                return say(format_args!("Memory node {member} already has a new disk, and stays."))
                    .map(|()| None);
            }
            None => bail!(
                "memory node {member} is in service, on the disk that replaced a lost one; nothing was changed. To \
                 remove it, run `tenure repair --drain {member}`; to finish a repair, run `tenure repair`"
            ),
            Some(address) if was_replaced && pool.is_served_at(member, address).await => {}
            Some(address) => bail!(
                "memory node {member} is in service, so its disk is not given up; nothing was changed. To replace it, \
                 run `tenure add-memory --address {address}` and then `tenure repair --drain {member}`"
            ),
        }
    }
    if let Some(address) = address {
        tenure_partition::insist_on_room_at(pool, &[address]).await?;
    }
    match declare_lost(pool, member, address).await? {
        true => say(format_args!("Memory node {member} has a new disk.")),
        false => say(format_args!("Memory node {member} is lost. Its share goes to the others.")),
    }
    .map(|()| None)
}

async fn watch(pool: &Pool) -> Result<()> {
    let mut need = Need::default();
    loop {
        match repair_once(pool).await {
            Ok(left) => need = Need::after(&left),
            Err(error) => tracing::warn!("{error}"),
        }
        loop {
            sleep(REPORT_INTERVAL).await;
            if need.has_arisen(pool).await {
                break;
            }
        }
    }
}

async fn cancel(pool: &Pool) -> Result<()> {
    for member in cancel_repair(pool).await? {
        say(format_args!("Memory node {member} stays in the pool."))?;
    }
    say(format_args!("No repair is ordered now."))
}

async fn leave_order(pool: &Pool, After(patience): After) -> Result<()> {
    ensure!(pool.layout().copies > 1, RepairError::OneCopy);
    pool.order_repair_after(patience).await?;
    match patience.map(humantime::format_duration) {
        Some(time) => say(format_args!(
            "From now on, a memory node that is away for {time} is declared lost, and repaired."
        )),
        None => say(format_args!("From now on, only an operator declares a memory node lost.")),
    }
}

async fn repair_once(pool: &Pool) -> Result<Wholeness> {
    let (began, reported_at) = (now(), Cell::new(None::<Instant>));
    let report = |left: &Wholeness| {
        let is_due = reported_at.get().is_none_or(|then| then.elapsed() >= REPORT_INTERVAL);
        if is_due && left.stray_bytes > 0 {
            reported_at.set(Some(now()));
            _ = say(format_args!(
                "Evening the memory nodes out: up to {} has yet to move",
                ByteSize(left.stray_bytes)
            ));
        } else if is_due && !left.is_whole() {
            reported_at.set(Some(now()));
            let Wholeness { single_copy_bytes, short_of_seats, unchecked, .. } = *left;
            _ = say(format_args!(
                "{} has one copy; {unchecked} partitions are unchecked, and {short_of_seats} are short of a seat",
                ByteSize(single_copy_bytes)
            ));
        }
    };
    let wholeness = repair(pool, &report).await?;
    say(format_args!("Everything has two copies, after {:.1} s.", began.elapsed().as_secs_f32()))?;
    if wholeness.same_zone_bytes > 0 {
        say(format_args!(
            "But {} has both {}, because the others lack room. Add a memory node elsewhere, and repair again.",
            ByteSize(wholeness.same_zone_bytes),
            if wholeness.shares_a_host { "on one host" } else { "in one zone" }
        ))?;
    }
    if wholeness.short_of_seats > 0 {
        say(format_args!(
            "Two memory nodes remain, and neither can be spared. Add one with `tenure add-memory`."
        ))?;
    }
    Ok(wholeness)
}

/// By number, address, range of ports or host.
fn find_members(pool: &Pool, name: &str) -> Result<Vec<MemberId>> {
    if let Some(member) = name.parse().ok().map(MemberId).filter(|&member| pool.address(member).is_some()) {
        return Ok(vec![member]);
    }
    let mut members = [pool.members(), pool.awaited()].concat();
    let addresses = flags::addresses(name).map_or(Vec::new(), |it| it.0);
    let is_named = |address: &str| {
        let host = tenure_host::host_and_port(address).map(|(host, _)| host);
        addresses.iter().any(|named| named.eq_ignore_ascii_case(address))
            || host.is_some_and(|host| host.eq_ignore_ascii_case(name.trim_matches(['[', ']'])))
    };
    let is_there = |&member: &MemberId| pool.address(member).is_some_and(|address| is_named(&address));
    members.retain(is_there);
    if members.is_empty() {
        // An earlier run may have removed them.
        members.extend((0..=u8::MAX.into()).map(MemberId).filter(is_there));
    }
    ensure!(!members.is_empty(), "the pool has no memory node {name:?}; see `tenure status`");
    ensure!(
        members.len() == 1 || members != pool.members(),
        "{name} names every memory node of the pool; nothing was changed"
    );
    Ok(members)
}

fn say(line: std::fmt::Arguments<'_>) -> Result<()> {
    Ok(writeln!(io::stdout(), "{line}")?)
}
