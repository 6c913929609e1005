//! A box for what every request has one of. Its memory is two whole cache lines, from a list of the thread's own.

use std::cell::RefCell;
use std::marker::PhantomData;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use crate::prefetch;

/// More than a few turns' requests.
const MOST_SPARE: usize = 8192;
/// A block is fetched this many takings ahead.
const LOOKAHEAD: usize = 6;

#[repr(C, align(64))]
struct Block(MaybeUninit<[u8; 128]>);

thread_local! {
    /// Not linked through the blocks, which have left the processor's cache. A thread that ends leaves its own behind.
    static SPARE: RefCell<ManuallyDrop<Vec<NonNull<Block>>>> = const { RefCell::new(ManuallyDrop::new(Vec::new())) };
}

/// Owns a block that holds a `T`. One that would not fit has a box's memory instead.
pub struct Recycled<T>(NonNull<T>, PhantomData<T>);

impl<T> Recycled<T> {
    /// The block is taken first, so that the value is built in place.
    #[inline(always)]
    pub fn with(make: impl FnOnce() -> T) -> Recycled<T> {
        let block = take_room::<T>();
        // SAFETY: nothing else refers to the block, and a `T` fits it.
        unsafe { block.write(make()) };
        Recycled(block, PhantomData)
    }

    #[inline(always)]
    pub fn into_inner(self) -> T {
        let block = ManuallyDrop::new(self).0;
        // SAFETY: the block holds a `T`, and its owner has just been forgotten.
        unsafe {
            let value = block.read();
            give_back(block);
            value
        }
    }
}

const fn fits<T>() -> bool {
    size_of::<T>() <= size_of::<Block>() && align_of::<T>() <= align_of::<Block>()
}

#[inline(always)]
fn take_room<T>() -> NonNull<T> {
    if fits::<T>() { take_block().cast() } else { NonNull::from(Box::leak(Box::<T>::new_uninit())).cast() }
}

#[inline(always)]
fn take_block() -> NonNull<Block> {
    SPARE.with_borrow_mut(|spare| {
        // SAFETY: the list owns its blocks.
        spare.get(spare.len().wrapping_sub(LOOKAHEAD)).inspect(|later| prefetch(unsafe { later.as_ref() }));
        spare.pop().unwrap_or_else(new_block)
    })
}

#[cold]
fn new_block() -> NonNull<Block> {
    Box::leak(Box::new(Block(MaybeUninit::uninit()))).into()
}

/// # Safety
///
/// The room came from [`take_room`], and is not used again.
#[inline(always)]
unsafe fn give_back<T>(room: NonNull<T>) {
    if !fits::<T>() {
        // SAFETY: it came from such a box.
        return drop(unsafe { Box::from_raw(room.cast::<MaybeUninit<T>>().as_ptr()) });
    }
    SPARE.with_borrow_mut(|spare| {
        if spare.len() < MOST_SPARE {
            spare.push(room.cast());
        } else {
            // SAFETY: it came from a box.
            drop(unsafe { Box::from_raw(room.cast::<Block>().as_ptr()) });
        }
    });
}

impl<T> Drop for Recycled<T> {
    #[inline(always)]
    fn drop(&mut self) {
        // SAFETY: the block holds a `T`, and this is its owner.
        unsafe {
            self.0.drop_in_place();
            give_back(self.0);
        }
    }
}

impl<T> Deref for Recycled<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        // SAFETY: the block holds a `T`, and this is its owner.
        unsafe { self.0.as_ref() }
    }
}

impl<T> DerefMut for Recycled<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: as above.
        unsafe { self.0.as_mut() }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    #[test]
    fn each_value_is_dropped_once_and_only_so_many_blocks_are_kept() {
        let count = Rc::new(());
        for _ in 0..2 {
            let mut all =
                Vec::from_iter((0..2 * MOST_SPARE).map(|at| Recycled::with(|| (at, count.clone()))));
            assert!(all.drain(..100).map(|it| it.into_inner().0).eq(0..100));
            assert!(all.into_iter().map(|it| (*it).0).eq(100..2 * MOST_SPARE));
            assert_eq!((Rc::strong_count(&count), SPARE.with_borrow(|spare| spare.len())), (1, MOST_SPARE));
        }
    }
}
