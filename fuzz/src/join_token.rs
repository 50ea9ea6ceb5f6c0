//! A token that parses prints as one that parses again, and has no text that could escape a TOML string.

use aws_lc_rs::digest::{SHA256, digest};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use splitkey_link::join::Token;

/// An input is a token's body, to which the check adds the checksum.
pub fn create_seeds() -> Vec<Vec<u8>> {
    let origins = b"\x01\x08origin-1\x0e192.0.2.1:7400";
    vec![[&b"\x06edge-1"[..], &[7; 32], origins, b"\x01\x02ca\x03key"].concat()]
}

pub fn check_input(input: &[u8]) {
    let _ = String::from_utf8_lossy(input).parse::<Token>();
    let bytes = [input, &digest(&SHA256, input).as_ref()[..4]].concat();
    let result = format!("splitkey1.{}", URL_SAFE_NO_PAD.encode(bytes)).parse::<Token>();
    assert!(result.is_ok() || input != create_seeds()[0]);
    if let Ok(token) = result {
        let text = token.to_string();
        assert_eq!(text.parse::<Token>().unwrap().to_string(), text);
        let origins = token.origins.iter();
        let fields = origins.flat_map(|origin| [&origin.name, &origin.address]);
        for field in fields.chain([&token.edge]) {
            assert!(!field.contains(['"', '\\', '\n', '{', '/']), "{field:?}");
        }
    }
}
