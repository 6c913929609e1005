//! One primary or replica of an import's source or an export's destination, through lost connections.

use std::thread::sleep;
use std::time::Instant;

use anyhow::{Context, Result};

use crate::cluster::{PATIENCE, RETRY_PAUSE};
use crate::connection::{Connection, Disconnected, Endpoint};
use crate::slot_map::SlotMap;
use crate::source::Source;
use crate::wholeness::{DataSet, await_catch_up, confirm_room, confirm_slots};

pub(crate) struct Node {
    pub endpoint: Endpoint,
    /// Every connection must find it, or neither a cursor nor what was copied before is any good.
    data_set: DataSet,
    /// `None` if the source is not a cluster.
    pub slots: Option<SlotMap>,
    source: Option<Source>,
}

/// The same node, with a connection of its own.
impl Clone for Node {
    fn clone(&self) -> Node {
        let (endpoint, data_set, slots) = (self.endpoint.clone(), self.data_set.clone(), self.slots.clone());
        Node { endpoint, data_set, slots, source: None }
    }
}

impl Node {
    /// The server at `seed`, or every primary of its cluster. A wrong address or password is not retried.
    pub fn discover(seed: &Endpoint) -> Result<Vec<Node>> {
        let mut connection = Connection::open(seed)?;
        let clustered = connection.report(&["INFO", "cluster"])?.field("cluster_enabled") == Some("1");
        let slots = clustered.then(|| SlotMap::fetch(&mut connection, &seed.address)).transpose()?;
        let addresses = slots.as_ref().map_or_else(|| [seed.address.as_str()].into(), SlotMap::nodes);
        let open = |address| {
            let endpoint = seed.at(address);
            let mut source = Source::open(&endpoint)?;
            confirm_room(&mut source.connection)?;
            await_catch_up(&mut source.connection, &endpoint)?;
            let data_set = source.data_set.clone();
            let mut node = Node { endpoint, data_set, slots: slots.clone(), source: Some(source) };
            node.confirm().map(|()| node)
        };
        addresses.into_iter().map(open).collect()
    }

    /// For a destination.
    pub fn forbid_flushes(&mut self) {
        self.data_set.forbids_flushes = true;
    }

    /// An error unless the node is whole, and still has the data set and the slots that it was found with.
    pub fn confirm(&mut self) -> Result<()> {
        let slots = self.slots.clone();
        self.using(|source| {
            source.data_set.confirm(&mut source.connection)?;
            slots.as_ref().map_or(Ok(()), |slots| confirm_slots(&mut source.connection, slots))
        })
    }

    /// Runs `read`, again on a new connection if the last one is lost.
    pub fn using<T>(&mut self, mut read: impl FnMut(&mut Source) -> Result<T>) -> Result<T> {
        let mut first_failure = None;
        loop {
            let error = match self.connected().and_then(&mut read) {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            self.source = None;
            if !error.is::<Disconnected>() {
                return Err(error);
            }
            if first_failure.get_or_insert_with(Instant::now).elapsed() >= PATIENCE {
                return Err(error).with_context(|| format!("gave up after {PATIENCE:?}"));
            }
            sleep(RETRY_PAUSE);
        }
    }

    fn connected(&mut self) -> Result<&mut Source> {
        let mut source = self.source.take().map_or_else(|| Source::open(&self.endpoint), Ok)?;
        self.data_set.confirm_same(&source.data_set, &self.endpoint.address)?;
        source.data_set.forbids_flushes = self.data_set.forbids_flushes;
        Ok(self.source.insert(source))
    }
}
