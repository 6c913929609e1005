//! Hints to the processor's own cache.
//!
//! A lookup is a chain of misses, each waiting for the one before. The chains of several keys overlap if all take one
//! step before any takes the next. Whatever is named `prefetch` is such a step: it changes nothing, and may be left out.

const LINE_BYTES: usize = 64;

/// Starts to bring `value` in.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, length) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    // For a sized value this is one instruction a line.
    (0..length.div_ceil(LINE_BYTES)).for_each(|line| prefetch_line(start.wrapping_add(line * LINE_BYTES)));
    if length > align_of_val(value) {
        prefetch_line(start.wrapping_add(length - 1));
    }
}

/// For an element of a queue that is being filled or emptied in order: brings in one that is some way on.
#[inline(always)]
pub fn prefetch_beyond<T>(element: &T) {
    let start = std::ptr::from_ref(element).cast::<i8>().wrapping_add(4 * LINE_BYTES);
    (0..size_of::<T>().div_ceil(LINE_BYTES))
        .for_each(|line| prefetch_line(start.wrapping_add(line * LINE_BYTES)));
}

#[inline(always)]
fn prefetch_line(_byte: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can see.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_byte);
    }
}
