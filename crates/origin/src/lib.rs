//! Origin node: handshakes, HTTP, tagging, admission and the admin API.
