use std::fmt;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;

use crate::{Protocol, Reply};

/// Where an argument lies in its frame.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub start: u32,
    pub end: u32,
}

impl Span {
    #[inline]
    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

/// Six fit without allocating: enough for `SET key value EX 60 NX`.
pub(crate) type Spans = SmallVec<[Span; 6]>;

/// One command as it arrived. Argument 0, the command's name, is always there.
///
/// A request shares the buffer it was parsed from and keeps all of it alive, as does anything taken from
/// [`Request::argument_bytes`]: copy what is to be kept for long.
#[derive(Clone)]
pub struct Request {
    pub(crate) frame: Bytes,
    pub(crate) spans: Spans,
}

impl Request {
    /// Builds a request by copying its arguments, of which there must be at least one.
    pub fn from_arguments(arguments: &[impl AsRef<[u8]>]) -> Request {
        assert!(!arguments.is_empty(), "a request starts with the command's name");
        let (mut frame, mut spans) = (BytesMut::new(), Spans::new());
        let mut writer = Reply::new(&mut frame, Protocol::Resp2);
        writer.array(arguments.len());
        for argument in arguments {
            writer.bulk(argument);
            let end = u32::try_from(writer.position() - 2).expect("a request is under 4 GiB");
            spans.push(Span { start: end - argument.as_ref().len() as u32, end });
        }
        Request { frame: frame.freeze(), spans }
    }

    /// The request as an array of bulk strings, even if it arrived inline: ready to be forwarded.
    #[inline]
    pub fn frame(&self) -> &Bytes {
        &self.frame
    }

    /// Counts the command's name too.
    #[inline]
    pub fn argument_count(&self) -> usize {
        self.spans.len()
    }

    #[inline]
    pub fn argument(&self, index: usize) -> &[u8] {
        &self.frame[self.spans[index].range()]
    }

    /// The argument as an owned slice of the frame; nothing is copied.
    #[inline]
    pub fn argument_bytes(&self, index: usize) -> Bytes {
        self.frame.slice(self.spans[index].range())
    }

    /// The arguments from `first` on; none if there are not that many.
    #[inline]
    pub fn arguments_from(&self, first: usize) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        self.spans.get(first..).unwrap_or_default().iter().map(|span| &self.frame[span.range()])
    }
}

/// Shows only the name: the other arguments may be passwords or users' data.
impl fmt::Debug for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Request({} +{})", self.argument(0).escape_ascii(), self.argument_count() - 1)
    }
}

/// Appends a request, as a client sends it.
pub fn write_request(output: &mut BytesMut, arguments: &[impl AsRef<[u8]>]) {
    let mut writer = Reply::new(output, Protocol::Resp2);
    writer.array(arguments.len());
    for argument in arguments {
        writer.bulk(argument);
    }
}
