//! An OpenSSL provider (see provider(7)) that gives OpenSSL's handshake two of AWS-LC's primitives,
//! which are several times faster than its own. journal/tls-library.md has the measurements.
//!
//! OpenSSL calls each function of a dispatch table with the arguments that its ID specifies in
//! `<openssl/core_dispatch.h>`. That is the safety contract of every callback in this module.

#![allow(unsafe_code)]

/// Builds an `OSSL_DISPATCH` array from function IDs and functions.
macro_rules! dispatch_table {
    ($($id:expr => $function:expr,)*) => {
        &[
            $(Dispatch { id: $id, function: $function as *const () },)*
            Dispatch { id: 0, function: std::ptr::null() },
        ]
    };
}

mod prf;
mod x25519;

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr,
    sync::Once,
};

use openssl::{
    error::ErrorStack,
    provider::Provider,
    ssl::{SslContextBuilder, SslMethod},
};
use openssl_sys::{OSSL_LIB_CTX, OSSL_PARAM, SSL_CTX, SSL_METHOD};

const NAME: &CStr = c"aws_lc";

const OSSL_FUNC_PROVIDER_QUERY_OPERATION: c_int = 1027;
const OSSL_OP_KDF: c_int = 4;
const OSSL_OP_KEYMGMT: c_int = 10;
const OSSL_OP_KEYEXCH: c_int = 11;

/// `OSSL_DISPATCH`.
#[repr(C)]
struct Dispatch {
    id: c_int,
    function: *const (),
}

/// `OSSL_ALGORITHM`.
#[repr(C)]
struct Algorithm {
    names: *const c_char,
    properties: *const c_char,
    functions: *const Dispatch,
    description: *const c_char,
}

/// An argument that the callback ignores.
type Unused = *const c_void;

unsafe extern "C" {
    fn OSSL_PROVIDER_add_builtin(
        library: *mut OSSL_LIB_CTX,
        name: *const c_char,
        initialize: unsafe extern "C" fn(Unused, Unused, *mut *const Dispatch, Unused) -> c_int,
    ) -> c_int;
    fn EVP_set_default_properties(library: *mut OSSL_LIB_CTX, query: *const c_char) -> c_int;
    fn SSL_CTX_new_ex(
        library: *mut OSSL_LIB_CTX,
        query: *const c_char,
        method: *const SSL_METHOD,
    ) -> *mut SSL_CTX;
}

/// Creates a server context that prefers this provider's algorithms.
pub fn create_server_context() -> Result<SslContextBuilder, ErrorStack> {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(register_provider);
    let method = SslMethod::tls_server().as_ptr();
    // SAFETY: null selects the default library context. The builder takes the only reference.
    unsafe {
        match SSL_CTX_new_ex(ptr::null_mut(), c"?provider=aws_lc".as_ptr(), method) {
            context if context.is_null() => Err(ErrorStack::get()),
            context => Ok(SslContextBuilder::from_ptr(context)),
        }
    }
}

fn register_provider() {
    openssl::init();
    // Every other user in the process keeps OpenSSL's algorithms. X25519MLKEM768 is one of them,
    // and needs key operations that this provider lacks.
    // SAFETY: null selects the default library context, and the strings are static.
    let is_registered = unsafe {
        EVP_set_default_properties(ptr::null_mut(), c"?provider=default".as_ptr()) == 1
            && OSSL_PROVIDER_add_builtin(ptr::null_mut(), NAME.as_ptr(), initialize_provider) == 1
    };
    assert!(is_registered, "{}", ErrorStack::get());
    let provider = Provider::try_load(None, &NAME.to_string_lossy(), true);
    std::mem::forget(provider.expect("the provider is built in"));
}

unsafe extern "C" fn initialize_provider(
    _core: Unused,
    _core_functions: Unused,
    functions: *mut *const Dispatch,
    _provider_context: Unused,
) -> c_int {
    const FUNCTIONS: &[Dispatch] = dispatch_table! {
        OSSL_FUNC_PROVIDER_QUERY_OPERATION => get_algorithms,
    };
    // SAFETY: `functions` is an output argument.
    unsafe { functions.write(FUNCTIONS.as_ptr()) };
    1
}

unsafe extern "C" fn get_algorithms(
    _provider: Unused,
    operation: c_int,
    no_cache: *mut c_int,
) -> Option<&'static [Algorithm; 2]> {
    const fn build_list(names: &'static CStr, functions: &'static [Dispatch]) -> [Algorithm; 2] {
        const END: Algorithm = Algorithm {
            names: ptr::null(),
            properties: ptr::null(),
            functions: ptr::null(),
            description: ptr::null(),
        };
        let algorithm = Algorithm {
            names: names.as_ptr(),
            properties: c"provider=aws_lc".as_ptr(),
            functions: functions.as_ptr(),
            ..END
        };
        [algorithm, END]
    }
    // SAFETY: `no_cache` is an output argument.
    unsafe { no_cache.write(0) };
    match operation {
        OSSL_OP_KDF => Some(&const { build_list(c"TLS1-PRF", prf::FUNCTIONS) }),
        OSSL_OP_KEYMGMT => Some(&const { build_list(c"X25519", x25519::KEY_FUNCTIONS) }),
        OSSL_OP_KEYEXCH => Some(&const { build_list(c"X25519", x25519::EXCHANGE_FUNCTIONS) }),
        _ => None,
    }
}

extern "C" fn create_object<T: Default>(_provider: Unused) -> Box<T> {
    Box::default()
}

extern "C" fn free_object<T>(_object: Option<Box<T>>) {}

/// Iterates over the names and values of an `OSSL_PARAM` array.
///
/// # Safety
///
/// `parameters` is null or a terminated array whose names and values are readable during `'a`.
unsafe fn iterate_parameters<'a>(
    mut parameters: *const OSSL_PARAM,
) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
    std::iter::from_fn(move || {
        // SAFETY: the caller guarantees the array, and iteration stops at its terminator.
        unsafe {
            let parameter = parameters.as_ref().filter(|next| !next.key.is_null())?;
            parameters = parameters.add(1);
            let value = ptr::slice_from_raw_parts(parameter.data.cast(), parameter.data_size);
            let name = CStr::from_ptr(parameter.key).to_bytes();
            Some((name, value.as_ref().unwrap_or_default()))
        }
    })
}

/// Copies `secret` to `output` and returns 1, or returns 0 if it exceeds `capacity`.
///
/// # Safety
///
/// `output` is valid for writes of `capacity` bytes.
unsafe fn write_secret(secret: &[u8], output: *mut u8, capacity: usize) -> c_int {
    if secret.len() > capacity {
        return 0;
    }
    // SAFETY: the length is within `capacity`.
    unsafe { output.copy_from(secret.as_ptr(), secret.len()) };
    1
}
