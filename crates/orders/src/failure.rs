//! Why a channel ended.

use std::io;

use crate::wire::Malformed;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Broken(#[from] io::Error),
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("it does not answer")]
    Silent,
    #[error("this node was replaced while it was paused")]
    Replaced,
    #[error("it said: {0}")]
    Refused(String),
    #[error("it is not a Tenure compute node")]
    Foreign,
    #[error("it has a different cluster secret")]
    WrongSecret,
    #[error("another node has its address")]
    WrongNode,
    #[error("it speaks another version of the peer protocol")]
    WrongVersion,
    #[error("it is not reading its answers")]
    NotReading,
    #[error("it is too slow to send an order that others wait behind")]
    NotSending,
}
