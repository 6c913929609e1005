//! How long a client goes on with its slot map by default, if a refused connection does not make it fetch another.

use std::time::Duration;

use super::clients::Clients;
use super::connection::Port;

/// go-redis keeps a map this long, from 9.18 on.
pub const LONGEST_MAP_LIFE: Duration = Duration::from_secs(60);

impl Clients {
    /// Zero if there is no such client.
    pub fn longest_map_life(&self) -> Duration {
        let connections = self.connections.borrow();
        let lives = connections.values().filter(|connection| connection.port == Port::Cluster).filter_map(
            |connection| {
                let session = connection.session.borrow();
                session.is_library(&["go-redis"]).then(|| go_redis_map_life(&session.library_version))
            },
        );
        lives.max().unwrap_or_default()
    }
}

fn go_redis_map_life(version: &str) -> Duration {
    let numbers: Option<Vec<u32>> = version.split('.').take(2).map(|number| number.parse().ok()).collect();
    if matches!(numbers.as_deref(), Some([9, ..=17])) { Duration::from_secs(10) } else { LONGEST_MAP_LIFE }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_go_redis_that_is_known_to_be_older_gets_the_shorter_wait() {
        let lives = ["9.7.3", "9.17.2", "9.18.0-beta.1", "10.0.0", "", "x.y"].map(go_redis_map_life);
        assert_eq!(lives.map(|life| life.as_secs()), [10, 10, 60, 60, 60, 60]);
    }
}
