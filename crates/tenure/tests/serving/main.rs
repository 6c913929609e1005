//! What clients see of compute nodes, on real processes.

mod access;
mod applications;
mod brief_reads;
mod costly;
mod cut_off;
mod exporters;
mod fleet_health;
mod forwarding;
mod gateway;
mod given_up;
mod hot_keys;
mod inspection;
mod leaving;
mod libraries;
mod listing;
mod monitoring;
mod named_watches;
mod order;
mod overload;
mod protocol;
mod refusals;
mod scanning;
mod scripts;
mod support;
mod threads;
mod transactions;
