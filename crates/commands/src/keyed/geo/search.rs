//! `GEOSEARCH`, and the older commands that it replaced.

use std::cmp::Ordering;

use tenure_collections::{Direction, Memo};
use tenure_resp::{Reply, Request, parse_integer};

use super::area::{Area, Found, Shape, Wanted};
use super::earth::Point;
use super::{POINT_BYTES, metres_in, place, reply_distance, reply_point};
use crate::collection::Open;
use crate::events::Event;
use crate::failure::{Failure, Outcome, failure};
use crate::keyed::arguments::Arguments;
use crate::keyed::sort_by;
use crate::keyed::sorted::SortedSet;
use crate::{SORTED_SET, Scope, double, quote};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Radius { of_member: bool, may_store: bool },
    Search,
    SearchAndStore,
}

#[derive(Default)]
struct Search {
    /// And whether it is a member's place.
    centre: Option<(Point, bool)>,
    shape: Option<Shape>,
    /// Of a polygon, which has a centre of its own.
    vertices: Option<Vec<Point>>,
    unit_metres: f64,
    order: Option<Direction>,
    count: Option<u64>,
    takes_any: bool,
    with_distance: bool,
    with_hash: bool,
    with_point: bool,
    /// The number of the key to store in.
    destination: Option<usize>,
    stores_distance: bool,
}

impl Search {
    fn parse(form: Form, request: &Request, set: &SortedSet<'_>) -> Outcome<Search> {
        let destination = (form == Form::SearchAndStore).then_some(0);
        let mut search = Search { destination, unit_metres: 1.0, ..Search::default() };
        let arguments = &mut Arguments::from(request, 2 + usize::from(destination.is_some()));
        match form {
            // Valkey does not look at these if the key is absent.
            Form::Radius { of_member: true, .. } if set.count() == 0 => arguments.position += 3,
            Form::Radius { of_member, .. } => {
                search.take_centre(of_member, arguments, set)?;
                search.take_circle(arguments)?;
            }
            _ => {}
        }
        while let Some(option) = arguments.keyword() {
            search.take_option(&option, form, arguments, set)?;
        }
        if search.destination.is_some() && (search.with_distance || search.with_hash || search.with_point) {
            let name =
                if form == Form::SearchAndStore { "GEOSEARCHSTORE" } else { "STORE option in GEORADIUS" };
            return Err(failure!(
                "ERR {name} is not compatible with WITHDIST, WITHHASH and WITHCOORD options"
            ));
        }
        let name = quote(request.argument(0));
        if !matches!(form, Form::Radius { .. }) && search.vertices.is_none() {
            if search.centre.is_none() {
                return Err(failure!(
                    "ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for {name}"
                ));
            } else if search.shape.is_none() {
                return Err(failure!(
                    "ERR exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for {name}"
                ));
            }
        }
        if search.takes_any && search.count.is_none() {
            return Err(Failure::Other("the ANY argument requires COUNT argument"));
        }
        Ok(search)
    }

    fn take_option(
        &mut self,
        option: &[u8],
        form: Form,
        arguments: &mut Arguments<'_>,
        set: &SortedSet<'_>,
    ) -> Outcome {
        let may_place = !matches!(form, Form::Radius { .. }) && self.vertices.is_none();
        let may_centre = |of_member| may_place && self.centre.is_none_or(|(_, earlier)| earlier == of_member);
        match (option, arguments.left(), &self.shape) {
            (b"withdist", ..) => self.with_distance = true,
            (b"withhash", ..) => self.with_hash = true,
            (b"withcoord", ..) => self.with_point = true,
            (b"any", ..) => self.takes_any = true,
            (b"asc", ..) => self.order = Some(Direction::Up),
            (b"desc", ..) => self.order = Some(Direction::Down),
            (b"count", ..) => match arguments.integer()? {
                ..=0 => return Err(Failure::Other("COUNT must be > 0")),
                count => self.count = Some(count as u64),
            },
            (b"storedist", ..) if form == Form::SearchAndStore => self.stores_distance = true,
            (b"store" | b"storedist", ..) if matches!(form, Form::Radius { may_store: true, .. }) => {
                arguments.operand()?;
                (self.destination, self.stores_distance) = (Some(1), option == b"storedist");
            }
            (b"frommember", 1.., _) if may_centre(true) => self.take_centre(true, arguments, set)?,
            (b"fromlonlat", 2.., _) if may_centre(false) => self.take_centre(false, arguments, set)?,
            (b"byradius", 2.., None | Some(Shape::Circle { .. })) if may_place => {
                self.take_circle(arguments)?
            }
            (b"bybox", 3.., None | Some(Shape::Box { .. })) if may_place => self.take_box(arguments)?,
            (b"bypolygon", 2.., None) if !matches!(form, Form::Radius { .. }) && self.centre.is_none() => {
                self.take_polygon(arguments)?;
            }
            _ => return Err(Failure::Syntax),
        }
        Ok(())
    }

    fn take_centre(
        &mut self,
        of_member: bool,
        arguments: &mut Arguments<'_>,
        set: &SortedSet<'_>,
    ) -> Outcome {
        let point = if of_member {
            let member = arguments.operand()?;
            let point = place(set, member)?.or((set.count() == 0).then(Point::default));
            point.ok_or_else(|| failure!("ERR member {} does not exist", quote(member)))?
        } else {
            Point::parse(arguments)?
        };
        self.centre = Some((point, of_member));
        Ok(())
    }

