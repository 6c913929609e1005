//! What the subcommands' flags have in common.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use futures_util::future::select;
use tenure_pool::{Pool, PoolName, Wanted};
use tenure_tls::{Tls, TrustArgs};
use tenure_verbs::Secrets;

#[derive(clap::Args)]
pub struct SecretArgs {
    /// A file with the cluster secret. Each further line is accepted too, and changes apply within a second
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
}

impl SecretArgs {
    pub fn load(&self) -> Result<Secrets> {
        load_secrets(self.secret_file.as_deref())
    }
}

pub fn load_secrets(file: Option<&Path>) -> Result<Secrets> {
    Ok(file.map(Secrets::from_file).transpose()?.unwrap_or_default())
}

#[derive(clap::Args)]
pub struct PoolArgs {
    /// The memory nodes' addresses, in any order. HOST:7100-7107 stands for those eight ports
    #[arg(long, value_name = "ADDR,...", required = true, value_delimiter = ',', value_parser = addresses)]
    pub pool: Vec<Addresses>,
    /// The pool's name, which `init` gives it. Any other pool is refused
    #[arg(long, value_name = "NAME")]
    pub pool_name: Option<PoolName>,
    #[command(flatten)]
    pub secret: SecretArgs,
    #[command(flatten)]
    pub trust: TrustArgs,
}

impl PoolArgs {
    pub fn with_pool<T: 'static>(self, work: impl AsyncFnOnce(Pool) -> Result<T> + 'static) -> Result<T> {
        with_pool(self.tls()?, self.wanted(), self.addresses(), self.secret.load()?, work)
    }

    pub fn addresses(&self) -> Vec<String> {
        self.pool.iter().flat_map(|machine| machine.0.clone()).collect()
    }

    pub fn wanted(&self) -> Wanted {
        self.pool_name.map_or(Wanted::Any, Wanted::Named)
    }

    pub fn tls(&self) -> Result<Tls> {
        Ok(Tls { trust: self.trust.load()?, ..Tls::default() })
    }
}

/// Runs `work` on the pool, which must be ready now.
pub fn with_pool<T: 'static>(
    tls: Tls,
    wanted: Wanted,
    addresses: Vec<String>,
    secrets: Secrets,
    work: impl AsyncFnOnce(Pool) -> Result<T> + 'static,
) -> Result<T> {
    // A slow name service must not count against a memory node's time to answer. A failure shows when it is dialled.
    addresses.iter().for_each(|address| _ = tenure_host::look_up(address));
    tls.block_on(async move {
        let pool = Pool::open_now(&addresses, &secrets).await?;
        pool.insist_on(wanted, &addresses)?;
        let superseded = async { Err(pool.superseded().await.into()) };
        let outcome = select(pin!(superseded), pin!(work(pool.clone()))).await.factor_first().0;
        // C17: what it could not read was not damaged.
        pool.insist_on_not_superseded()?;
        outcome
    })?
}

/// Of one machine.
#[derive(Clone)]
pub struct Addresses(pub Vec<String>);

/// `HOST:PORT`, or `HOST:FIRST-LAST`.
pub fn addresses(text: &str) -> Result<Addresses> {
    const MOST: u16 = 256;
    let Some((first, last)) =
        text.rsplit_once('-').filter(|(first, last)| first.contains(':') && !last.contains(':'))
    else {
        return Ok(Addresses(vec![address(text)?]));
    };
    let first = address(first)?;
    let steps = last
        .parse::<u16>()
        .ok()
        .zip(tenure_host::host_and_port(&first))
        .and_then(|(last, (_, port))| last.checked_sub(port));
    let steps = steps
        .filter(|&steps| steps < MOST)
        .with_context(|| format!("expected up to {MOST} ports in rising order, such as 7100-7107"))?;
    (0..=steps).map(|step| later_port(&first, step)).collect::<Result<_>>().map(Addresses)
}

pub fn later_port(address: &str, steps: u16) -> Result<String> {
    let (host, port) = address.rsplit_once(':').context("expected HOST:PORT")?;
    let port =
        port.parse::<u16>()?.checked_add(steps).with_context(|| format!("too few ports follow {address}"))?;
    Ok(format!("{host}:{port}"))
}

