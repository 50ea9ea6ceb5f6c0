//! A handshake entry that parses survives a round trip, and can be checked against any cluster.

use splitkey_link::{ClusterId, ClusterIdentity, ExpectedCluster};

/// A site with one-byte fields, one with the largest epochs, and a rehearsal.
pub fn create_seeds() -> Vec<Vec<u8>> {
    let max_integer = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01";
    let bodies = [
        b"\x01\x07\x05\x05\x00\x01\x02\x03\x04".to_vec(),
        [
            &b"\x01\x07"[..],
            max_integer,
            max_integer,
            b"\x00\x01\x02\x03\x04",
        ]
        .concat(),
        b"\x02".to_vec(),
    ];
    Vec::from_iter(bodies.map(|body| [&b"splitkey-cluster/1:"[..], &body].concat()))
}

pub fn check_input(input: &[u8]) {
    let Some(expected) = ExpectedCluster::decode_alpn(input) else {
        return assert!(create_seeds().iter().all(|seed| seed != input));
    };
    let decoded = (expected.encode_alpn()).map_or(Some(ExpectedCluster::AnySite), |entry| {
        // The length of an ALPN entry is one byte.
        assert!(entry.len() <= usize::from(u8::MAX));
        ExpectedCluster::decode_alpn(&entry)
    });
    assert_eq!(decoded, Some(expected));

    let rehearsal = ClusterIdentity {
        is_rehearsal: true,
        ..ClusterIdentity::new(ClusterId(7))
    };
    let result = expected.check_origin(Some(&rehearsal), |_| true);
    assert_eq!(result.is_ok(), expected == ExpectedCluster::Rehearsal);
    if let ExpectedCluster::Site(checkpoint) = expected {
        let own = checkpoint.identity;
        assert!(expected.check_origin(Some(&own), |_| false).is_err());
        let result = expected.check_origin(Some(&own), |_| true);
        assert_eq!(result.is_ok(), !own.is_rehearsal);
    }
}
