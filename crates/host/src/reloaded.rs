//! Settings that follow their files, so that rotating a secret or a certificate needs no restart.

use std::fmt::Display;
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::thread;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);
const UNPOISONED: &str = "no thread panics while it holds a setting";

/// Clones share later changes.
#[derive(Default)]
pub struct Reloaded<T>(Arc<RwLock<T>>);

impl<T> Clone for Reloaded<T> {
    fn clone(&self) -> Self {
        Reloaded(self.0.clone())
    }
}

impl<T: PartialEq + Send + Sync + 'static> Reloaded<T> {
    pub fn fixed(value: T) -> Self {
        Reloaded(Arc::new(RwLock::new(value)))
    }

    /// Only the first `load` must succeed. After a later failure the last good value stays.
    pub fn every_second<Error: Display>(
        what: impl Display + Send + 'static,
        load: impl Fn() -> Result<T, Error> + Send + 'static,
    ) -> Result<Self, Error> {
        let setting = Reloaded::fixed(load()?);
        let (weak, mut failure) = (Arc::downgrade(&setting.0), None);
        thread::spawn(move || {
            loop {
                thread::sleep(INTERVAL);
                let Some(setting) = weak.upgrade().map(Reloaded) else { return };
                let loaded = load();
                let earlier =
                    std::mem::replace(&mut failure, loaded.as_ref().err().map(|error| format!("{error:#}")));
                match loaded {
                    Ok(value) if *setting.get() != value => {
                        setting.set(value);
                        tracing::info!("reloaded {what}");
                    }
                    Err(error) if failure != earlier => {
                        tracing::warn!("keeping {what} as last read: {error:#}")
                    }
                    _ => {}
                }
            }
        });
        Ok(setting)
    }

    pub fn set(&self, value: T) {
        *self.0.write().expect(UNPOISONED) = value;
    }

    pub fn get(&self) -> RwLockReadGuard<'_, T> {
        self.0.read().expect(UNPOISONED)
    }
}
