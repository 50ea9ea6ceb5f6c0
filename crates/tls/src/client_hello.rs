//! Selection of the host name and the mode from a ClientHello's fields.

use splitkey_link::digest::MANIFEST_ALPN;
use splitkey_record::MacAlgorithm;

use super::{KeyType, Mode};

/// TLS 1.2 suites in the server's order of preference: those of `SPLIT_SUITES`, then AEAD suites.
pub(super) const CIPHER_LIST: &str = "ECDHE-ECDSA-AES128-SHA256:ECDHE-RSA-AES128-SHA256:\
    ECDHE-ECDSA-AES128-SHA:ECDHE-RSA-AES128-SHA:\
    ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256:\
    ECDHE-ECDSA-AES256-GCM-SHA384:ECDHE-RSA-AES256-GCM-SHA384:\
    ECDHE-ECDSA-CHACHA20-POLY1305:ECDHE-RSA-CHACHA20-POLY1305";

const SPLIT_SUITES: [([u8; 2], KeyType, MacAlgorithm); 4] = [
    ([0xc0, 0x23], KeyType::Ecdsa, MacAlgorithm::Sha256),
    ([0xc0, 0x27], KeyType::Rsa, MacAlgorithm::Sha256),
    ([0xc0, 0x09], KeyType::Ecdsa, MacAlgorithm::Sha1),
    ([0xc0, 0x13], KeyType::Rsa, MacAlgorithm::Sha1),
];

const TLS_1_2: [u8; 2] = [3, 3];

/// Returns the MAC algorithm of a suite that `split` mode supports.
pub(super) fn get_mac_algorithm(suite: [u8; 2]) -> Option<MacAlgorithm> {
    let (.., algorithm) = SPLIT_SUITES.iter().find(|(id, ..)| *id == suite)?;
    Some(*algorithm)
}

/// The unvalidated cipher suite list and extension bodies. The library validates them after the
/// selection, so a malformed field only has to be harmless here.
#[derive(Default)]
pub(super) struct ClientOffer<'a> {
    pub cipher_suites: &'a [u8],
    pub server_name: Option<&'a [u8]>,
    pub alpn: Option<&'a [u8]>,
    pub supported_versions: Option<&'a [u8]>,
}

impl ClientOffer<'_> {
    pub fn get_host_name(&self) -> Option<String> {
        // The list length (2 bytes), name type (1) and name length (2) precede the only name.
        let name = str::from_utf8(self.server_name?.get(5..)?).ok()?;
        Some(name.trim_end_matches('.').to_ascii_lowercase())
    }

    /// Selects the mode for a host that has certificates of `key_types`.
    pub fn select_mode(&self, key_types: &[KeyType]) -> Mode {
        let protocols = self.alpn.and_then(|extension| extension.get(2..));
        if iterate_protocols(protocols.unwrap_or_default())
            .any(|name| name == MANIFEST_ALPN.as_bytes())
        {
            return Mode::Digest;
        }
        let offers_tls_1_2 = self.supported_versions.is_none_or(|extension| {
            let versions = extension.get(1..).unwrap_or_default();
            versions.as_chunks().0.contains(&TLS_1_2)
        });
        let offers_split_suite = SPLIT_SUITES.iter().any(|(id, key_type, _)| {
            key_types.contains(key_type) && self.cipher_suites.as_chunks().0.contains(id)
        });
        if offers_tls_1_2 && offers_split_suite {
            Mode::Split
        } else {
            Mode::Passthrough
        }
    }
}

/// Iterates over the length-prefixed names of an ALPN protocol list.
pub(super) fn iterate_protocols(mut list: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = list.split_off_first()?;
        list.split_off(..usize::from(*length))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_mode_needs_tls_1_2_and_a_suite_for_a_loaded_key_type() {
        let mut offer = ClientOffer {
            cipher_suites: &[0x13, 0x01, 0xc0, 0x13],
            ..Default::default()
        };
        assert_eq!(offer.select_mode(&[KeyType::Rsa]), Mode::Split);
        assert_eq!(offer.select_mode(&[KeyType::Ecdsa]), Mode::Passthrough);
        offer.supported_versions = Some(&[4, 3, 4, 3, 3]);
        assert_eq!(offer.select_mode(&[KeyType::Rsa]), Mode::Split);
        offer.supported_versions = Some(&[2, 3, 4]);
        assert_eq!(offer.select_mode(&[KeyType::Rsa]), Mode::Passthrough);
    }

    #[test]
    fn truncated_extensions_select_passthrough() {
        let offer = ClientOffer {
            cipher_suites: &[0x13, 0xc0, 0x13],
            server_name: Some(&[0, 9]),
            alpn: Some(&[0, 9, 200, 1]),
            supported_versions: Some(&[]),
        };
        assert_eq!(offer.get_host_name(), None);
        assert_eq!(offer.select_mode(&[KeyType::Rsa]), Mode::Passthrough);
    }
}
