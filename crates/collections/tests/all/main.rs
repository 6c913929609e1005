mod costs;
mod damage;
mod model;
mod random;
mod room;
mod stored;
mod trims;
mod workloads;
