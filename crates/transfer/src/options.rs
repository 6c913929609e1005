use std::path::PathBuf;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use tenure_tls::TrustArgs;
use tenure_verbs::read_password;

use crate::connection::Endpoint;

/// The flags that all the commands take.
#[derive(clap::Args)]
pub(crate) struct Options {
    /// Any compute nodes of the Tenure cluster, of which one must answer
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', default_value = "127.0.0.1:7000")]
    pub cluster: Vec<String>,
    /// A file whose first line is the cluster's client password
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// The user whose password that is [default: default]
    #[arg(long, value_name = "NAME", requires = "password_file")]
    user: Option<String>,
    /// The most bytes to move in a second; a key counts as at least 1KiB
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_rate)]
    pub rate: u64,
    /// How many batches to have in flight
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub jobs: u16,
    #[command(flatten)]
    trust: TrustArgs,
}

impl Options {
    /// For [`Cluster::open`](crate::cluster::Cluster::open).
    pub fn endpoint(&self) -> Result<Vec<Endpoint>> {
        let password = self.password_file.as_deref().map(read_password).transpose()?;
        let any =
            Endpoint { address: String::new(), user: self.user.clone(), password, trust: self.trust.load()? };
        Ok(self.cluster.iter().map(|address| any.at(address.trim())).collect())
    }
}

fn parse_rate(text: &str) -> Result<u64> {
    text.parse()
        .ok()
        .map(|ByteSize(bytes)| bytes)
        .filter(|&rate| rate > 0)
        .context("expected a size such as 64MiB")
}
