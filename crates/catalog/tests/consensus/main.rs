mod cluster;
mod membership;
mod partitions;
mod random_faults;
mod restarts;