pub fn address(text: &str) -> Result<String> {
    ensure!(!text.contains([' ', ';']), "expected HOST:PORT, and commas between any that are listed");
    let (host, port) = text.rsplit_once(':').context("expected HOST:PORT, such as 127.0.0.1:7000")?;
    let plain = |character: char| character.is_ascii_alphanumeric() || ".-_:[]%".contains(character);
    ensure!(
        !host.is_empty() && host.chars().all(plain),
        "expected a host name or an IP address before the port"
    );
    ensure!(
        !host.contains(':') || host.starts_with('['),
        "write an IPv6 address in brackets, such as [::1]:7000"
    );
    ensure!(port.parse::<u16>().is_ok_and(|port| port != 0), "the port must be from 1 to 65535");
    // So that one template, `[$IP]:7000`, serves for both kinds of address.
    match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')?.parse::<Ipv4Addr>().ok()) {
        Some(host) => Ok(format!("{host}:{port}")),
        None => Ok(text.to_owned()),
    }
}

/// A stray bracket or semicolon would make one zone pass for two. Case is folded where the name is stored.
pub fn zone(text: &str) -> Result<String> {
    let is_plain = |character: char| character.is_alphanumeric() || " -_./:".contains(character);
    ensure!(
        text.starts_with(char::is_alphanumeric)
            && text.ends_with(char::is_alphanumeric)
            && text.chars().all(is_plain),
        "a zone's name is letters and digits, with only spaces or any of -_./: between them"
    );
    Ok(text.to_owned())
}

pub fn size(text: &str) -> Result<u64> {
    quantity(text).ok_or_else(|| anyhow!("expected a size such as 640KiB, 4GiB or 1048576"))
}

/// Bits a second.
pub fn rate(text: &str) -> Result<u64> {
    let bits = text.trim_end_matches("/s").strip_suffix("bit").and_then(quantity);
    bits.filter(|&bits| bits > 0).ok_or_else(|| anyhow!("expected a rate such as 500Mbit or 2Gbit"))
}

fn quantity(text: &str) -> Option<u64> {
    // The library saturates where it overflows.
    text.parse().ok().map(|ByteSize(bytes)| bytes).filter(|&bytes| bytes != u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_and_rates_read_as_people_write_them() {
        let sizes = ["640KiB", "512MiB", "4GiB", "1.5 GiB", "1GB", "12345"].map(|text| size(text).unwrap());
        assert_eq!(sizes, [640 << 10, 512 << 20, 4 << 30, 3 << 29, 1_000_000_000, 12345]);
        let rates = ["2Gbit", "500Mbit/s", "8000bit"].map(|text| rate(text).unwrap());
        assert_eq!(rates, [2_000_000_000, 500_000_000, 8000]);
        assert!(
            ["", "-1", "GiB", "4 giraffes", "99999999999999999999PiB"].iter().all(|text| size(text).is_err())
        );
        assert!(["2GB", "2", "0bit", "bit"].iter().all(|text| rate(text).is_err()));
    }

    #[test]
    fn a_range_of_ports_stands_for_each_of_them() {
        assert_eq!(
            addresses("memory-1:7100-7102").unwrap().0,
            ["memory-1:7100", "memory-1:7101", "memory-1:7102"]
        );
        assert_eq!(addresses("memory-1:7100").unwrap().0, ["memory-1:7100"]);
        assert!(
            ["a:2-1", "a:1-", "a:1-999", "a:65535-65536", "a-1", "a:1-2-3"]
                .iter()
                .all(|text| addresses(text).is_err())
        );
    }

    #[test]
    fn an_address_needs_a_host_and_a_port() {
        assert!(
            ["127.0.0.1:1", "[::1]:7000", "memory-0.pool:65535"].iter().all(|text| address(text).is_ok())
        );
        assert!(
            ["", "7000", ":7000", "host", "host:0", "host:65536", "::1:7000", "a b:1"]
                .iter()
                .all(|text| address(text).is_err())
        );
    }
}
