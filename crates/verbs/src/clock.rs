//! A memory node's clock. It is read like a device's register: at an address that no array reaches.

use zerocopy::little_endian::{U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::wire::Request;
use crate::{Link, LinkLost};

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct ClockRegister {
    /// Nodes that report the same machine have, as a rule, the same clock.
    pub machine: U128,
    pub unix_ms: U64,
}

impl ClockRegister {
    pub const ADDRESS: u64 = 1 << 63;
    pub const BYTES: u32 = size_of::<ClockRegister>() as u32;

    pub fn is_asked_by(read: &Request) -> bool {
        read.address == ClockRegister::ADDRESS && read.length == ClockRegister::BYTES
    }

    pub fn of_this_machine() -> ClockRegister {
        ClockRegister { machine: tenure_host::machine().into(), unix_ms: tenure_host::wall_ms().into() }
    }
}

impl Link {
    /// The node's clock, at some instant between this call and its end.
    pub async fn read_clock(&self) -> Result<ClockRegister, LinkLost> {
        let bytes = self.read(ClockRegister::ADDRESS, ClockRegister::BYTES).await?;
        Ok(ClockRegister::read_from_bytes(&bytes).expect("a read returns the length that it asked for"))
    }
}
