# Growth curves on one machine

## Problem

Linear growth with workers had never been shown, because `splitkey-load` needs about 900 µs of CPU time per handshake, and ran out of cores first.

## A cheaper client

`experiments/growth/client.c` is a TLS 1.2 client whose X25519 public key is the base point. The shared secret is then the server's own public key, so the client does no curve arithmetic while the origin does all of its own.
It skips the certificate, and checks Finished, every MAC and every body. A handshake with one request costs it about 200 µs, mostly in the kernel. Replaying a recorded handshake was rejected: it fails at Finished, before any request.
