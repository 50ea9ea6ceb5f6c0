mod cluster;
mod membership;
mod partitions;
mod ports;
mod random_faults;
mod restarts;
