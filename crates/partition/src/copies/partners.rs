//! C29: without a member, heirs would take the word of its partners that have restarted. If one of those may be on an old disk,
//! the member may be the only one that knows better.

use std::collections::BTreeMap;

use tenure_host::hooks;
use tenure_pool::{AdminError, Lane, MemberId, Orders, Pool};

use super::absence::members_that_write;
use super::departure::refuse_other_losses;
use super::{RepairError, Wholeness, survey};

pub(super) async fn insist_on_no_old_partner(
    rest: &Pool,
    member: MemberId,
    found: &Wholeness,
) -> Result<(), RepairError> {
    if !found.doubts.keys().any(|&(absent, other)| absent == member && other != member) {
        return Ok(());
    }
    for old in rest.old_disks().await.into_keys().filter(|&old| old != member) {
        if let Some(&partition) = found.doubts.get(&(member, old)).filter(|_| !hooks::sabotaged("C29")) {
            hooks::probe("pool: the standing order waited beside an old disk");
            return Err(RepairError::OldPartner { member, old, partition });
        }
    }
    Ok(())
}

/// Takes the disk of `old` as it is, if nothing else keeps an absent partner from being declared lost. Returns that partner.
pub async fn give_up_last_writes(pool: &Pool, old: MemberId) -> Result<Option<MemberId>, RepairError> {
    if pool.layout().copies == 1 {
        return Ok(None);
    }
    let Some(disk) = pool.old_disks().await.remove_entry(&old) else { return Ok(None) };
    for (partner, _) in survey(pool).await.doubts.into_keys().filter(|&(_, other)| other == old) {
        if !pool.is_lost(partner)
            && pool.link(partner, Lane::Request).await.is_err()
            && refuse_other_losses(pool, partner).await.is_ok()
        {
            let rest = members_that_write(pool).await?;
            rest.raise_generation(partner).await.map_err(AdminError::from)?;
            return match pool.forgive(&BTreeMap::from([disk])).await {
                true => Ok(Some(partner)),
                false => Err(AdminError::Invalid(Orders::OUT_OF_REACH.into()).into()),
            };
        }
    }
    Ok(None)
}
