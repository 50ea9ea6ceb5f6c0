//! The host names for which an origin has only expired certificates.

use std::{collections::BTreeMap, sync::Arc};

use super::{FrameError, take_array};

/// Stands for every name that no other entry matches.
const DEFAULT_HOST: &str = "";
const MAX_PAYLOAD_LENGTH: usize = 256 << 10;

/// Returns the certificate names that match `host_name`, most specific first.
pub fn get_matching_names(host_name: &str) -> impl Iterator<Item = String> {
    let wildcard = (host_name.split_once('.').into_iter()).map(|(_, parent)| format!("*.{parent}"));
    std::iter::once(host_name.to_owned()).chain(wildcard)
}

/// Maps each name in an origin's certificates to whether it has expired. `None` if none has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostExpiry(Option<Arc<BTreeMap<String, bool>>>);

impl HostExpiry {
    pub fn new(mut hosts: BTreeMap<String, bool>, is_default_expired: bool) -> Self {
        hosts.insert(DEFAULT_HOST.into(), is_default_expired);
        let has_expired_host = hosts.values().any(|is_expired| *is_expired);
        Self(has_expired_host.then(|| Arc::new(hosts)))
    }

    pub fn has_expired_host(&self) -> bool {
        self.0.is_some()
    }

    /// `server_name` is in lower case, and empty if the client sent none.
    pub fn is_expired(&self, server_name: &str) -> bool {
        self.0.as_ref().is_some_and(|hosts| {
            let entry = get_matching_names(server_name).find_map(|name| hosts.get(&name));
            entry.or(hosts.get(DEFAULT_HOST)) == Some(&true)
        })
    }

    /// The default host is first, with an empty name.
    pub fn iterate_hosts(&self) -> impl DoubleEndedIterator<Item = (&String, &bool)> {
        self.0.iter().flat_map(|hosts| hosts.iter())
    }

    /// The default host is last, so the names that a full payload omits do not count as expired with it.
    pub fn encode_payload(&self) -> Vec<u8> {
        let mut payload = Vec::new();
        for (name, &is_expired) in self.iterate_hosts().rev() {
            if let Ok(length) = u8::try_from(name.len())
                && payload.len() < MAX_PAYLOAD_LENGTH
            {
                payload.extend([is_expired.into(), length]);
                payload.extend(name.as_bytes());
            }
        }
        payload
    }

    pub fn decode_payload(mut payload: &[u8]) -> Result<Self, FrameError> {
        let mut hosts = BTreeMap::new();
        while !payload.is_empty() {
            let &[is_expired, length] = take_array(&mut payload)?;
            let name = (payload.split_off(..usize::from(length))).ok_or(FrameError::Malformed)?;
            hosts.insert(String::from_utf8_lossy(name).into_owned(), is_expired != 0);
        }
        let is_default_expired = hosts.get(DEFAULT_HOST) == Some(&true);
        Ok(Self::new(hosts, is_default_expired))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exact_name_precedes_the_wildcard_and_the_default_host() {
        let payload = b"\x00\x03a.x\x00\x03*.y\x01\x03*.x\x01\x00";
        let expiry = HostExpiry::decode_payload(payload).unwrap();
        assert_eq!(expiry.encode_payload(), payload);
        assert_eq!(
            ["a.x", "b.x", "b.y", "a.b.y", ""].map(|name| expiry.is_expired(name)),
            [false, true, false, true, true]
        );
        assert!(HostExpiry::decode_payload(&payload[..4]).is_err());
    }

    #[test]
    fn payload_is_empty_without_an_expired_host_and_bounded_with_many() {
        let hosts = BTreeMap::from_iter((0..100_000).map(|index| (format!("{index:09}"), false)));
        assert!((HostExpiry::new(hosts.clone(), false).encode_payload()).is_empty());
        assert_eq!(HostExpiry::decode_payload(&[]), Ok(HostExpiry::default()));
        let payload = HostExpiry::new(hosts, true).encode_payload();
        assert!(payload.len() < 2 * MAX_PAYLOAD_LENGTH);
        assert!(!(HostExpiry::decode_payload(&payload).unwrap()).is_expired("000000000"));
    }
}
