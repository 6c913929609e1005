//! Reading single members.

use tenure_resp::{Reply, Request};

use super::{ORDER, SortedSet, decode_score, reply_member, reply_score, scored};
use crate::double::{double_text, reply_double};
use crate::failure::Outcome;
use crate::keyed::arguments::Arguments;
use crate::keyed::sample::Sample;
use crate::keyed::scan::Scan;
use crate::{Rejection, SORTED_SET, Scope};

pub(crate) fn zcard(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(SortedSet::open(keys, 0)?.count() as usize);
    Ok(())
}

pub(crate) fn zscore(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let set = SortedSet::open(keys, 0)?;
    set.prefetch(request.arguments_from(2))?;
    request.arguments_from(2).try_for_each(|member| set.score(member).map(|score| reply_score(score, reply)))
}

pub(crate) fn zmscore(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.array(request.arguments_from(2).len());
    zscore(request, keys, reply)
}

pub(crate) fn zrank<const FROM_HIGHEST: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    if request.argument_count() > 4 {
        return Err(Rejection::WrongArity(if FROM_HIGHEST { "zrevrank" } else { "zrank" }).into());
    }
    let mut arguments = Arguments::from(request, 3);
    let with_score = arguments.take("withscore");
    arguments.end()?;
    let (set, member) = (SortedSet::open(keys, 0)?, request.argument(2));
    let Some(score) = set.score(member)? else {
        if with_score {
            reply.null_array()
        } else {
            reply.null()
        }
        return Ok(());
    };
    let rank = set.rank((score, member))?;
    if with_score {
        reply.array(2);
    }
    reply.count(if FROM_HIGHEST { set.count().saturating_sub(rank + 1) } else { rank } as usize);
    if with_score {
        reply_double(score, reply);
    }
    Ok(())
}

pub(crate) fn zrandmember(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let sample = Sample::parse(request, Some("withscores"))?;
    let set = SortedSet::open(keys, 0)?;
    let find = |ranks: &[u64], _| Ok(set.0.at_each(ORDER, ranks, false)?);
    sample.reply(set.count(), keys, reply, find, |(key, _), with_score, reply| {
        scored(Ok(key)).map(|scored| reply_member(scored, with_score, reply))
    })
}

pub(crate) fn zscan(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (cursor, SortedSet(set)) = (Scan::cursor(request)?, SortedSet::open(keys, 0)?);
    let scan = Scan::parse(request, cursor, SORTED_SET, set.exists)?;
    scan.reply(scan.page(&set)?, keys, reply, |score, reply| {
        reply.bulk(double_text(decode_score(score)?));
        Ok(())
    })
}
