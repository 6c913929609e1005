//! Certificates and keys: the flags that name their files, and what rustls makes of them.

use std::cell::RefCell;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, anyhow, ensure};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection,
    SupportedCipherSuite,
};
use tenure_host::{Reloaded, host_and_port};

use crate::any_name::AnyName;
use crate::explain::explain;

#[derive(clap::Args)]
#[group(skip)]
pub struct IdentityArgs {
    /// Accept only TLS, with this certificate chain (PEM). Changes apply within a second
    #[arg(long, value_name = "FILE", requires = "tls_key", help_heading = "TLS")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key (PEM, not encrypted)
    #[arg(long, value_name = "FILE", requires = "tls_cert", help_heading = "TLS")]
    tls_key: Option<PathBuf>,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct TrustArgs {
    /// Connect to nodes with TLS, and trust the certificate authorities in this file (PEM)
    #[arg(long, value_name = "FILE", help_heading = "TLS")]
    tls_ca: Option<PathBuf>,
    /// The name that every node's certificate must have [default: the host in its address]
    #[arg(long, value_name = "NAME", requires = "tls_ca", help_heading = "TLS")]
    tls_name: Option<String>,
}

impl IdentityArgs {
    pub fn load(&self) -> Result<Option<Identity>> {
        let files = self.tls_cert.as_deref().zip(self.tls_key.as_deref());
        files.map(|(chain, key)| Identity::from_files(chain, key)).transpose()
    }
}

impl TrustArgs {
    pub fn load(&self) -> Result<Option<Trust>> {
        self.tls_ca.as_deref().map(|path| Trust::from_file(path, self.tls_name.as_deref())).transpose()
    }
}

/// Compares by its certificates, so that a reload can tell whether anything changed.
struct Settings<Config> {
    certificates: Vec<CertificateDer<'static>>,
    config: Arc<Config>,
}

impl<Config> PartialEq for Settings<Config> {
    fn eq(&self, other: &Self) -> bool {
        self.certificates == other.certificates
    }
}

/// What a listener shows.
#[derive(Clone)]
pub struct Identity {
    settings: Reloaded<Settings<ServerConfig>>,
    /// What the node's peers will judge it by, if that is known.
    judge: Arc<OnceLock<Trust>>,
}

impl Identity {
    /// New connections follow changes to the files. While those do not match, or callers would refuse them, the last
    /// good pair is kept.
    pub fn from_files(chain_path: &Path, key_path: &Path) -> Result<Identity> {
        let (chain_path, key_path) = (chain_path.to_owned(), key_path.to_owned());
        let judge = Arc::<OnceLock<Trust>>::default();
        let (trust, shown) = (judge.clone(), RefCell::new(Vec::new()));
        let load = move || {
            let certificates = read_certificates(&chain_path)?;
            let mut config = ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(certificates.clone(), read_key(&key_path)?)
                .with_context(|| unusable_key(&chain_path, &key_path))?;
            let refused = || format!("callers would refuse the certificate in {chain_path:?}");
            // Beyond its issuer, a caller may have another path to an authority.
            certificates.iter().take(2).try_for_each(insist_on_valid).with_context(refused)?;
            // One that only clients check may be from an authority which the node does not know.
            if let Some(trust) = trust.get().filter(|trust| trust.check(&shown.borrow()).is_ok()) {
                trust.check(&certificates).with_context(refused)?;
            }
            shown.replace(certificates.clone());
            // See `provider`. AES-128 is the cheapest.
            config.ignore_client_order = true;
            config.send_tls13_tickets = 0;
            anyhow::Ok(Settings { certificates, config: Arc::new(config) })
        };
        Ok(Identity { settings: Reloaded::every_second("the TLS certificate", load)?, judge })
    }

    /// From now on, a certificate that `trust` accepts is not replaced by one that it refuses.
    pub(crate) fn answer_to(&self, trust: &Trust) {
        self.judge.get_or_init(|| trust.clone());
    }

