//! Authoritative DNS server that steers clients to healthy edges.
