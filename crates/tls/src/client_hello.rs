//! Selection of the host name and the mode from a ClientHello's fields.

use splitkey_link::digest::MANIFEST_ALPN;
use splitkey_record::{MAX_PLAINTEXT_LENGTH, MacAlgorithm};

use super::{KeyType, Mode, ffi};

/// The TLS 1.2 suites of `passthrough`, in the server's order of preference.
/// RSA key exchange is absent: a padding oracle in it would let an edge sign as the site.
pub(super) const PASSTHROUGH_CIPHER_LIST: &str = "\
    ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256:\
    ECDHE-ECDSA-AES256-GCM-SHA384:ECDHE-RSA-AES256-GCM-SHA384:\
    ECDHE-ECDSA-CHACHA20-POLY1305:ECDHE-RSA-CHACHA20-POLY1305:\
    ECDHE-ECDSA-AES256-SHA384:ECDHE-RSA-AES256-SHA384:ECDHE-ECDSA-AES256-SHA:ECDHE-RSA-AES256-SHA:\
    DHE-RSA-AES128-GCM-SHA256:DHE-RSA-AES256-GCM-SHA384:DHE-RSA-CHACHA20-POLY1305:\
    DHE-RSA-AES128-SHA256:DHE-RSA-AES256-SHA256:DHE-RSA-AES128-SHA:DHE-RSA-AES256-SHA";
/// With the library's default order, TLS 1.2 would use P-256, which is slower than X25519.
pub(super) const GROUP_LIST: &str =
    "X25519MLKEM768:X25519:P-256:P-384:P-521:X448:ffdhe2048:ffdhe3072";
/// The groups of `GROUP_LIST` that ECDHE in TLS 1.2 can use.
const ECDHE_GROUPS: [[u8; 2]; 5] = [[0, 29], [0, 23], [0, 24], [0, 25], [0, 30]];
/// The signature algorithms with SHA-256 or better that TLS 1.2 can use with each key type.
const ECDSA_SIGNATURES: [[u8; 2]; 3] = [[4, 3], [5, 3], [6, 3]];
const RSA_SIGNATURES: [[u8; 2]; 6] = [[4, 1], [5, 1], [6, 1], [8, 4], [8, 5], [8, 6]];

/// A certificate's key, as far as it decides whether a client can use it in TLS 1.2.
#[derive(Clone, Copy)]
pub(super) struct HostKey {
    pub key_type: KeyType,
    /// The group ID of an ECDSA key's curve. TLS 1.2 needs it among the client's groups.
    pub group: Option<[u8; 2]>,
}

pub(super) struct SplitSuite {
    pub id: [u8; 2],
    pub openssl_name: &'static str,
    pub key_type: KeyType,
    pub mac_algorithm: MacAlgorithm,
}

static SPLIT_SUITES: [SplitSuite; 4] = [
    SplitSuite {
        id: [0xc0, 0x23],
        openssl_name: "ECDHE-ECDSA-AES128-SHA256",
        key_type: KeyType::Ecdsa,
        mac_algorithm: MacAlgorithm::Sha256,
    },
    SplitSuite {
        id: [0xc0, 0x27],
        openssl_name: "ECDHE-RSA-AES128-SHA256",
        key_type: KeyType::Rsa,
        mac_algorithm: MacAlgorithm::Sha256,
    },
    SplitSuite {
        id: [0xc0, 0x09],
        openssl_name: "ECDHE-ECDSA-AES128-SHA",
        key_type: KeyType::Ecdsa,
        mac_algorithm: MacAlgorithm::Sha1,
    },
    SplitSuite {
        id: [0xc0, 0x13],
        openssl_name: "ECDHE-RSA-AES128-SHA",
        key_type: KeyType::Rsa,
        mac_algorithm: MacAlgorithm::Sha1,
    },
];

/// Lists the suites of `split` mode in the server's order of preference.
pub(super) fn list_split_suites(
    preferred_mac: MacAlgorithm,
) -> impl Iterator<Item = &'static SplitSuite> {
    [true, false].into_iter().flat_map(move |is_preferred| {
        (SPLIT_SUITES.iter())
            .filter(move |suite| (suite.mac_algorithm == preferred_mac) == is_preferred)
    })
}

/// `ECDHE-ECDSA-AES128-CCM`, which GnuTLS offers by default.
const ECDSA_CCM_SUITE: [u8; 2] = [0xc0, 0xac];
/// With a longer `key_share`, a ClientHello of GnuTLS is too long to be padded.
const MAX_PADDED_KEY_SHARE_LENGTH: usize = 256;

/// The application protocols beside that of `digest` mode, in the server's order of preference.
pub(super) const HTTP_PROTOCOLS: [&[u8]; 2] = [b"http/1.1", b"http/1.0"];

const MAX_FRAGMENT_LENGTH: u32 = 1;
const RENEGOTIATION_INFO: u32 = 0xff01;
const TLS_1_2: [u8; 2] = [3, 3];

