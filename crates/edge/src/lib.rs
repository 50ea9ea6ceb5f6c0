//! Edge node: relay, record assembly, cache and peer fill.