    pub(crate) fn accept(&self) -> io::Result<ServerConnection> {
        ServerConnection::new(self.settings.get().config.clone()).map_err(io::Error::other)
    }
}

/// Whom a dialler believes.
#[derive(Clone)]
pub struct Trust {
    settings: Reloaded<Settings<Dialling>>,
    name: Option<ServerName<'static>>,
    own_address: Option<String>,
}

struct Dialling {
    others: Arc<ClientConfig>,
    itself: Arc<ClientConfig>,
    verifier: Arc<WebPkiServerVerifier>,
}

impl Trust {
    /// New connections follow changes to the file. `name` stands in for the host of every address.
    pub fn from_file(path: &Path, name: Option<&str>) -> Result<Trust> {
        Trust::presenting(path, name, None)
    }

    /// As [`Self::from_file`], with the files of a chain and its key, for a listener that asks for a certificate.
    pub fn presenting(path: &Path, name: Option<&str>, own: Option<(PathBuf, PathBuf)>) -> Result<Trust> {
        let path = path.to_owned();
        let load = move || {
            let (mut certificates, mut roots) = (read_certificates(&path)?, RootCertStore::empty());
            for certificate in &certificates {
                roots
                    .add(certificate.clone())
                    .with_context(|| format!("a certificate in {path:?} is damaged"))?;
            }
            let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build()?;
            let builder = ClientConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_webpki_verifier(verifier.clone());
            let mut config = match &own {
                None => builder.with_no_client_auth(),
                Some((chain_path, key_path)) => {
                    let chain = read_certificates(chain_path)?;
                    certificates.extend(chain.clone());
                    builder
                        .with_client_auth_cert(chain, read_key(key_path)?)
                        .with_context(|| unusable_key(chain_path, key_path))?
                }
            };
            // A resumed session would not be checked against the authorities that are trusted now.
            config.resumption = Resumption::disabled();
            let mut itself = config.clone();
            itself.dangerous().set_certificate_verifier(Arc::new(AnyName(verifier.clone())));
            let config = Arc::new(Dialling { others: config.into(), itself: itself.into(), verifier });
            anyhow::Ok(Settings { certificates, config })
        };
        let name = name.map(server_name).transpose()?;
        Ok(Trust { settings: Reloaded::every_second("the TLS authorities", load)?, name, own_address: None })
    }

    /// For the process that listens on `address`: the certificate there may have any name.
    pub fn listening_on(self, address: &str) -> Trust {
        Trust { own_address: Some(address.into()), ..self }
    }

    /// For a caller that resolves `address` itself: certificates are checked against it all the same.
    pub fn for_address(&self, address: &str) -> io::Result<Trust> {
        Ok(Trust { name: Some(self.name_at(address)?), ..self.clone() })
    }

    pub(crate) fn dial(&self, address: &str) -> io::Result<ClientConnection> {
        let settings = self.settings.get();
        let Dialling { others, itself, .. } = &*settings.config;
        let config = if self.own_address.as_deref() == Some(address) { itself } else { others };
        ClientConnection::new(config.clone(), self.name_at(address)?).map_err(io::Error::other)
    }

