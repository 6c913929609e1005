//! A table for entries that come and go in about the same order.
//!
//! A slab finds each vacant place by reading the one before, anywhere in its memory, which a busy turn has pushed out of the
//! processor's cache. This goes round its places in order, so they can be fetched ahead.

use std::ops::{Index, IndexMut};

use crate::{prefetch, prefetch_beyond};

const FEWEST_PLACES: usize = 8;

pub struct Carousel<T> {
    /// A power of two of them or none, and at least half are vacant.
    places: Vec<Option<T>>,
    next: usize,
    len: usize,
}

impl<T> Default for Carousel<T> {
    fn default() -> Self {
        Carousel { places: Vec::new(), next: 0, len: 0 }
    }
}

impl<T> Carousel<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns its number, which it keeps until it is removed.
    #[inline(always)]
    pub fn insert(&mut self, entry: T) -> usize {
        if self.len * 2 >= self.places.len() {
            self.grow();
        }
        loop {
            let number = self.next & (self.places.len() - 1);
            self.next = number + 1;
            if let place @ None = &mut self.places[number] {
                prefetch_beyond(place.insert(entry));
                self.len += 1;
                return number;
            }
        }
    }

    #[cold]
    fn grow(&mut self) {
        self.next = self.places.len();
        self.places.resize_with(FEWEST_PLACES.max(2 * self.next), || None);
    }

    #[inline(always)]
    pub fn remove(&mut self, number: usize) -> T {
        self.len -= 1;
        prefetch_beyond(&self.places[number]);
        self.places[number].take().expect("an entry is removed once")
    }

    #[inline(always)]
    pub fn prefetch(&self, number: usize) {
        self.places.get(number).inspect(|&place| prefetch(place));
    }

    #[inline(always)]
    pub fn get(&self, number: usize) -> Option<&T> {
        self.places.get(number)?.as_ref()
    }

    #[inline(always)]
    pub fn get_mut(&mut self, number: usize) -> Option<&mut T> {
        self.places.get_mut(number)?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.places
            .iter()
            .enumerate()
            .filter_map(|(number, place)| Some((number, place.as_ref()?)))
            .take(self.len)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut T)> {
        self.places.iter_mut().enumerate().filter_map(|(number, place)| Some((number, place.as_mut()?)))
    }

    /// Gives back most of the memory of a burst, if not at this call then at a later one.
    pub fn trim(&mut self) {
        if self.places.len() > FEWEST_PLACES * (self.len + 1) {
            let end = self.iter().last().map_or(0, |(number, _)| number + 1);
            self.places.truncate(end.max(2 * self.len).max(FEWEST_PLACES).next_power_of_two());
            self.places.shrink_to_fit();
            self.next = 0;
        }
    }
}

impl<T> Index<usize> for Carousel<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, number: usize) -> &T {
        self.get(number).expect("the entry is there")
    }
}

impl<T> IndexMut<usize> for Carousel<T> {
    #[inline(always)]
    fn index_mut(&mut self, number: usize) -> &mut T {
        self.get_mut(number).expect("the entry is there")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_that_stays_keeps_its_number_and_costs_no_more_room() {
        let mut carousel = Carousel::default();
        let stayer = carousel.insert(-1);
        for burst in [1000, 1, 1, 1000] {
            let numbers = Vec::from_iter((0..burst).map(|entry| carousel.insert(entry)));
            carousel.trim();
            assert!(numbers.into_iter().map(|number| carousel.remove(number)).eq(0..burst));
        }
        carousel.trim();
        for entry in 0..1000 {
            let number = carousel.insert(entry);
            carousel.remove(number);
        }
        assert_eq!(
            (Vec::from_iter(carousel.iter()), carousel.places.len()),
            (vec![(stayer, &-1)], FEWEST_PLACES)
        );
    }
}
