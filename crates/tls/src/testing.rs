//! A throwaway certificate authority.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd};

pub struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub fn new(name: &str) -> Authority {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Authority(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    pub fn pem(&self) -> String {
        self.0.pem()
    }

    /// Writes a certificate for `host` that lasts until `last_year`, and its key, to one file.
    pub fn issue(&self, host: &str, last_year: i32, path: &Path) {
        self.issue_for(host, 1975..=last_year, path);
    }

    pub fn issue_for(&self, host: &str, years: RangeInclusive<i32>, path: &Path) {
        let (mut params, key) =
            (CertificateParams::new([host.to_owned()]).unwrap(), KeyPair::generate().unwrap());
        params.not_before = date_time_ymd(*years.start(), 1, 1);
        params.not_after = date_time_ymd(*years.end(), 12, 31);
        fs::write(path, params.signed_by(&key, &self.0).unwrap().pem() + &key.serialize_pem()).unwrap();
    }
}
