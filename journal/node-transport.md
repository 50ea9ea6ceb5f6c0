# Transport between nodes

## Problem

Nodes exchange five kinds of traffic: relay frames, consensus, fill, heartbeats and the admin API.
Each needs mutual TLS and a role check. One missed check lets an edge publish.

## Options

| Option | For | Against |
|---|---|---|
| One port per service | Firewalls can separate them | Five listeners, five role checks, five addresses per node to configure |
| Everything as frames on the relay link | One connection | A megabyte of fill queues ahead of a 200-byte response; we would write our own RPC layer |
| Everything on HTTP/2 | All plumbing is a library | A stream and several task wake-ups per client request, inside a budget of 14 µs per request |
| One port, three ALPN identifiers (chosen) | Roles are checked in one function; hot paths get raw streams; the rest gets hyper and axum | The admin API shares the port that edges reach |

These were argued, not measured. The ALPN identifier carries the format version, so an unknown
version is refused by name during the handshake and needs no frame of its own.

## Identity

The role is part of the certificate's only DNS name, `NAME.ROLE.splitkey.invalid`. The TLS library's
ordinary name check therefore verifies the role of a server, with no custom verifier. The role is
parsed from the right, and a test enrols an edge named `a.origin` to show that it stays an edge.

## Wrong guesses

- `rcgen::KeyPair::generate()` was assumed to give P-256. In 0.14.12 it gives P-384, which showed up
  as a slow nginx in the handshake benchmark. Every caller that matters now names the curve.
- hyper-util's pooled client looked like the obvious RPC client, but its connector sees only a URI,
  and a peer has both an address and a name to verify. A map from endpoint to one HTTP/2 connection
  is 30 lines. The connection is made in its own task: otherwise a caller whose timeout is shorter
  than two round trips would cancel every attempt and never connect.
