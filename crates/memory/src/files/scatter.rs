//! Many reads or writes of a file in one submission, by Linux's native asynchronous I/O.
//!
//! Write-back's and loading's extents are short. Taken one at a time, each would notify the device, sleep and be woken, which in
//! a virtual machine costs several times what the write itself does. Unlike io_uring, containers allow these calls.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::ptr;

use libc::{c_long, c_ulong, syscall};

use super::bursts;

/// Each counts against `fs.aio-max-nr`, which is 65,536 for the whole machine unless it has been raised.
const PIECES_AT_ONCE: usize = 64;
const COMMAND_READ: u16 = 0;
const COMMAND_WRITE_VECTORED: u16 = 8;

/// The kernel's `struct iocb`.
#[derive(Default)]
#[repr(C)]
struct Submission {
    index: u64,
    key_and_flags: u64,
    command: u16,
    priority: i16,
    descriptor: u32,
    buffer: u64,
    length: u64,
    offset: u64,
    unused: [u64; 2],
}

/// The kernel's `struct io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Completion {
    index: u64,
    submission: u64,
    /// Bytes moved, or a negated error number.
    result: i64,
    unused: i64,
}

const _: () = assert!(size_of::<Submission>() == 64 && size_of::<Completion>() == 32);

/// An offset in a file, and a place in a buffer.
type Piece = (u64, Range<usize>);
/// An offset in a file, an address in memory, and a length: of bytes, or of an array of parts.
type Span = (u64, usize, usize);

/// One thread's means of reading and writing. If the kernel grants it no context, it moves one piece at a time.
#[derive(Default)]
pub struct Scatterer {
    context: Option<Context>,
}

impl Scatterer {
    pub fn read(&mut self, file: &File, pieces: &[Piece], buffer: &mut [u8]) -> io::Result<()> {
        assert!(pieces.iter().all(|(_, place)| place.start <= place.end && place.end <= buffer.len()));
        for pieces in pieces.chunks(PIECES_AT_ONCE) {
            let address = buffer.as_mut_ptr().expose_provenance();
            let spans = pieces.iter().map(|(offset, place)| (*offset, address + place.start, place.len()));
            let moved = match pieces {
                [_] => [0; _],
                // SAFETY: they lie within `buffer`, which is borrowed exclusively.
                _ => unsafe { self.transfer(file, COMMAND_READ, spans) }?,
            };
            for ((offset, place), moved) in pieces.iter().zip(moved) {
                file.read_exact_at(&mut buffer[place.start + moved..place.end], offset + moved as u64)?;
            }
        }
        Ok(())
    }

    /// Writes each piece at its offset. Does not sync.
    pub fn write(&mut self, file: &File, pieces: &[bursts::Piece<'_>]) -> io::Result<()> {
        match pieces {
            [only] if only.parts.len() == 1 => write_rest(file, only, 0),
            _ => self.submit(file, pieces),
        }
    }

    /// The same, but asynchronously even for one piece. S241: if the file's writes are synchronous, the kernel then goes from
    /// the write to its sync by itself, and this thread needs a core only at the end.
    pub fn submit(&mut self, file: &File, pieces: &[bursts::Piece<'_>]) -> io::Result<()> {
        for pieces in pieces.chunks(PIECES_AT_ONCE) {
            let spans = (pieces.iter())
                .map(|piece| (piece.offset, piece.parts.as_ptr().expose_provenance(), piece.parts.len()));
            // SAFETY: an `IoSlice` is the kernel's `struct iovec`. They and their bytes are borrowed, and are only read.
            let moved = unsafe { self.transfer(file, COMMAND_WRITE_VECTORED, spans) }?;
            pieces.iter().zip(moved).try_for_each(|(piece, moved)| write_rest(file, piece, moved))?;
        }
        Ok(())
    }

    /// # Safety
    ///
    /// As for [`Context::transfer`].
    unsafe fn transfer(
        &mut self,
        file: &File,
        command: u16,
        spans: impl Iterator<Item = Span>,
    ) -> io::Result<[usize; PIECES_AT_ONCE]> {
        if self.context.is_none() {
            self.context = Context::new();
        }
        match &self.context {
            // SAFETY: the caller's promise is the same.
            Some(context) => unsafe { context.transfer(file, command, spans) },
            None => Ok([0; PIECES_AT_ONCE]),
        }
    }
}

fn write_rest(file: &File, piece: &bursts::Piece<'_>, moved: usize) -> io::Result<()> {
    let (mut parts, mut offset) = (piece.parts.clone(), piece.offset + moved as u64);
    let mut rest = &mut parts[..];
    IoSlice::advance_slices(&mut rest, moved);
    rest.iter().try_for_each(|part| file.write_all_at(part, offset).map(|()| offset += part.len() as u64))
}

struct Context(c_ulong);

impl Context {
    fn new() -> Option<Context> {
        let mut id: c_ulong = 0;
        // SAFETY: the call writes only to `id`.
        let outcome = unsafe { syscall(libc::SYS_io_setup, PIECES_AT_ONCE as c_long, &raw mut id) };
        (outcome == 0).then(|| Context(id))
    }

    /// Returns how much of each piece was moved. The kernel may take only some of them.
    ///
    /// # Safety
    ///
    /// The spans' memory must be valid for the command until this returns.
    unsafe fn transfer(
        &self,
        file: &File,
        command: u16,
        spans: impl Iterator<Item = Span>,
    ) -> io::Result<[usize; PIECES_AT_ONCE]> {
        let describe = |(index, (offset, address, length)): (usize, Span)| Submission {
            index: index as u64,
            command,
            descriptor: file.as_raw_fd() as u32,
            buffer: address as u64,
            length: length as u64,
            offset,
            ..Submission::default()
        };
        let mut submissions: Vec<_> = spans.enumerate().map(describe).collect();
        let list: Vec<_> = submissions.iter_mut().map(ptr::from_mut).collect();
        // SAFETY: `list` points to as many valid submissions as it says, and this function does not return while one is
        // in use.
        let taken = unsafe { syscall(libc::SYS_io_submit, self.0, list.len() as c_long, list.as_ptr()) };

        let mut completions = [Completion::default(); PIECES_AT_ONCE];
        let completions = &mut completions[..taken.max(0) as usize];
        self.wait_for(completions);
        let mut moved = [0; PIECES_AT_ONCE];
        for &mut Completion { index, result, .. } in completions {
            moved[index as usize] =
                usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32))?;
        }
        Ok(moved)
    }

