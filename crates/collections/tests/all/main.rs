mod costs;
mod damage;
mod model;
mod random;
mod stored;
mod workloads;
