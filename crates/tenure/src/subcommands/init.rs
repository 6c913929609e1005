//! `tenure init`.

use std::io::{self, Write};

use anyhow::{Context, Result};
use tenure_pool::Options;

use super::patience::Patience;
use crate::flags::{self, PoolArgs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// A power of two, at most 16384 [default: about one for each 20 MB of pool, or more in a small one]
    #[arg(long, value_name = "N")]
    partitions: Option<u32>,
    /// The unit of allocation and cleaning: a power of two from 4KiB to 1MiB [default: 32KiB to 128KiB, by partition size]
    #[arg(long, value_name = "SIZE", value_parser = flags::size)]
    segment_size: Option<u64>,
    /// The most compute threads that the cluster can have at once [default: 256 to 4096, by pool size]
    #[arg(long, value_name = "N")]
    cells: Option<u32>,
    /// Of all data. Two need three memory nodes or more; with one, a lost disk loses keys
    #[arg(long, value_name = "1|2", default_value_t = 2)]
    copies: u32,
    /// The zone of each memory node or range of ports, in the order of --pool. Copies share one only if no other is up with room [default: each host is a zone]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    zones: Vec<String>,
    /// The bits of each key's hash that the index keeps [default: 20 to 32, by partition size]
    #[arg(long, value_name = "N")]
    hash_bits: Option<u32>,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(args: Args) -> Result<()> {
    let mut zones = args.zones;
    if zones.len() == args.pool.pool.len() {
        zones = zones
            .iter()
            .zip(&args.pool.pool)
            .flat_map(|(zone, machine)| vec![zone.clone(); machine.0.len()])
            .collect();
    }
    let options = Options {
        name: args.pool.pool_name,
        partitions: args.partitions,
        segment_bytes: args
            .segment_size
            .map(u32::try_from)
            .transpose()
            .ok()
            .context("the segment size is too large")?,
        cells: args.cells,
        copies: args.copies,
        zones,
        hash_bits: args.hash_bits,
        ..Options::default()
    };
    let (tls, addresses, secrets) = (args.pool.tls()?, args.pool.addresses(), args.pool.secret.load()?);
    let layout = tls.block_on(async move {
        let init =
            async || tenure_pool::init(&addresses, &secrets, &options, tenure_partition::found_member).await;
        args.patience.retry(init).await
    })??;
    Ok(writeln!(io::stdout(), "Initialised a pool of {} memory nodes: {layout:?}.", layout.founders)?)
}
