//! Ephemeral X25519 keys (RFC 7748).

#![allow(unsafe_code)]

use std::cell::RefCell;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_sys as ffi;
use zeroize::Zeroizing;

use super::{LANE_COUNT, ifma::Ifma};

const BASE_POINT: [u8; 32] = {
    let mut point = [0; 32];
    point[0] = 9;
    point
};

thread_local! {
    /// The rest of the last batch. No connection has used these keys.
    static UNUSED_KEYS: RefCell<Vec<EphemeralKey>> = const { RefCell::new(Vec::new()) };
}

/// Returns the number of keys for which [`EphemeralKey::agree_in_batch`] is fastest.
pub fn get_agreement_batch_size() -> usize {
    Ifma::detect().map_or(1, |_| LANE_COUNT)
}

/// A key for one agreement. It cannot be cloned or printed, and is zeroized on drop.
pub struct EphemeralKey {
    /// It is boxed so that moving the key leaves no copy.
    private_key: Box<Zeroizing<[u8; 32]>>,
    public_key: [u8; 32],
}

/// The result of an agreement. It is zeroized on drop.
pub struct SharedSecret(Box<Zeroizing<[u8; 32]>>);

impl SharedSecret {
    /// Returns `None` if the peer's key has a low order, so that the secret is zero.
    pub fn get_bytes(&self) -> Option<&[u8; 32]> {
        (verify_slices_are_equal(&**self.0, &[0; 32]).is_err()).then_some(&self.0)
    }
}

impl EphemeralKey {
    pub fn generate() -> Self {
        let Some(kernels) = Ifma::detect() else {
            let (mut private_key, mut public_key) =
                (Box::<Zeroizing<[u8; 32]>>::default(), [0; 32]);
            // SAFETY: both outputs have 32 bytes.
            unsafe { ffi::X25519_keypair(public_key.as_mut_ptr(), private_key.as_mut_ptr()) };
            return Self {
                private_key,
                public_key,
            };
        };
        UNUSED_KEYS.with_borrow_mut(|keys| {
            if keys.is_empty() {
                let mut scalars = Zeroizing::new([[0; 32]; LANE_COUNT]);
                aws_lc_rs::rand::fill(scalars.as_flattened_mut())
                    .expect("AWS-LC aborts instead of failing");
                let points =
                    kernels.run_ladders(&scalars.each_ref().map(|scalar| (scalar, &BASE_POINT)));
                keys.extend(scalars.iter().zip(points).map(|(scalar, public_key)| Self {
                    private_key: Box::new(Zeroizing::new(*scalar)),
                    public_key,
                }));
            }
            keys.pop().expect("a batch is not empty")
        })
    }

    pub fn get_public_key(&self) -> &[u8; 32] {
        &self.public_key
    }

    pub fn agree(self, peer_key: &[u8; 32]) -> SharedSecret {
        SharedSecret(Box::new(Zeroizing::new(match Ifma::detect() {
            Some(kernels) => kernels.run_ladder(&self.private_key, peer_key),
            None => multiply_with_library(&self.private_key, peer_key),
        })))
    }

    /// Returns the result of [`Self::agree`] for each key and peer's key.
    pub fn agree_in_batch(mut pairs: Vec<(Self, [u8; 32])>) -> Vec<SharedSecret> {
        let mut secrets = Vec::with_capacity(pairs.len());
        // All lanes together take the time of 2.3 single agreements.
        while let Some(kernels) = Ifma::detect().filter(|_| pairs.len() > 2) {
            let count = pairs.len().min(LANE_COUNT);
            let inputs = pairs[..count]
                .iter()
                .map(|(key, peer_key)| (&**key.private_key, peer_key));
            let outputs = Zeroizing::new(kernels.run_ladders(&Vec::from_iter(inputs)));
            secrets.extend(
                outputs[..count]
                    .iter()
                    .map(|output| SharedSecret(Box::new(Zeroizing::new(*output)))),
            );
            pairs.drain(..count);
        }
        secrets.extend(
            pairs
                .into_iter()
                .map(|(key, peer_key)| key.agree(&peer_key)),
        );
        secrets
    }
}

/// Returns zero for a `point` of low order.
pub(super) fn multiply_with_library(scalar: &[u8; 32], point: &[u8; 32]) -> [u8; 32] {
    let mut product = [0; 32];
    // SAFETY: all three arrays have 32 bytes.
    match unsafe { ffi::X25519(product.as_mut_ptr(), scalar.as_ptr(), point.as_ptr()) } {
        1 => product,
        _ => [0; 32],
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn keys_are_distinct_and_agree_in_batches_of_any_size() {
        let mut public_keys = HashSet::new();
        for count in 0..20 {
            let (mut pairs, mut expected) = (Vec::new(), Vec::new());
            for index in 0..count {
                let (key, peer_scalar) = (EphemeralKey::generate(), rand::random());
                assert!(public_keys.insert(key.public_key));
                if index % 5 == 3 {
                    expected.push(None);
                    pairs.push((key, [0; 32]));
                } else {
                    expected.push(Some(multiply_with_library(&peer_scalar, &key.public_key)));
                    pairs.push((key, multiply_with_library(&peer_scalar, &BASE_POINT)));
                }
            }
            let secrets = EphemeralKey::agree_in_batch(pairs);
            assert_eq!(
                Vec::from_iter(secrets.iter().map(|secret| secret.get_bytes().copied())),
                expected
            );
        }
    }
}
