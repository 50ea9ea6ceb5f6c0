//! Library functions that have no safe binding.

#![allow(unsafe_code)]

use std::{ffi::c_uint, ptr};

use foreign_types::ForeignTypeRef;
use openssl::{
    error::ErrorStack,
    ssl::{SslContextBuilder, SslRef, SslSessionRef},
    x509::X509Ref,
};

pub const SERVER_NAME: c_uint = 0;
pub const SUPPORTED_GROUPS: c_uint = 10;
pub const SIGNATURE_ALGORITHMS: c_uint = 13;
pub const ALPN: c_uint = 16;
pub const PADDING: c_uint = 21;
pub const ENCRYPT_THEN_MAC: c_uint = 22;
pub const SUPPORTED_VERSIONS: c_uint = 43;
pub const KEY_SHARE: c_uint = 51;

unsafe extern "C" {
    fn SSL_SESSION_get_max_fragment_length(session: *const openssl_sys::SSL_SESSION) -> u8;
}

/// Returns the body of a ClientHello extension. Outside the ClientHello callback it returns `None`.
pub fn get_extension(ssl: &SslRef, extension_type: c_uint) -> Option<&[u8]> {
    let (mut data, mut length) = (ptr::null(), 0);
    // SAFETY: the pointers are valid. On success `data` points to `length` bytes that `ssl` owns
    // until the handshake continues, which needs a mutable borrow.
    unsafe {
        let result = openssl_sys::SSL_client_hello_get0_ext(
            ssl.as_ptr(),
            extension_type,
            &mut data,
            &mut length,
        );
        (result == 1 && !data.is_null()).then(|| std::slice::from_raw_parts(data, length))
    }
}

/// Whether the client negotiated records shorter than 16 KiB (RFC 6066, section 4).
pub fn has_max_fragment_length(session: &SslSessionRef) -> bool {
    // SAFETY: the function only reads a field of the valid session.
    let code = unsafe { SSL_SESSION_get_max_fragment_length(session.as_ptr()) };
    (1..=4).contains(&code)
}

/// Appends to the chain of the certificate that was set last, not to that of other key types.
pub fn add_chain_certificate(
    builder: &mut SslContextBuilder,
    certificate: &X509Ref,
) -> Result<(), ErrorStack> {
    let (context, certificate) = (builder.as_ptr(), certificate.as_ptr().cast());
    // SAFETY: this is the macro `SSL_CTX_add1_chain_cert`, which takes its own reference.
    match unsafe {
        openssl_sys::SSL_CTX_ctrl(context, openssl_sys::SSL_CTRL_CHAIN_CERT, 1, certificate)
    } {
        1 => Ok(()),
        _ => Err(ErrorStack::get()),
    }
}

/// Lets the library choose a DHE group that matches the certificate's strength.
pub fn enable_automatic_dh_group(builder: &mut SslContextBuilder) {
    const SSL_CTRL_SET_DH_AUTO: std::ffi::c_int = 118;
    // SAFETY: this is the macro `SSL_CTX_set_dh_auto`, which only sets a field of the valid context.
    unsafe {
        openssl_sys::SSL_CTX_ctrl(builder.as_ptr(), SSL_CTRL_SET_DH_AUTO, 1, ptr::null_mut())
    };
}
