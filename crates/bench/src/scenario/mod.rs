//! What happens to the cluster during a run, and what it says about itself.

mod cluster;
mod director;
mod presets;
mod sampler;
mod script;

pub use cluster::Cluster;
pub use director::{Occurrence, direct};
pub use presets::Preset;
pub use sampler::{Sample, sample_each_second};
pub use script::{Action, Event, Script, Victim};
