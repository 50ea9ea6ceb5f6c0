//! HMAC and AES-CBC for batches of TLS records.