    fn take_circle(&mut self, arguments: &mut Arguments<'_>) -> Outcome {
        let radius = length(arguments, "need numeric radius")?;
        if radius < 0.0 {
            return Err(Failure::Other("radius cannot be negative"));
        }
        self.unit_metres = metres_in(arguments.operand()?)?;
        self.shape = Some(Shape::Circle { radius: radius * self.unit_metres });
        Ok(())
    }

    fn take_box(&mut self, arguments: &mut Arguments<'_>) -> Outcome {
        let (width, height) =
            (length(arguments, "need numeric width")?, length(arguments, "need numeric height")?);
        if width < 0.0 || height < 0.0 {
            return Err(Failure::Other("height or width cannot be negative"));
        }
        self.unit_metres = metres_in(arguments.operand()?)?;
        self.shape = Some(Shape::Box { width: width * self.unit_metres, height: height * self.unit_metres });
        Ok(())
    }

    fn take_polygon(&mut self, arguments: &mut Arguments<'_>) -> Outcome {
        let count = parse_integer(arguments.operand()?).and_then(|count| i32::try_from(count).ok());
        let count = count.ok_or(Failure::Other("invalid number of vertices"))?;
        if count < 3 || count as usize > arguments.left() / 2 {
            return Err(Failure::Other("GEOSEARCH BYPOLYGON must have at least 3 vertices"));
        }
        self.vertices = Some((0..count).map(|_| Point::parse(arguments)).collect::<Outcome<_>>()?);
        Ok(())
    }

    /// Those that are asked for in no order come in the order of their scores.
    fn find<'a>(&mut self, set: &'a SortedSet<'_>, keys: &Scope<'_>) -> Outcome<Vec<Found<'a>>> {
        let area = match (self.vertices.take(), self.centre, self.shape.take()) {
            (Some(vertices), ..) => Area::polygon(vertices),
            (_, Some((centre, _)), Some(shape)) => Area { centre, shape },
            _ => return Ok(Vec::new()),
        };
        let (wanted, order) = match (self.count, self.order) {
            (Some(count), order) if self.takes_any => (Wanted::Any(count), order),
            (Some(count), None | Some(Direction::Up)) => (Wanted::Nearest(count), Some(Direction::Up)),
            (_, order) => (Wanted::All, order),
        };
        let mut found = area.find(set, wanted, keys)?;
        sort_by(&mut found, keys, &|one, other| -> Ordering {
            match order {
                Some(Direction::Up) => one.cmp(other),
                Some(Direction::Down) => other.metres().total_cmp(&one.metres()).then_with(|| one.cmp(other)),
                None => one.score().total_cmp(&other.score()).then_with(|| one.cmp(other)),
            }
        })?;
        found.truncate(self.count.map_or(usize::MAX, |count| count as usize));
        Ok(found)
    }

    fn reply(&self, found: &[Found<'_>], keys: &Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
        let details =
            usize::from(self.with_distance) + usize::from(self.with_hash) + usize::from(self.with_point);
        reply.array(found.len());
        for found in found {
            keys.hold(found.member.len() + details * POINT_BYTES)?;
            if details > 0 {
                reply.array(1 + details);
            }
            reply.bulk(found.member);
            if self.with_distance {
                reply_distance(found.metres() / self.unit_metres, reply);
            }
            if self.with_hash {
                reply.integer(found.score() as i64);
            }
            if self.with_point {
                reply_point(Point::of_score(found.score()), reply);
            }
        }
        Ok(())
    }
}

fn length(arguments: &mut Arguments<'_>, error: &'static str) -> Outcome<f64> {
    double::parse(arguments.operand()?).ok_or(Failure::Other(error))
}

fn search(form: Form, request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let stored = {
        let set = SortedSet::open(keys, usize::from(form == Form::SearchAndStore))?;
        let pages = Memo::of(keys);
        let set = SortedSet(Open::keyless(set.0.through(&pages), SORTED_SET));
        let mut search = Search::parse(form, request, &set)?;
        let found = search.find(&set, keys)?;
        let Some(destination) = search.destination else { return search.reply(&found, keys, reply) };
        let score = |found: &Found<'_>| match search.stores_distance {
            true => found.metres() / search.unit_metres,
            false => found.score(),
        };
        SortedSet::replace(
            keys,
            destination,
            found.iter().map(|found| Ok((score(found), found.member))),
            reply,
        )?
    };
    stored.store(
        keys,
        Event::sorted(if form == Form::SearchAndStore { "geosearchstore" } else { "georadiusstore" }),
    )
}

pub(crate) fn geosearch(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    search(Form::Search, request, keys, reply)
}

pub(crate) fn geosearchstore(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    search(Form::SearchAndStore, request, keys, reply)
}

pub(crate) fn georadius<const MAY_STORE: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    search(Form::Radius { of_member: false, may_store: MAY_STORE }, request, keys, reply)
}

pub(crate) fn georadiusbymember<const MAY_STORE: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    search(Form::Radius { of_member: true, may_store: MAY_STORE }, request, keys, reply)
}
