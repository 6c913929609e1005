//! `tenure backup`.
//!
//! The walk is by partition and hash, not by node. Neither changes when a partition moves, so a key that
//! exists throughout is saved whatever the fleet does meanwhile.

use std::fs::File;
use std::path::{self, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tempfile::NamedTempFile;
use tenure_resp::{SLOT_COUNT, Value, key_slot};

use crate::archive::Writer;
use crate::cluster::Cluster;
use crate::connection::printable;
use crate::options::Options;
use crate::pace::{Batcher, Pace};
use crate::record::Record;
use crate::workers::run_jobs;

const PAGE_KEYS: usize = 128;

#[derive(clap::Args)]
pub struct Args {
    /// The file to create; it appears only once it is whole
    file: PathBuf,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<()> {
    let path = path::absolute(&args.file)?;
    let unwritable = || format!("cannot write {}", path.display());
    ensure!(!path.exists(), "{} already exists", path.display());
    let directory = path.parent().with_context(unwritable)?;

    let mut cluster = Cluster::open(args.options.endpoint()?)?;
    let pace = Pace::new(args.options.rate, cluster.key_count()?);
    let partial = NamedTempFile::with_prefix_in(".tenure-backup-", directory).with_context(unwritable)?;
    let writer = Mutex::new(Writer::new(partial).with_context(unwritable)?);

    // Partitions are equal runs of slots. Bit-reversed order spreads the jobs in flight over the nodes.
    let width = scan(&mut cluster, 0, 0, 1)?.last_slot + 1;
    let first_slots = (0..SLOT_COUNT).map(|slot| slot.reverse_bits() >> 2).filter(|slot| slot % width == 0);
    let state = (cluster, Batcher::default());
    run_jobs(args.options.jobs, &state, first_slots.map(Ok), |(cluster, batcher), slot| {
        let mut cursor = Some(0);
        while let Some(from_hash) = cursor {
            let page = scan(cluster, slot, from_hash, PAGE_KEYS)?;
            ensure!(page.last_slot == slot + width - 1, "the cluster's partitions are not of one size");
            let mut keys = &page.keys[..];
            while let Some(batch) = batcher.take(&mut keys) {
                let records = dump(cluster, batch)?;
                writer.lock().expect("no worker panics").write(&records).with_context(unwritable)?;
                batcher.observe(&records);
                pace.record(&records);
            }
            cursor = page.next_hash;
        }
        Ok(())
    })?;

    let whole = writer.into_inner().expect("no worker panics").finish().with_context(unwritable)?;
    whole.as_file().sync_all().with_context(unwritable)?;
    whole.persist_noclobber(&path).with_context(unwritable)?;
    File::open(directory).and_then(|directory| directory.sync_all()).with_context(unwritable)?;
    pace.finish("Saved");
    Ok(())
}

struct Page {
    last_slot: u16,
    next_hash: Option<u32>,
    keys: Vec<Bytes>,
}

fn scan(cluster: &mut Cluster, slot: u16, from_hash: u32, count: usize) -> Result<Page> {
    let command = ["TENURE.SCAN".to_owned(), slot.to_string(), from_hash.to_string(), count.to_string()];
    let reply = cluster.pipeline(&[slot], |_, connection| connection.queue(&command))?.remove(0);
    if let Value::Error(text) = &reply {
        bail!("cannot list the keys of slot {slot}: {}", printable(text));
    }
    let Some([Value::Integer(last_slot @ 0..16_384), Value::Integer(next_hash), Value::Array(keys)]) =
        reply.as_array()
    else {
        bail!("the reply to TENURE.SCAN is malformed");
    };
    let keys = keys
        .iter()
        .map(|key| key.as_bytes().cloned())
        .collect::<Option<_>>()
        .context("a key is not a string")?;
    Ok(Page { last_slot: *last_slot as u16, next_hash: u32::try_from(*next_hash).ok(), keys })
}

/// Leaves out keys that have gone since they were listed.
fn dump(cluster: &mut Cluster, keys: &[Bytes]) -> Result<Vec<Record>> {
    let slots: Vec<_> = keys.iter().map(|key| key_slot(key)).collect();
    let replies = cluster
        .pipeline(&slots, |index, connection| connection.queue(&[b"TENURE.DUMP", &keys[index][..]]))?;
    let mut records = Vec::with_capacity(keys.len());
    for (key, reply) in keys.iter().cloned().zip(replies) {
        match reply {
            Value::Null => {}
            Value::Array(ref items)
                if let [Value::Integer(kind), Value::Integer(deadline), Value::Bulk(value)] = &items[..] =>
            {
                records.push(Record {
                    key,
                    kind: *kind as u8,
                    deadline_ms: *deadline as u64,
                    value: value.clone(),
                });
            }
            Value::Error(text) => bail!("cannot read \"{}\": {}", key.escape_ascii(), printable(&text)),
            _ => bail!("the reply to TENURE.DUMP is malformed"),
        }
    }
    Ok(records)
}
