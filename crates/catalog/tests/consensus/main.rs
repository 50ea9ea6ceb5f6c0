mod cluster;
mod divergence;
mod membership;
mod obsolete_membership;
mod partitions;
mod ports;
mod random_faults;
mod restarts;