    fn wait_for(&self, mut vacant: &mut [Completion]) {
        while !vacant.is_empty() {
            let (count, for_ever) = (vacant.len() as c_long, ptr::null::<libc::timespec>());
            // SAFETY: the call writes at most `count` completions, and `vacant` has room for them.
            let ended = unsafe {
                syscall(libc::SYS_io_getevents, self.0, count, count, vacant.as_mut_ptr(), for_ever)
            };
            match usize::try_from(ended) {
                Ok(ended) => vacant = &mut vacant[ended..],
                Err(_) => assert_eq!(io::Error::last_os_error().kind(), ErrorKind::Interrupted),
            }
        }
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: the context is this value's own, and has nothing in flight.
        unsafe { syscall(libc::SYS_io_destroy, self.0) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::{open_direct, slices, write_in_bursts};
    use crate::{BLOCK_BYTES, Pages};

    #[test]
    fn every_piece_lands_at_its_offset_however_many_there_are() {
        let directory = tempfile::tempdir().unwrap();
        for count in [0, 1, 2, 3, PIECES_AT_ONCE, PIECES_AT_ONCE + 1, 200] {
            let write = if count < 200 { Scatterer::write } else { write_in_bursts };
            let path = directory.path().join(count.to_string());
            let mut buffer = Pages::zeroed(200 * BLOCK_BYTES).unwrap();
            buffer.chunks_mut(BLOCK_BYTES).zip(1..=200).for_each(|(block, fill)| block.fill(fill));
            let offsets = (0..count).rev().map(|index| (2 * index * BLOCK_BYTES) as u64);
            let places = (0..count).map(|index| index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES);
            let (pieces, file) =
                (offsets.zip(places).collect::<Vec<_>>(), open_direct(&path, libc::O_CREAT).unwrap());
            write(&mut Scatterer::default(), &file, &slices(pieces.clone(), &buffer)).unwrap();
            let mut read = Pages::zeroed(buffer.len()).unwrap();
            Scatterer::default().read(&file, &pieces, &mut read).unwrap();
            assert!(read[..count * BLOCK_BYTES] == buffer[..count * BLOCK_BYTES], "{count} pieces");

            let mut expected = vec![0; (2 * count).saturating_sub(1) * BLOCK_BYTES];
            for (offset, place) in pieces {
                expected[offset as usize..][..BLOCK_BYTES].copy_from_slice(&buffer[place]);
            }
            assert!(std::fs::read(path).unwrap() == expected, "{count} pieces");
        }
    }

    #[test]
    fn a_pieces_parts_land_in_order_however_much_the_kernel_took_at_first() {
        let (file, pieces) = (tempfile::tempfile().unwrap(), bursts::joined([(1, &b"ab"[..]), (3, b"cde")]));
        let contents = || {
            let mut found = [0; 6];
            file.read_exact_at(&mut found, 0).map(|()| found).unwrap()
        };
        Scatterer::default().write(&file, &pieces).unwrap();
        assert_eq!((pieces.len(), &contents()), (1, b"\0abcde"));
        for moved in 0..=5 {
            file.write_all_at(b"......", 0).unwrap();
            write_rest(&file, &pieces[0], moved).unwrap();
            assert_eq!(contents()[..], [&b"......"[..=moved], &b"abcde"[moved..]].concat());
        }
    }

    #[test]
    fn a_piece_that_cannot_be_moved_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let pieces = [(0, 0..1), (1, 1..2), (2, 2..3)];
        assert!(
            Scatterer::default()
                .write(&File::open(file.path()).unwrap(), &slices(pieces.into(), b"abc"))
                .is_err()
        );
        let beyond_any_file = [(0, 0..1), (1, 1..2), (u64::MAX - 1, 2..3)];
        assert!(Scatterer::default().write(file.as_file(), &slices(beyond_any_file.into(), b"abc")).is_err());
        assert!(
            Scatterer::default()
                .read(file.as_file(), &[(0, 0..1), (1, 1..2), (9, 2..3)], &mut [0; 3])
                .is_err()
        );
    }
}
