//! Page-aligned memory, as direct I/O needs, and the operations on zero-extended bytes.

use std::ops::{Deref, DerefMut};

use memmap2::{Advice, MmapMut};

use crate::Error;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Starts as zeros, and takes up memory only where it has been written.
pub struct Pages(MmapMut);

impl Pages {
    pub fn zeroed(length: usize) -> Result<Pages, Error> {
        let map = MmapMut::map_anon(length).map_err(|cause| Error::Memory(length, cause))?;
        if length >= HUGE_PAGE_BYTES {
            // Only advice: a kernel without huge pages refuses it, and is merely slower.
            let _ = map.advise(Advice::HugePage);
        }
        Ok(Pages(map))
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

/// Large enough to vectorise, small enough to stop soon.
const STRIDE: usize = 256;

pub fn is_zero(bytes: &[u8]) -> bool {
    bytes.chunks(STRIDE).all(|stride| stride.iter().fold(0, |any, byte| any | byte) == 0)
}

/// Drops most trailing zeros, a stride at a time.
pub fn without_trailing_zeros(bytes: &[u8]) -> &[u8] {
    let zeros: usize = bytes.rchunks(STRIDE).take_while(|stride| is_zero(stride)).map(<[u8]>::len).sum();
    &bytes[..bytes.len() - zeros]
}