/// Returns the MAC algorithm of a suite that `split` mode supports.
pub(super) fn get_mac_algorithm(suite: [u8; 2]) -> Option<MacAlgorithm> {
    let suite = SPLIT_SUITES.iter().find(|other| other.id == suite)?;
    Some(suite.mac_algorithm)
}

/// The unvalidated cipher suite list and extension bodies. The library validates them after the
/// selection, so a malformed field only has to be harmless here.
#[derive(Default)]
pub(super) struct ClientOffer<'a> {
    pub cipher_suites: &'a [u8],
    pub server_name: Option<&'a [u8]>,
    pub alpn: Option<&'a [u8]>,
    pub supported_versions: Option<&'a [u8]>,
    pub supported_groups: Option<&'a [u8]>,
    pub signature_algorithms: Option<&'a [u8]>,
    pub key_share: Option<&'a [u8]>,
    pub has_padding: bool,
    pub has_encrypt_then_mac: bool,
}

/// Removes a vector whose length has `PREFIX_LENGTH` bytes from `input`, and returns its content.
fn split_vector<'a, const PREFIX_LENGTH: usize>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let prefix = input.split_off(..PREFIX_LENGTH)?;
    input.split_off(
        ..prefix
            .iter()
            .fold(0, |length, byte| length << 8 | usize::from(*byte)),
    )
}

impl<'a> ClientOffer<'a> {
    /// Finds the fields if `input` is exactly one record that holds a whole ClientHello. Returns `None`
    /// otherwise, and where only OpenSSL is right: it supports short records, and refuses an oversized
    /// record and renegotiation data (RFC 5746, section 3.6).
    pub fn from_record(input: &'a [u8]) -> Option<Self> {
        let mut record = input.strip_prefix(&[22, 3])?.get(1..)?;
        let mut message = split_vector::<2>(&mut record)
            .filter(|fragment| fragment.len() <= MAX_PLAINTEXT_LENGTH)?
            .strip_prefix(&[1])?;
        // The version and the random precede the session ID.
        let mut body = split_vector::<3>(&mut message)?.get(2 + 32..)?;
        let _session_id = split_vector::<1>(&mut body)?;
        let mut offer = Self {
            cipher_suites: split_vector::<2>(&mut body)?,
            ..Self::default()
        };
        let _compression_methods = split_vector::<1>(&mut body)?;
        let mut extensions = split_vector::<2>(&mut body)?;
        while let Some(&[high, low]) = extensions.split_off(..2) {
            let extension = Some(split_vector::<2>(&mut extensions)?);
            match u32::from(u16::from_be_bytes([high, low])) {
                MAX_FRAGMENT_LENGTH => return None,
                RENEGOTIATION_INFO if extension != Some(&[0]) => return None,
                ffi::SERVER_NAME => offer.server_name = extension,
                ffi::ALPN => offer.alpn = extension,
                ffi::SUPPORTED_VERSIONS => offer.supported_versions = extension,
                ffi::SUPPORTED_GROUPS => offer.supported_groups = extension,
                ffi::SIGNATURE_ALGORITHMS => offer.signature_algorithms = extension,
                ffi::KEY_SHARE => offer.key_share = extension,
                ffi::PADDING => offer.has_padding = true,
                ffi::ENCRYPT_THEN_MAC => offer.has_encrypt_then_mac = true,
                _ => {}
            }
        }
        (record.is_empty() && message.is_empty()).then_some(offer)
    }

    /// Returns the key type of the server's preferred suite of `split` mode, among those that the
    /// client can use with `keys`.
    pub fn select_split_key_type(
        &self,
        keys: &[HostKey],
        preferred_mac: MacAlgorithm,
    ) -> Option<KeyType> {
        let suite =
            list_split_suites(preferred_mac).find(|suite| self.can_use_suite(suite, keys))?;
        Some(suite.key_type)
    }

    fn can_use_suite(&self, suite: &SplitSuite, keys: &[HostKey]) -> bool {
        self.has_suite(&suite.id)
            && !(suite.key_type == KeyType::Ecdsa && self.rejects_ecdsa_with_cbc())
            && (keys.iter()).any(|key| key.key_type == suite.key_type && self.accepts_key(key))
    }

    /// Recognizes Emacs, which offers ECDSA with CBC but rejects it without encrypt-then-MAC. It differs
    /// from other users of GnuTLS by padding (apt, lftp), by that extension (wget), or by ALPN (libcurl).
    /// Its users also often disable TLS 1.3, with a setting that removes the padding.
    /// RSA for all of them would triple the cost of their handshakes.
    pub fn rejects_ecdsa_with_cbc(&self) -> bool {
        let may_ask_for_padding = self.has_padding
            || (self.key_share).is_some_and(|shares| shares.len() > MAX_PADDED_KEY_SHARE_LENGTH);
        self.has_encrypt_then_mac
            && self.alpn.is_none()
            && (may_ask_for_padding || self.supported_versions.is_none())
            && self.has_suite(&ECDSA_CCM_SUITE)
            && !self.has_suite(&SPLIT_SUITES[0].id)
    }

