//! Safe by default: whatever other machines can reach must ask who they are, and keep what is said private.

use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tenure_pool::Wanted;
use tenure_tls::{Identity, IdentityArgs};
use tenure_users::{Acl, User, Users};
use tenure_verbs::Secrets;

use crate::flags::load_secrets;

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

#[derive(clap::Args)]
#[group(skip)]
pub struct LoginArgs {
    /// A file with the clients' password. Each further line is accepted too, and changes apply within a second
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// As --password-file, for those who may also use FLUSHALL, FLUSHDB, SLOWLOG, CLIENT LIST and CLIENT KILL
    #[arg(long, value_name = "FILE")]
    admin_password_file: Option<PathBuf>,
    /// A file of users and their rights, in Valkey's ACL syntax. Changes apply within two seconds
    #[arg(long, value_name = "FILE")]
    acl_file: Option<PathBuf>,
    /// Allow listening beyond loopback without --password-file
    #[arg(long)]
    no_password: bool,
}

pub struct Logins {
    pub passwords: Secrets,
    pub admin_passwords: Secrets,
    pub acl: Acl,
}

impl LoginArgs {
    /// Who may log in at these addresses.
    pub fn load<'a>(&self, listens: impl IntoIterator<Item = &'a String>) -> Result<Logins> {
        let passwords = load_secrets(self.password_file.as_deref())?;
        let acl = load_acl(self.acl_file.as_deref(), &passwords, listens, self.no_password)?;
        Ok(Logins { passwords, admin_passwords: load_secrets(self.admin_password_file.as_deref())?, acl })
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

/// Also sees that no port that other machines can reach lets them in without a password, unless `may_be_open`.
fn load_acl<'a>(
    file: Option<&Path>,
    passwords: &Secrets,
    ports: impl IntoIterator<Item = &'a String>,
    may_be_open: bool,
) -> Result<Acl> {
    let mut exposed = None;
    for listen in ports.into_iter().filter(|_| !may_be_open) {
        exposed = exposed.or((!is_loopback(listen)?).then(|| listen.clone()));
    }
    let has_passwords = !passwords.is_empty();
    let vet = move |users: &Users| {
        let Some(listen) = &exposed else { return Ok(()) };
        let is_open =
            |user: &&Arc<User>| user.needs_no_password() && !(has_passwords && user.name() == "default");
        let remedy = match users.0.values().find(is_open) {
            Some(user) => format!("give one to the user {:?}", user.name()),
            None if has_passwords || !users.0.is_empty() => return Ok(()),
            None => "give --password-file".into(),
        };
        Err(format!(
            "listening on {listen} lets other machines in, so clients need a password: {remedy}, or \
             --no-password to let anyone who can reach it read and write"
        ))
    };
    let acl = match file {
        Some(file) => Acl::from_file(file, vet),
        None => vet(&Users::default()).map(|()| Acl::default()),
    };
    acl.map_err(anyhow::Error::msg)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beyond_loopback_no_user_may_go_without_a_password() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (text, passwords, refusal) in [
            ("user a on >a", &[][..], None),
            ("user a on >a", &["client"], None),
            ("user a on >a\nuser default off nopass", &[], None),
            ("user default on nopass", &[], Some("the user \"default\"")),
            ("user default on nopass", &["client"], None),
            ("user a on nopass", &["client"], Some("the user \"a\"")),
        ] {
            std::fs::write(&file, text).unwrap();
            let passwords = Secrets::new(passwords.iter().copied());
            let load = |listen: &str, may_be_open| {
                load_acl(Some(file.path()), &passwords, [&listen.into()], may_be_open).err()
            };
            assert!(load("127.0.0.1:1", false).is_none() && load("0.0.0.0:1", true).is_none());
            let names_cause =
                |error: anyhow::Error| refusal.is_some_and(|cause| error.to_string().contains(cause));
            assert_eq!(load("0.0.0.0:1", false).map(names_cause), refusal.map(|_| true), "{text}");
        }
    }
}
