//! Places, which are members of a sorted set whose scores are geohashes.

mod area;
mod earth;
pub(crate) mod search;

use smallvec::SmallVec;
use tenure_resp::{Reply, Request};

use self::earth::Point;
use super::arguments::Arguments;
use super::is;
use super::sorted::SortedSet;
use super::sorted::write::Adding;
use crate::Scope;
use crate::failure::{Failure, Outcome};

pub(crate) fn geoadd(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut arguments = Arguments::from(request, 2);
    let adding = Adding::parse(&mut arguments, false);
    if arguments.left() == 0 || !arguments.left().is_multiple_of(3) || adding.only_new && adding.only_existing
    {
        return Err(Failure::Syntax);
    }
    let places =
        (0..arguments.left() / 3).map(|_| Ok((Point::parse(&mut arguments)?.score(), arguments.operand()?)));
    adding.add(&places.collect::<Outcome<Vec<_>>>()?, keys, reply)
}

pub(crate) fn geopos(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply_places(request, keys, reply, |point, reply| match point {
        Some(point) => reply_point(point, reply),
        None => reply.null_array(),
    })
}

pub(crate) fn geohash(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply_places(request, keys, reply, |point, reply| match point {
        Some(point) => reply.bulk(point.geohash()),
        None => reply.null(),
    })
}

pub(crate) fn geodist(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let unit = match request.argument_count() {
        4 => 1.0,
        5 => metres_in(request.argument(4))?,
        _ => return Err(Failure::Syntax),
    };
    let set = SortedSet::open(keys, 0)?;
    match place(&set, request.argument(2))?.zip(place(&set, request.argument(3))?) {
        Some((from, to)) => reply_distance(from.metres_to(to) / unit, reply),
        None => reply.null(),
    }
    Ok(())
}

fn reply_places(
    request: &Request,
    keys: &Scope<'_>,
    reply: &mut Reply<'_>,
    write: fn(Option<Point>, &mut Reply<'_>),
) -> Outcome {
    let (set, mut members) = (SortedSet::open(keys, 0)?, request.arguments_from(2));
    set.prefetch(members.clone())?;
    reply.array(members.len());
    members.try_for_each(|member| {
        keys.hold(POINT_BYTES)?;
        place(&set, member).map(|point| write(point, reply))
    })
}

/// About what a point takes in a reply.
const POINT_BYTES: usize = 64;

fn place(set: &SortedSet<'_>, member: &[u8]) -> Outcome<Option<Point>> {
    Ok(set.score(member)?.map(Point::of_score))
}

fn metres_in(unit: &[u8]) -> Outcome<f64> {
    let known = [("m", 1.0), ("km", 1000.0), ("ft", 0.3048), ("mi", 1609.34)];
    let found = known.into_iter().find(|(name, _)| is(unit, name));
    Ok(found.ok_or(Failure::Other("unsupported unit provided. please use M, KM, FT, MI"))?.1)
}

fn reply_point(point: Point, reply: &mut Reply<'_>) {
    reply.array(2);
    for degrees in [point.longitude, point.latitude] {
        reply.double(format!("{degrees:.17}").trim_end_matches('0').trim_end_matches('.'));
    }
}

fn reply_distance(distance: f64, reply: &mut Reply<'_>) {
    let steps = (distance * 10_000.0).round_ties_even() as u64;
    let mut text = SmallVec::<[u8; 32]>::from_slice(itoa::Buffer::new().format(steps / 10_000).as_bytes());
    text.push(b'.');
    text.extend([1000, 100, 10, 1].map(|place| b'0' + (steps / place % 10) as u8));
    reply.bulk(&text[..]);
}