    fn has_suite(&self, id: &[u8; 2]) -> bool {
        self.cipher_suites.as_chunks().0.contains(id)
    }

    pub fn get_host_name(&self) -> Option<String> {
        // The list length (2 bytes), name type (1) and name length (2) precede the only name.
        let name = str::from_utf8(self.server_name?.get(5..)?).ok()?;
        Some(name.trim_end_matches('.').to_ascii_lowercase())
    }

    /// Selects the mode for a host that has certificates with `keys`.
    pub fn select_mode(&self, keys: &[HostKey]) -> Mode {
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
        let offers_split_suite = (SPLIT_SUITES.iter()).any(|suite| self.can_use_suite(suite, keys));
        if offers_tls_1_2 && offers_split_suite && allows_any(self.supported_groups, &ECDHE_GROUPS)
        {
            Mode::Split
        } else {
            Mode::Passthrough
        }
    }

    fn accepts_key(&self, key: &HostKey) -> bool {
        let signatures = match key.key_type {
            KeyType::Ecdsa => &ECDSA_SIGNATURES[..],
            KeyType::Rsa => &RSA_SIGNATURES,
        };
        allows_any(self.signature_algorithms, signatures)
            && key
                .group
                .is_none_or(|group| allows_any(self.supported_groups, &[group]))
    }
}

/// Whether an `extension` with a list of 2-byte IDs is absent or lists one of `ids`.
fn allows_any(extension: Option<&[u8]>, ids: &[[u8; 2]]) -> bool {
    extension.is_none_or(|list| list.as_chunks().0.iter().skip(1).any(|id| ids.contains(id)))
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

    const RSA: HostKey = HostKey {
        key_type: KeyType::Rsa,
        group: None,
    };
    const ECDSA: HostKey = HostKey {
        key_type: KeyType::Ecdsa,
        group: Some([0, 23]),
    };

    #[test]
    fn split_mode_needs_tls_1_2_and_a_suite_for_a_loaded_key_type() {
        let mut offer = ClientOffer {
            cipher_suites: &[0x13, 0x01, 0xc0, 0x13],
            ..Default::default()
        };
        assert_eq!(offer.select_mode(&[RSA]), Mode::Split);
        assert_eq!(offer.select_mode(&[ECDSA]), Mode::Passthrough);
        offer.supported_versions = Some(&[4, 3, 4, 3, 3]);
        assert_eq!(offer.select_mode(&[RSA]), Mode::Split);
        offer.supported_versions = Some(&[2, 3, 4]);
        assert_eq!(offer.select_mode(&[RSA]), Mode::Passthrough);
    }

    #[test]
    fn only_emacs_avoids_ecdsa_among_users_of_gnutls() {
        let emacs = ClientOffer {
            cipher_suites: &[0xc0, 0x2b, 0xc0, 0xac, 0xc0, 0x09, 0xc0, 0x2f, 0xc0, 0x13],
            supported_versions: Some(&[4, 3, 4, 3, 3]),
            has_padding: true,
            has_encrypt_then_mac: true,
            ..Default::default()
        };
        let select_key_type =
            |offer: &ClientOffer| offer.select_split_key_type(&[ECDSA, RSA], MacAlgorithm::Sha256);
        assert_eq!(select_key_type(&emacs), Some(KeyType::Rsa));
        assert_eq!(emacs.select_mode(&[ECDSA]), Mode::Passthrough);
        let apt = ClientOffer {
            has_padding: false,
            ..emacs
        };
        let wget = ClientOffer {
            has_encrypt_then_mac: false,
            ..emacs
        };
        for offer in [&apt, &wget] {
            assert_eq!(select_key_type(offer), Some(KeyType::Ecdsa));
        }
        let post_quantum_emacs = ClientOffer {
            key_share: Some(&[0; 1258]),
            ..apt
        };
        let tls_1_2_emacs = ClientOffer {
            supported_versions: None,
            ..apt
        };
        for offer in [&post_quantum_emacs, &tls_1_2_emacs] {
            assert_eq!(select_key_type(offer), Some(KeyType::Rsa));
        }
    }

    #[test]
    fn truncated_extensions_select_passthrough() {
        let offer = ClientOffer {
            cipher_suites: &[0x13, 0xc0, 0x13],
            server_name: Some(&[0, 9]),
            alpn: Some(&[0, 9, 200, 1]),
            supported_versions: Some(&[]),
            supported_groups: Some(&[0]),
            signature_algorithms: Some(&[]),
            ..Default::default()
        };
        assert_eq!(offer.get_host_name(), None);
        assert_eq!(offer.select_mode(&[RSA]), Mode::Passthrough);
    }
}
