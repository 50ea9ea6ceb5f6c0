//! Ephemeral X25519: the parts of provider-keymgmt(7) and provider-keyexch(7) that a server uses.

use std::{ffi::c_int, ptr, sync::Arc};

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use openssl_sys::{OSSL_PARAM, OSSL_PARAM_locate};

use super::{Dispatch, Unused, create_object, free_object, iterate_parameters, write_secret};

const KEY_LENGTH: usize = 32;

const OSSL_KEYMGMT_SELECT_PRIVATE_KEY: c_int = 1;
const OSSL_KEYMGMT_SELECT_PUBLIC_KEY: c_int = 2;
const OSSL_KEYMGMT_SELECT_KEYPAIR: c_int = 3;

/// The IDs are `OSSL_FUNC_KEYMGMT_*`.
pub(super) const KEY_FUNCTIONS: &[Dispatch] = dispatch_table! {
    /* NEW */ 1 => create_object::<Key>,
    /* GEN_INIT */ 2 => start_generation,
    /* GEN_SET_PARAMS */ 4 => set_generation_parameters,
    /* GEN_SETTABLE_PARAMS */ 5 => list_generation_parameters,
    /* GEN */ 6 => generate_key,
    /* GEN_CLEANUP */ 7 => free_object::<c_int>,
    /* FREE */ 10 => free_object::<Key>,
    /* GET_PARAMS */ 11 => get_key_parameters,
    /* GETTABLE_PARAMS */ 12 => list_key_parameters,
    /* SET_PARAMS */ 13 => set_key_parameters,
    /* SETTABLE_PARAMS */ 14 => list_key_parameters,
    /* HAS */ 21 => has_components,
    /* DUP */ 44 => copy_components,
};

/// The IDs are `OSSL_FUNC_KEYEXCH_*`.
pub(super) const EXCHANGE_FUNCTIONS: &[Dispatch] = dispatch_table! {
    /* NEWCTX */ 1 => create_object::<Exchange>,
    /* INIT */ 2 => set_own_key,
    /* DERIVE */ 3 => derive_secret,
    /* SET_PEER */ 4 => set_peer_key,
    /* FREECTX */ 5 => free_object::<Exchange>,
};

unsafe extern "C" {
    fn OSSL_PARAM_set_octet_string(
        parameter: *mut OSSL_PARAM,
        value: *const u8,
        length: usize,
    ) -> c_int;
}

#[derive(Default)]
struct Key {
    private_key: Option<Arc<PrivateKey>>,
    public_key: Option<[u8; KEY_LENGTH]>,
}

#[derive(Default)]
struct Exchange {
    private_key: Option<Arc<PrivateKey>>,
    peer_key: Option<[u8; KEY_LENGTH]>,
}

extern "C" fn start_generation(_provider: Unused, selection: c_int, _: Unused) -> Box<c_int> {
    Box::new(selection)
}

/// The handshake sets only the group's name, which is also the algorithm's.
extern "C" fn set_generation_parameters(_generation: Unused, _parameters: Unused) -> c_int {
    1
}

/// OpenSSL requires this function, but the handshake does not use its result.
extern "C" fn list_generation_parameters(_generation: Unused, _: Unused) -> *const OSSL_PARAM {
    ptr::null()
}

/// OpenSSL requires this function, but the handshake does not use its result.
extern "C" fn list_key_parameters(_provider: Unused) -> *const OSSL_PARAM {
    ptr::null()
}

extern "C" fn generate_key(selection: &c_int, _callback: Unused, _: Unused) -> Option<Box<Key>> {
    // TLS 1.3 generates only parameters, as the container of the client's share.
    if selection & OSSL_KEYMGMT_SELECT_KEYPAIR == 0 {
        return Some(Box::default());
    }
    let private_key = PrivateKey::generate(&X25519).ok()?;
    let public_key = private_key.compute_public_key().ok()?;
    Some(Box::new(Key {
        public_key: Some(public_key.as_ref().try_into().ok()?),
        private_key: Some(Arc::new(private_key)),
    }))
}

unsafe extern "C" fn get_key_parameters(key: &Key, parameters: *mut OSSL_PARAM) -> c_int {
    // SAFETY: OpenSSL passes a parameter array, and its setter checks the type and the capacity.
    unsafe {
        let parameter = OSSL_PARAM_locate(parameters, c"encoded-pub-key".as_ptr());
        match &key.public_key {
            _ if parameter.is_null() => 1,
            Some(value) => OSSL_PARAM_set_octet_string(parameter, value.as_ptr(), value.len()),
            None => 0,
        }
    }
}

unsafe extern "C" fn set_key_parameters(key: &mut Key, parameters: *const OSSL_PARAM) -> c_int {
    // SAFETY: OpenSSL passes a parameter array.
    for (name, value) in unsafe { iterate_parameters(parameters) } {
        let (b"encoded-pub-key", Ok(public_key)) = (name, value.try_into()) else {
            return 0;
        };
        (key.private_key, key.public_key) = (None, Some(public_key));
    }
    1
}

extern "C" fn has_components(key: Option<&Key>, selection: c_int) -> c_int {
    c_int::from(key.is_some_and(|key| {
        (selection & OSSL_KEYMGMT_SELECT_PRIVATE_KEY == 0 || key.private_key.is_some())
            && (selection & OSSL_KEYMGMT_SELECT_PUBLIC_KEY == 0 || key.public_key.is_some())
    }))
}

/// TLS 1.2 copies only parameters, as the container of the client's share. Keys cannot be copied.
extern "C" fn copy_components(_key: Unused, selection: c_int) -> Option<Box<Key>> {
    (selection & OSSL_KEYMGMT_SELECT_KEYPAIR == 0).then(Box::default)
}

extern "C" fn set_own_key(exchange: &mut Exchange, key: &Key, _parameters: Unused) -> c_int {
    exchange.private_key = key.private_key.clone();
    exchange.private_key.is_some().into()
}

extern "C" fn set_peer_key(exchange: &mut Exchange, key: &Key) -> c_int {
    exchange.peer_key = key.public_key;
    exchange.peer_key.is_some().into()
}

unsafe extern "C" fn derive_secret(
    exchange: &Exchange,
    output: *mut u8,
    output_length: *mut usize,
    capacity: usize,
) -> c_int {
    // SAFETY: `output_length` is an output argument.
    unsafe { output_length.write(KEY_LENGTH) };
    if output.is_null() {
        return 1;
    }
    let (Some(private_key), Some(peer_key)) = (&exchange.private_key, exchange.peer_key) else {
        return 0;
    };
    // The library rejects a point of small order, whose shared secret is zero.
    let peer_key = UnparsedPublicKey::new(&X25519, peer_key);
    let result = agree(private_key, peer_key, (), |secret| {
        // SAFETY: a non-null `output` has `capacity` writable bytes.
        Ok(unsafe { write_secret(secret, output, capacity) })
    });
    result.unwrap_or(0)
}
