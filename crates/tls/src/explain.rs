//! Why a session failed, in words for an operator.

use std::io::{self, ErrorKind};
use std::time::{Duration, UNIX_EPOCH};

use rustls::pki_types::UnixTime;
use rustls::{AlertDescription, CertificateError, Error, InvalidMessage};

/// The kind is `InvalidData`, by which callers know that the other end is alive but misconfigured.
pub fn explain(error: &Error) -> io::Error {
    let reason = match error {
        Error::InvalidMessage(InvalidMessage::InvalidContentType) => {
            "the other end does not speak TLS; give it --tls-cert and --tls-key, or drop --tls-ca here"
                .to_owned()
        }
        Error::InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature) => {
            "its certificate is not signed by an authority in --tls-ca".to_owned()
        }
        Error::InvalidCertificate(problem @ CertificateError::NotValidForNameContext { .. }) => {
            format!("{problem}; reissue it, or give --tls-name")
        }
        Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. }) => {
            format!("the certificate expired at {}; renew it", date(not_after))
        }
        Error::InvalidCertificate(CertificateError::NotValidYetContext { not_before, .. }) => {
            format!("the certificate is not valid until {}; check this machine's clock", date(not_before))
        }
        Error::AlertReceived(AlertDescription::UnknownCA) => {
            "the other end does not trust the authority that signed this node's certificate".to_owned()
        }
        other => other.to_string(),
    };
    io::Error::new(ErrorKind::InvalidData, format!("TLS: {}", reason.replace(char::is_control, "?")))
}

fn date(time: &UnixTime) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time.as_secs()))
}
