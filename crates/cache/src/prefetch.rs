//! Hints to the processor's own cache.
//!
//! A lookup is a chain of misses, each waiting for the one before. The chains of several keys overlap if all take one
//! step before any takes the next. Whatever is named `foresee` is such a step: it changes nothing, and may be left out.

const LINE_BYTES: usize = 64;

/// Starts to bring `value` in.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let (mut line, end) =
        (start.map_addr(|at| at & !(LINE_BYTES - 1)), start.wrapping_add(size_of_val(value)));
    while line < end {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can see.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(line);
        }
        line = line.wrapping_add(LINE_BYTES);
    }
}
