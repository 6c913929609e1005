//! Safe by default: whatever other machines can reach must ask who they are.

use std::net::ToSocketAddrs;

use anyhow::{Context, Result, ensure};
use tenure_verbs::Secrets;

fn is_loopback(address: &str) -> Result<bool> {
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

pub fn require_password(listen: &str, passwords: &Secrets) -> Result<()> {
    ensure!(
        !passwords.is_empty() || is_loopback(listen)?,
        "listening on {listen} lets other machines in, so clients need a password: give --password-file, or \
         --no-password to let anyone who can reach it read and write"
    );
    Ok(())
}
