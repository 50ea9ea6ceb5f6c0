//! The TLS 1.2 pseudorandom function, as provider-kdf(7) and EVP_KDF-TLS1_PRF(7) specify it.

use std::ffi::c_int;

use aws_lc_rs::tls_prf::{P_SHA256, P_SHA384, Secret};
use openssl_sys::OSSL_PARAM;

use super::{Dispatch, Unused, create_object, free_object, iterate_parameters, write_secret};

/// The IDs are `OSSL_FUNC_KDF_*`. The context is empty, because the handshake passes every
/// parameter to the derivation itself.
pub(super) const FUNCTIONS: &[Dispatch] = dispatch_table! {
    /* NEWCTX */ 1 => create_object::<()>,
    /* FREECTX */ 3 => free_object::<()>,
    /* DERIVE */ 5 => derive_key,
};

unsafe extern "C" fn derive_key(
    _context: Unused,
    output: *mut u8,
    length: usize,
    parameters: *const OSSL_PARAM,
) -> c_int {
    // SAFETY: OpenSSL passes a parameter array and `length` writable bytes.
    unsafe {
        compute_prf(iterate_parameters(parameters), length)
            .map_or(0, |key| write_secret(key.as_ref(), output, length))
    }
}

fn compute_prf<'a>(
    parameters: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    length: usize,
) -> Option<Secret> {
    let (mut algorithm, mut secret, mut seed) = (None, None, Vec::with_capacity(128));
    for parameter in parameters {
        match parameter {
            (b"digest", b"SHA2-256") => algorithm = Some(&P_SHA256),
            (b"digest", b"SHA2-384") => algorithm = Some(&P_SHA384),
            (b"secret", value) => secret = Some(value),
            // The first seed is the label.
            (b"seed", value) => seed.extend_from_slice(value),
            (b"properties", _) => {}
            _ => return None,
        }
    }
    let secret = Secret::new(algorithm?, secret?).ok()?;
    secret.derive(b"", &seed, length).ok()
}
