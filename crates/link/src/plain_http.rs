//! How an edge learns where to redirect plain HTTP.

use std::collections::BTreeMap;

use crate::{
    Role,
    rpc::{Limits, Route, Rpc},
};

/// A lower-case host name to the `http://` URL, without a trailing slash, of the site's own plain server.
pub type PlainHttpServers = BTreeMap<String, String>;

/// Returns `input` with the characters of its first line percent-encoded that the site accepts in a target,
/// but that hyper refuses or, like `#`, drops. Returns `None` if that line has none.
pub fn escape_request_line(input: &[u8]) -> Option<Vec<u8>> {
    let needs_escape = |byte: &u8| b"\"#<>`".contains(byte);
    let line = input.split(|byte| *byte == b'\n').next()?;
    line.iter().any(needs_escape).then(|| {
        let mut output = Vec::new();
        for byte in line {
            match needs_escape(byte) {
                true => output.extend(format!("%{byte:02X}").bytes()),
                false => output.push(*byte),
            }
        }
        output.extend(&input[line.len()..]);
        output
    })
}

pub fn compute_version(servers: &PlainHttpServers) -> u64 {
    let encoding = postcard::to_vec(servers).expect("the type has a postcard encoding");
    u64::from_le_bytes(std::array::from_fn({
        let hash = blake3::hash(&encoding);
        move |index| hash.as_bytes()[index]
    }))
}

/// Returns the `plain_http` table of the site's settings, after a read barrier.
pub struct FetchPlainHttpServers;

impl Rpc for FetchPlainHttpServers {
    const ROUTE: Route = Route {
        path: "/edge/plain-http",
        roles: &[Role::Edge],
        limits: Limits::CONTROL,
    };
    type Request = ();
    type Reply = PlainHttpServers;
}
