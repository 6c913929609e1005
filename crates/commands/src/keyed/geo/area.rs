//! The areas that can be searched, and finding their members.
//!
//! The search visits cells nearest first, and splits those that hold many members. So finding the nearest few costs
//! about the same however many the area holds.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::earth::{Cell, Gauge, Point};
use crate::Scope;
use crate::failure::Outcome;
use crate::keyed::sorted::SortedSet;

/// A cell that seems to have more members is split.
const FEW_MEMBERS: u64 = 32;
/// So is one that turns out to have more than this.
const MOST_MEMBERS: u64 = 3 * FEW_MEMBERS;
/// Of measuring a distance, or of passing eight sides of a polygon.
const GEOMETRY_EFFORT: usize = 64;

/// In metres.
pub(super) enum Shape {
    Circle {
        radius: f64,
    },
    Box {
        width: f64,
        height: f64,
    },
    /// Its sides are straight on a map of longitudes and latitudes. `corners` are those of its bounds.
    Polygon {
        vertices: Vec<Point>,
        corners: [Point; 2],
    },
}

pub(super) struct Area {
    pub centre: Point,
    pub shape: Shape,
}

/// Which members a search may stop at.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    All,
    Any(u64),
    Nearest(u64),
}

/// Ordered by distance.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Found<'a> {
    /// Numbers that are not negative sort as their bits do.
    metres_bits: u64,
    score_bits: u64,
    pub member: &'a [u8],
}

impl Found<'_> {
    pub fn metres(&self) -> f64 {
        f64::from_bits(self.metres_bits)
    }

    pub fn score(&self) -> f64 {
        f64::from_bits(self.score_bits)
    }
}

impl Area {
    /// Distances count from the mean of the vertices, taken in space.
    pub fn polygon(vertices: Vec<Point>) -> Area {
        let (mut sum, mut corners) = ([0.0; 3], [vertices[0]; 2]);
        for &Point { longitude, latitude } in &vertices {
            let ((east, ahead), (up, out)) =
                (longitude.to_radians().sin_cos(), latitude.to_radians().sin_cos());
            sum = [sum[0] + out * ahead, sum[1] + out * east, sum[2] + up];
            let [low, high] = corners;
            corners = [
                Point { longitude: low.longitude.min(longitude), latitude: low.latitude.min(latitude) },
                Point { longitude: high.longitude.max(longitude), latitude: high.latitude.max(latitude) },
            ];
        }
        let [ahead, east, up] = sum;
        let centre = Point {
            longitude: east.atan2(ahead).to_degrees(),
            latitude: up.atan2(ahead.hypot(east)).to_degrees(),
        };
        Area { centre, shape: Shape::Polygon { vertices, corners } }
    }

    /// No point in it is farther from its centre.
    fn reach_metres(&self) -> f64 {
        match self.shape {
            Shape::Circle { radius } => radius,
            Shape::Box { width, height } => (width + height) / 2.0,
            Shape::Polygon { .. } => f64::INFINITY,
        }
    }

    fn may_overlap(&self, cell: Cell) -> bool {
        let Shape::Polygon { corners: [low, high], .. } = self.shape else { return true };
        let [from, to] = cell.corners();
        from.longitude <= high.longitude
            && to.longitude >= low.longitude
            && from.latitude <= high.latitude
            && to.latitude >= low.latitude
    }

    /// The point's distance from the centre, if it is in the area.
    fn metres_if_within(&self, point: Point, keys: &Scope<'_>) -> Outcome<Option<f64>> {
        let metres = self.centre.metres_to(point);
        let is_within = match &self.shape {
            Shape::Circle { radius } => metres <= *radius,
            Shape::Box { width, height } => {
                let level = Point { latitude: point.latitude, ..self.centre };
                self.centre.metres_to(level) <= height / 2.0 && point.metres_to(level) <= width / 2.0
            }
            Shape::Polygon { vertices, .. } => {
                keys.work(vertices.len() / 8 * GEOMETRY_EFFORT)?;
                // A ray to the east crosses an odd number of sides.
                let sides = vertices.iter().zip(vertices.iter().cycle().skip(1));
                let crossed = sides.filter(|(from, to)| {
                    let rise = (point.latitude - from.latitude) / (to.latitude - from.latitude);
                    (from.latitude > point.latitude) != (to.latitude > point.latitude)
                        && point.longitude < from.longitude + (to.longitude - from.longitude) * rise
                });
                crossed.count() % 2 == 1
            }
        };
        Ok(is_within.then_some(metres))
    }

    /// In no order.
    pub fn find<'a>(
        &self,
        set: &'a SortedSet<'_>,
        wanted: Wanted,
        keys: &Scope<'_>,
    ) -> Outcome<Vec<Found<'a>>> {
        let (mut reach, mut members, mut found) = (
            self.reach_metres(),
            Vec::with_capacity(FEW_MEMBERS as usize),
            BinaryHeap::with_capacity(FEW_MEMBERS as usize),
        );
        let gauge = Gauge::new(self.centre, reach);
        let ranked = |cell: Cell| Reverse((gauge.least_metres_to(cell.corners()).to_bits(), cell));
        let mut cells = BinaryHeap::with_capacity(FEW_MEMBERS as usize);
        cells.push(ranked(if set.count() <= FEW_MEMBERS { Cell::WORLD } else { gauge.cell_around(reach) }));
        while let Some(Reverse((_, cell))) =
            cells.pop().filter(|nearest| f64::from_bits(nearest.0.0) <= reach)
        {
            // A cell far larger than the area is split unread, since most of its members would be of no use.
            let is_worth_reading = set.count() <= FEW_MEMBERS
                || cell.height_metres() <= 4.0 * reach && set.estimate(cell.scores())? <= FEW_MEMBERS;
            members.clear();
            if cell.is_smallest() || is_worth_reading {
                let limit = if cell.is_smallest() { u64::MAX } else { MOST_MEMBERS + 1 };
                set.scores(cell.scores(), limit)?
                    .try_for_each(|scored| scored.map(|scored| members.push(scored)))?;
            }
            if !cell.is_smallest() && (!is_worth_reading || members.len() as u64 > MOST_MEMBERS) {
                keys.work(4 * GEOMETRY_EFFORT)?;
                let quarters = cell.quarters().filter(|&quarter| self.may_overlap(quarter));
                cells.extend(quarters.map(ranked).filter(|cell| f64::from_bits(cell.0.0) <= reach));
                continue;
            }
            for &(score, member) in &members {
                keys.work(GEOMETRY_EFFORT)?;
                let point = Point::of_score(score);
                if gauge.least_metres_to([point; 2]) > reach {
                    continue;
                }
                let Some(metres) = self.metres_if_within(point, keys)? else { continue };
                found.push(Found { metres_bits: metres.to_bits(), score_bits: score.to_bits(), member });
                match wanted {
                    Wanted::Any(count) if found.len() as u64 == count => return Ok(found.into_vec()),
                    Wanted::Nearest(count) if found.len() as u64 >= count => {
                        if found.len() as u64 > count {
                            found.pop();
                        }
                        reach = found.peek().map_or(reach, Found::metres);
                    }
                    _ => {}
                }
            }
        }
        Ok(found.into_vec())
    }
}
