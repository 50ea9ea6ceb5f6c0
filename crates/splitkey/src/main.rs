//! CDN whose edges serve HTTPS without the power to alter a response.

fn main() {}
