//! The cluster secret, and proofs of holding it that reveal nothing of it.

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use hmac::{Hmac, Mac};
use sha2::Sha256;
use tenure_host::Reloaded;

pub type Proof = [u8; 32];

/// The secrets that a node accepts. It proves itself with the first. Clones share later replacements.
///
/// The default holds none, and agrees only with peers that hold none.
#[derive(Clone, Default)]
pub struct Secrets(Reloaded<Vec<Vec<u8>>>);

#[derive(Debug, thiserror::Error)]
pub enum SecretsError {
    #[error("cannot read the secret file {0:?}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("the secret file {0:?} is empty: write one secret a line")]
    Empty(PathBuf),
    #[error("the secret file {0:?} is not plain UTF-8 text: it may be UTF-16, binary, or zeroed by a crash")]
    NotText(PathBuf),
}

impl Secrets {
    pub fn none() -> Secrets {
        Secrets::default()
    }

    pub fn new(secrets: impl IntoIterator<Item = impl Into<Vec<u8>>>) -> Secrets {
        Secrets(Reloaded::fixed(secrets.into_iter().map(Into::into).collect()))
    }

    /// Reads one secret a line, and rereads the file every second, so that rotation needs no restart.
    pub fn from_file(path: &Path) -> Result<Secrets, SecretsError> {
        let path = path.to_owned();
        let what = format!("the secrets in {path:?}");
        let load = move || Ok(read_lines(&path)?.into_iter().map(String::into_bytes).collect());
        Reloaded::every_second(what, load).map(Secrets)
    }

    pub fn is_empty(&self) -> bool {
        self.0.get().is_empty()
    }

    /// The password that a client presents.
    pub fn first(&self) -> Option<Vec<u8>> {
        self.0.get().first().cloned()
    }

    /// `purpose` names the protocol and the prover's role, so that a proof cannot be reflected or used
    /// elsewhere. `challenges` holds a fresh random number from each side.
    pub fn prove(&self, purpose: &str, challenges: [u128; 2]) -> Proof {
        let accepted = self.0.get();
        digest(accepted.first().map_or(&[], Vec::as_slice), purpose, challenges)
            .finalize()
            .into_bytes()
            .into()
    }

    pub fn accepts(&self, purpose: &str, challenges: [u128; 2], proof: &[u8]) -> bool {
        let matches = |secret: &[u8]| digest(secret, purpose, challenges).verify_slice(proof).is_ok();
        let accepted = self.0.get();
        if accepted.is_empty() { matches(&[]) } else { accepted.iter().any(|secret| matches(secret)) }
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Secrets").finish_non_exhaustive()
    }
}

fn digest(secret: &[u8], purpose: &str, challenges: [u128; 2]) -> Hmac<Sha256> {
    Hmac::<Sha256>::new_from_slice(secret)
        .expect("HMAC takes a key of any length")
        .chain_update(challenges[0].to_le_bytes())
        .chain_update(challenges[1].to_le_bytes())
        .chain_update(purpose)
}

/// The one that a client presents.
pub fn read_password(path: &Path) -> Result<String, SecretsError> {
    Ok(read_lines(path)?.swap_remove(0))
}

/// Only text will do. Random bytes would fall apart into short secrets wherever one is a line's end, and a proof pads
/// its key with zeros, so a line of those would equal no secret at all.
fn read_lines(path: &Path) -> Result<Vec<String>, SecretsError> {
    let bytes = fs::read(path).map_err(|error| SecretsError::Unreadable(path.to_owned(), error))?;
    let is_plain = |text: &String| text.chars().all(|it| !it.is_control() || it.is_ascii_whitespace());
    let text = String::from_utf8(bytes).ok().filter(is_plain);
    let text = text.ok_or_else(|| SecretsError::NotText(path.to_owned()))?;
    // Files that were joined have a byte-order mark each.
    let lines = text.split(['\r', '\n']).map(|line| line.trim_start_matches('\u{feff}').trim_ascii());
    let secrets: Vec<String> = lines.filter(|line| !line.is_empty()).map(str::to_owned).collect();
    if secrets.is_empty() { Err(SecretsError::Empty(path.to_owned())) } else { Ok(secrets) }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use super::*;

    fn trusts(verifier: &Secrets, prover: &Secrets) -> bool {
        verifier.accepts("test", [1, 2], &prover.prove("test", [1, 2]))
    }

    #[test]
    fn any_listed_secret_is_accepted_and_the_first_is_used() {
        let (old, both, new) = (Secrets::new(["old"]), Secrets::new(["old", "new"]), Secrets::new(["new"]));
        assert!(trusts(&both, &old) && trusts(&both, &new) && trusts(&old, &both));
        assert!(!trusts(&new, &both) && !trusts(&old, &Secrets::none()) && !trusts(&Secrets::none(), &old));
        assert!(trusts(&Secrets::none(), &Secrets::none()));
    }

    #[test]
    fn a_proof_holds_only_for_its_purpose_and_challenges() {
        let secrets = Secrets::new(["secret"]);
        let proof = secrets.prove("client", [1, 2]);
        assert!(!secrets.accepts("server", [1, 2], &proof) && !secrets.accepts("client", [1, 3], &proof));
    }

    #[test]
    fn a_file_is_read_with_any_line_ending_but_must_be_text() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "\u{feff}one \rtwo\r\n\n\u{feff}three").unwrap();
        assert_eq!(read_lines(file.path()).unwrap(), ["one", "two", "three"]);
        for bytes in [&b"\xff\xfea\0"[..], b"a\0\r\0\n\0", &[0; 45], b"good\n\0\0\0", b"good\r\n\x1a"] {
            fs::write(&file, bytes).unwrap();
            assert!(read_lines(file.path()).unwrap_err().to_string().contains("UTF-8"), "{bytes:?}");
        }
    }

    #[test]
    fn a_changed_file_takes_effect_and_an_empty_one_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(matches!(Secrets::from_file(file.path()), Err(SecretsError::Empty(_))));
        fs::write(&file, "old\r\n\n").unwrap();
        let secrets = Secrets::from_file(file.path()).unwrap();
        assert!(trusts(&secrets, &Secrets::new(["old"])));
        fs::write(&file, "new\n").unwrap();
        let rotated = (0..600).any(|_| {
            thread::sleep(Duration::from_millis(100));
            trusts(&secrets, &Secrets::new(["new"]))
        });
        assert!(rotated && !trusts(&secrets, &Secrets::new(["old"])));
    }
}
