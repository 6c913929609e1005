//! Addresses as operators write them.

/// Whether an address to listen on is that of a Unix socket.
pub fn is_path(address: &str) -> bool {
    address.contains('/')
}

/// Splits `HOST:PORT`. An IPv6 host loses its brackets, and the host may be empty.
pub fn host_and_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host.trim_matches(['[', ']']), port.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::host_and_port;

    #[test]
    fn the_port_follows_the_last_colon() {
        assert_eq!(host_and_port("memory-0.pool:7100"), Some(("memory-0.pool", 7100)));
        assert_eq!(host_and_port("[::1]:7000"), Some(("::1", 7000)));
        assert!(["host", "host:", "host:65536", "[::1]"].iter().all(|text| host_and_port(text).is_none()));
    }
}
