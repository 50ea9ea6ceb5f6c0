//! Sans-I/O server-direction TLS 1.2 record layer with split keys.