    /// As a dialler would, but for the name only if all nodes have the same.
    fn check(&self, chain: &[CertificateDer<'_>]) -> io::Result<()> {
        let (own, issuers) = chain.split_first().ok_or(io::ErrorKind::NotFound)?;
        let (verifier, now) = (self.settings.get().config.verifier.clone(), UnixTime::now());
        let verdict = match &self.name {
            Some(name) => verifier.verify_server_cert(own, issuers, name, &[], now),
            None => AnyName(verifier).verify_server_cert(own, issuers, &server_name("any")?, &[], now),
        };
        verdict.map(drop).map_err(|error| explain(&error))
    }

    fn name_at(&self, address: &str) -> io::Result<ServerName<'static>> {
        let host = host_and_port(address).map_or(address, |(host, _)| host);
        self.name.clone().map_or_else(|| server_name(host), Ok)
    }
}

/// Whoever signed it: the library checks a certificate's dates before it looks for an authority.
fn insist_on_valid(certificate: &CertificateDer<'_>) -> io::Result<()> {
    use CertificateError::{Expired, ExpiredContext, InvalidPurposeContext, NotValidYetContext};

    let (no_roots, algorithms) = (RootCertStore::empty(), provider().signature_verification_algorithms.all);
    let verdict = ParsedCertificate::try_from(certificate).and_then(|it| {
        verify_server_cert_signed_by_trust_anchor(&it, &no_roots, &[], UnixTime::now(), algorithms)
    });
    match &verdict {
        Err(
            error @ rustls::Error::InvalidCertificate(
                Expired | ExpiredContext { .. } | NotValidYetContext { .. } | InvalidPurposeContext { .. },
            ),
        ) => Err(explain(error)),
        _ => Ok(()),
    }
}

fn server_name(name: &str) -> io::Result<ServerName<'static>> {
    let invalid = |_| io::Error::other(format!("no certificate can have the name {name:?}; see --tls-name"));
    ServerName::try_from(name.to_owned()).map_err(invalid)
}

#[expect(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but the alternative adds a minute to every build"
)]
pub fn provider() -> Arc<CryptoProvider> {
    let mut provider = ring::default_provider();
    // Handshakes run on serving threads, and P-384, which would be chosen if it were there, costs several times as much.
    provider.kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    provider.cipher_suites.sort_by_key(|suite| match suite {
        // It cannot change keys, so prefer a cipher whose keys do not wear out.
        SupportedCipherSuite::Tls12(suite) => suite.common.confidentiality_limit < u64::MAX,
        SupportedCipherSuite::Tls13(_) => *suite != ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
    });
    Arc::new(provider)
}

fn read_pem(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?} as PEM text"))?;
    // Files that were joined may each have had a byte-order mark, or no last newline. The parser would skip what follows.
    Ok(text.replace('\u{feff}', "").replace("----------BEGIN", "-----\n-----BEGIN"))
}

fn read_key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_slice(read_pem(path)?.as_bytes())
        .map_err(|_| anyhow!("{path:?} holds no unencrypted private key in PEM form"))
}

fn unusable_key(chain_path: &Path, key_path: &Path) -> String {
    format!("{key_path:?} is not a usable key for the first certificate in {chain_path:?}")
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let text = read_pem(path)?;
    // The parser's own errors may quote the file, which may also hold a key.
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|_| anyhow!("{path:?} is not valid PEM"))?;
    ensure!(!certificates.is_empty(), "{path:?} holds no certificate in PEM form");
    let begins_one = |line: &&str| line.starts_with("-----BEGIN ") && line.ends_with(" CERTIFICATE-----");
    ensure!(
        text.lines().map(str::trim).filter(begins_one).count() <= certificates.len(),
        "{path:?} has a certificate that would be skipped: each must begin with an unindented BEGIN CERTIFICATE line"
    );
    Ok(certificates)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Authority;

    #[test]
    fn every_certificate_of_joined_files_is_read_however_each_was_saved() {
        let [old, new] = ["old", "new"].map(|name| Authority::new(name).pem());
        let (file, cut) = (tempfile::NamedTempFile::new().unwrap(), old.trim_end());
        for joined in [format!("{old}\u{feff}{new}"), format!("{cut}{new}"), format!("{cut}\u{feff}{new}")] {
            fs::write(&file, joined).unwrap();
            assert_eq!(read_certificates(file.path()).unwrap().len(), 2);
        }
        for skipped in [format!("  {new}"), new.replace("CERTIFICATE", "TRUSTED CERTIFICATE")] {
            fs::write(&file, format!("{old}{skipped}")).unwrap();
            assert!(read_certificates(file.path()).is_err());
        }
    }
}
