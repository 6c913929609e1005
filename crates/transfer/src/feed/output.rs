//! Standard output, and knowing when its reader has taken the lines.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileTypeExt;

use anyhow::{Context, Result, bail, ensure};
use memmap2::Mmap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::net::AddressFamily;
use rustix::net::sockopt::{socket_domain, socket_error};
use serde::Serialize;

const BUFFER_BYTES: usize = 256 << 10;
const LOOK_PERIOD: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
const LINE_START: &[u8] = br#"{"op":""#;
const CLOSED: &str = "standard output was closed";

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Pipe,
    /// What Node.js and ksh93 make for a pipe.
    LocalSocket,
    NetworkSocket,
    File,
    /// Such as a terminal.
    Device,
}

pub(super) struct Output {
    writer: BufWriter<File>,
    kind: Kind,
}

/// The error is not kept, since the binary takes a broken pipe for a reader that has seen enough.
fn explain(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => anyhow::anyhow!(CLOSED),
        _ => anyhow::anyhow!("cannot write to standard output: {error}"),
    }
}

impl Output {
    pub fn open() -> Result<Output> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned().context(CLOSED)?);
        let kind = match file.metadata()?.file_type() {
            kind if kind.is_fifo() => Kind::Pipe,
            kind if kind.is_file() => Kind::File,
            kind if !kind.is_socket() => Kind::Device,
            _ if socket_domain(&file)? == AddressFamily::UNIX => Kind::LocalSocket,
            _ => Kind::NetworkSocket,
        };
        Ok(Output { writer: BufWriter::with_capacity(BUFFER_BYTES, file), kind })
    }

    pub fn can_confirm(&self) -> bool {
        self.kind != Kind::NetworkSocket
    }

    /// A run that was killed may have left the start of a line, which would spoil the first of this one.
    pub fn drop_torn_line(&self) -> Result<()> {
        let file = self.writer.get_ref();
        if self.kind != Kind::File || !fcntl_getfl(file)?.contains(OFlags::APPEND) {
            return Ok(());
        }
        // Standard output itself cannot be read.
        let readable = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        // SAFETY: only this run writes it, and the map is not read once the file is cut.
        let bytes = unsafe { Mmap::map(&readable) }?;
        let (whole, torn) =
            bytes.split_at(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1));
        ensure!(
            torn.iter().zip(LINE_START).all(|(one, other)| one == other),
            "it ends with half a line of other text"
        );
        Ok(file.set_len(whole.len() as u64)?)
    }

    pub fn line(&mut self, line: &impl Serialize) -> Result<()> {
        serde_json::to_writer(&mut self.writer, line).map_err(io::Error::from).map_err(explain)?;
        self.writer.write_all(b"\n").map_err(explain)
    }

    pub fn flush(&mut self) -> Result<()> {
        self.writer.flush().map_err(explain)
    }

    /// H17: prints a last line, and returns once all before it are safe. In a pipe that line goes alone, so a reader that
    /// takes it has come back for more, after all the others.
    pub fn confirm(&mut self, last: &impl Serialize) -> Result<()> {
        self.await_reader()?;
        self.line(last)?;
        self.await_reader()?;
        if self.kind == Kind::File { self.writer.get_ref().sync_data().map_err(explain) } else { Ok(()) }
    }

    fn await_reader(&mut self) -> Result<()> {
        self.flush()?;
        while self.has_unread()? {
            // It may have read the rest, and only then have gone.
            if self.is_closed(&LOOK_PERIOD) && self.has_unread()? {
                bail!(CLOSED);
            }
        }
        Ok(())
    }

    fn has_unread(&self) -> Result<bool> {
        let file = self.writer.get_ref();
        match self.kind {
            Kind::Pipe => Ok(rustix::io::ioctl_fionread(file)? > 0),
            Kind::LocalSocket => {
                let has_unread = tenure_host::os::has_unread(file)?;
                // A reader that goes empties the socket. If that drops anything, it has left an error first.
                ensure!(socket_error(file)?.is_ok(), CLOSED);
                Ok(has_unread)
            }
            _ => Ok(false),
        }
    }

    /// Waits so long, unless the reader goes.
    pub fn idle(&self, time: std::time::Duration) -> Result<()> {
        if self.is_closed(&time.try_into()?) { bail!(CLOSED) } else { Ok(()) }
    }

    fn is_closed(&self, patience: &Timespec) -> bool {
        poll(&mut [PollFd::new(self.writer.get_ref(), PollFlags::empty())], Some(patience))
            .is_ok_and(|it| it > 0)
    }
}
