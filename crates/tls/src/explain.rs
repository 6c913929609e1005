//! Why a session failed, in words for an operator.

use std::io::{self, ErrorKind};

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
        Error::AlertReceived(AlertDescription::UnknownCA) => {
            "the other end does not trust the authority that signed this node's certificate".to_owned()
        }
        other => other.to_string(),
    };
    io::Error::new(ErrorKind::InvalidData, format!("TLS: {}", reason.replace(char::is_control, "?")))
}
