//! The drivers' requests on the wire.
//!
//! A zone has a geo set of places and a sorted set of pings. A ping names its write, and a place follows from that.

use super::connection::Connection;
use super::reply::{self, Reply};
use super::{Attempt, Request};
use crate::history::{Kind, Micros, Search, WriteId, record_time};
use crate::load::{Keys, NEAREST, Place, RADIUS_METRES};

const MEMBER_PREFIX: &[u8] = b"driver:";
/// A score cannot hold the part and the thread of a [`WriteId`], and need not, since one thread moves each driver.
const WRITER_BITS: u32 = 18;
/// Replies have four decimals.
const ROUNDING_METRES: f64 = 0.001;

type Text = smallvec::SmallVec<[u8; 32]>;

fn text(prefix: &[u8], number: impl itoa::Integer) -> Text {
    let mut text = Text::from_slice(prefix);
    text.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    text
}

/// Both are above 1, and ten decimals are exact to a hundredth of a millimetre.
fn coordinates(place: Place) -> [Text; 2] {
    place.degrees().map(|degrees| {
        let mut digits = text(b"", (degrees * 1e10) as u64);
        digits.insert(digits.len() - 10, b'.');
        digits
    })
}

fn ping_of(write: WriteId) -> u64 {
    if write == WriteId::LOADED { 0 } else { write.0 >> WRITER_BITS }
}

fn write_of(ping: u64) -> WriteId {
    if ping == 0 { WriteId::LOADED } else { WriteId(ping << WRITER_BITS) }
}

pub fn send(keys: &Keys, request: Request, write: WriteId, connection: &mut Connection, now: Micros) {
    // A run with another number of drivers has other zones.
    let [places, pings] = [&b":places:"[..], b":pings:"].map(|name| {
        let mut key = text(name, keys.ordinary);
        key.insert_from_slice(0, keys.name(request.key).as_bytes());
        key
    });
    if request.kind == Kind::Search {
        let [east, north] = coordinates(Place::of_rider(request.key, request.due));
        let (radius, count) = (text(b"", RADIUS_METRES), text(b"", NEAREST));
        let area: [&[u8]; _] =
            [b"GEOSEARCH", &places, b"FROMLONLAT", &east, &north, b"BYRADIUS", &radius, b"m"];
        let options: [&[u8]; _] = [b"ASC", b"COUNT", &count, b"WITHDIST", b"WITHHASH"];
        let mut command = connection.attempt(request, WriteId::NONE, area.len() + options.len(), now);
        return area.into_iter().chain(options).for_each(|argument| command.argument(argument));
    }
    let member = text(MEMBER_PREFIX, request.key);
    connection.prepare(&[b"MULTI"], now);
    let write = if request.kind.is_read() {
        connection.prepare(&[b"ZSCORE", &places, &member], now);
        connection.prepare(&[b"ZSCORE", &pings, &member], now);
        WriteId::NONE
    } else {
        let ping = ping_of(write);
        let [east, north] = coordinates(Place::of_driver(request.key, write_of(ping)));
        connection.prepare(&[b"GEOADD", &places, &east, &north, &member], now);
        connection.prepare(&[b"ZADD", &pings, &text(b"", ping), &member], now);
        write_of(ping)
    };
    connection.attempt(request, write, 1, now).argument(b"EXEC");
}

fn number<T: std::str::FromStr>(digits: &[u8]) -> Option<T> {
    str::from_utf8(digits).ok()?.parse().ok()
}

fn exactly<const COUNT: usize>(reply: Reply<'_>) -> Option<[Reply<'_>; COUNT]> {
    let Reply::Array(count, items) = reply else { return None };
    let mut items = reply::items(items);
    (count == COUNT).then(|| std::array::from_fn(|_| items.next().expect("the array was parsed")))
}

/// The write that a transaction made or saw. `None` if the reply fits none.
pub fn identify(attempt: &Attempt, reply: Reply<'_>) -> Option<WriteId> {
    match (attempt.request.kind, exactly(reply)?) {
        (Kind::Write | Kind::Load, [Reply::Integer(0), Reply::Integer(0)])
        | (Kind::Load, [Reply::Integer(1), Reply::Integer(1)]) => Some(attempt.write),
        (Kind::Read, [Reply::Bulk(hash), Reply::Bulk(ping)]) => {
            let write = write_of(number::<f64>(ping)? as u64);
            let place = Place::of_geohash(number::<f64>(hash)? as u64)?;
            (place == Place::of_driver(attempt.request.key, write)).then_some(write)
        }
        _ => None,
    }
}

/// `None` unless they are different drivers of that zone, within the radius, at the right distances, and in order.
pub fn found(
    keys: &Keys,
    Attempt { request, sent, .. }: &Attempt,
    reply: Reply<'_>,
    now: Micros,
) -> Option<Search> {
    let Reply::Array(count @ ..=NEAREST, items) = reply else { return None };
    let (centre, zone) = (Place::of_rider(request.key, request.due), keys.zone_of(request.key));
    let (mut drivers, mut farthest) = ([(0, Place::default()); NEAREST], 0.0);
    for (rank, item) in reply::items(items).enumerate() {
        let [Reply::Bulk(member), Reply::Bulk(metres), Reply::Integer(hash)] = exactly(item)? else {
            return None;
        };
        let driver = number(member.strip_prefix(MEMBER_PREFIX)?).filter(|&driver| driver < keys.ordinary)?;
        let (place, metres) = (Place::of_geohash(hash as u64)?, number::<f64>(metres)?);
        let is_right = keys.zone_of(driver) == zone
            && drivers[..rank].iter().all(|&(other, _)| other != driver)
            && (farthest..=f64::from(RADIUS_METRES)).contains(&metres)
            && (metres - centre.metres_to(place)).abs() <= ROUNDING_METRES;
        (drivers[rank], farthest) = is_right.then_some(((driver, place), metres))?;
    }
    let (sent, ended) = (record_time(*sent), record_time(now));
    Some(Search { key: request.key, sent, ended, centre, count: count as u8, drivers })
}
