//! Safe by default: whatever other machines can reach must ask who they are, and keep what is said private.

use std::net::ToSocketAddrs;

use anyhow::{Context, Result, ensure};
use tenure_pool::Wanted;
use tenure_tls::{Identity, IdentityArgs};
use tenure_verbs::Secrets;

#[derive(clap::Args)]
#[group(skip)]
pub struct ListenerTlsArgs {
    #[command(flatten)]
    identity: IdentityArgs,
    /// Allow listening beyond loopback without --tls-cert. Passwords and data then travel in the clear
    #[arg(long, help_heading = "TLS")]
    no_tls: bool,
}

impl ListenerTlsArgs {
    /// What to show to those who connect to these addresses.
    pub fn load<'a>(&self, listens: impl IntoIterator<Item = &'a String>) -> Result<Option<Identity>> {
        let identity = self.identity.load()?;
        for listen in listens {
            ensure!(
                identity.is_some() || self.no_tls || is_loopback(listen)?,
                "listening on {listen} lets other machines in, so it needs TLS: give --tls-cert and --tls-key, or \
                 --no-tls to let passwords and data travel in the clear"
            );
        }
        Ok(identity)
    }
}

pub fn is_loopback(address: &str) -> Result<bool> {
    if tenure_host::is_path(address) {
        return Ok(true);
    }
    let mut resolved = address.to_socket_addrs().with_context(|| format!("cannot listen on {address}"))?;
    Ok(resolved.all(|address| address.ip().to_canonical().is_loopback()))
}

pub fn require_secret(listen: &str, secrets: &Secrets) -> Result<()> {
    ensure!(
        !secrets.is_empty() || is_loopback(listen)?,
        "listening on {listen} lets other machines in, so it needs a cluster secret: put one in a file \
         (`openssl rand -hex 32`) and give every node --secret-file"
    );
    Ok(())
}

/// Beyond loopback a node takes no pool on trust: one that is told no name goes by its addresses.
pub fn wanted_pool<'a>(listens: impl IntoIterator<Item = &'a String>, told: Wanted) -> Result<Wanted> {
    for listen in listens {
        if told == Wanted::Any && !is_loopback(listen)? {
            return Ok(Wanted::Listed);
        }
    }
    Ok(told)
}

pub fn require_password(listen: &str, passwords: &Secrets) -> Result<()> {
    ensure!(
        !passwords.is_empty() || is_loopback(listen)?,
        "listening on {listen} lets other machines in, so clients need a password: give --password-file, or \
         --no-password to let anyone who can reach it read and write"
    );
    Ok(())
}
