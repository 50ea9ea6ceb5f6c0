# Identity comes from enrolment

## Problem

At 0bbc685 an edge's region and addresses were whatever its heartbeats said, only edges could be revoked, every
publisher was an administrator, and the remedy for a leaked key stopped the site.

## Where the placement lives

| Option | For | Against |
|---|---|---|
| Only in the catalog | One place; easy to change | `enroll` is documented to work without any node, also before the bootstrap |
| Only in the certificate | Works offline | A change needs the edge's cooperation, and its old certificate stays valid for a year |
| Certificate, overridden by the catalog (chosen) | Both | Two places, and a rule of precedence |

The grant is JSON in the subject's `description` attribute. A private extension needs an OID, and the UUID arc has
128-bit components that rcgen cannot write. A second subject alternative name would make released nodes refuse new edges.

Old certificates have no placement. Importing the `edge.toml` files of the site's directory would be authoritative,
but an operator who skips the step stays exposed, and addresses may have been edited since. The first announcement
after the upgrade is pinned instead: no step is needed, and a malicious edge gets one choice, which `status` shows.

## Publishers

A publisher's scope as a mere attribute fails open twice: a released origin ignores it, and drops it on renewal. So a scoped
publisher has a role label of its own, which released nodes reject, and which no route allows unless it lists it.
Released publisher certificates keep their label and their powers, and are now called administrators.

## Revocation

Other roles share the list of revoked edges, as `ROLE/NAME`, so snapshots, heartbeats and read groups needed no change.
After a full restart the log is not applied until there is a quorum, and `recover --accept-data-loss` works exactly
then: a revoked administrator could have used it. Each origin therefore also keeps the list in a file.

## Rotation

- *Distribute the new CA through renewal.* It needs no copying to 300 edges, but the reason to rotate is a leaked CA key, and
  renewal would then move the attacker's certificates, of any name, to the new CA. Rejected; renewal now refuses a
  certificate of another CA.
- *Tell the CAs apart by the authority key identifier.* Whoever has the old key writes that field. The listener verifies the
  signature against each CA instead.
- *New keys for edges too.* A manifest names the key of the relay link that carried it, and links outlive a reload, so digest
  clients would have rejected the edge. Edges keep their keys; a leaked one is revoked by name.
- *Close relay links of the old CA.* It would cut downloads, to take from an attacker only what every edge has.

## DNS

A wildcard UDP socket replies from the address that the routing table picks. Binding each interface address, as BIND does,
misses addresses that appear later, so the server reads `IP_PKTINFO` through quinn-udp. certbot's RFC 2136 plugin does not follow
a CNAME, but it finds a zone that begins at `_acme-challenge`, so the guide delegates that name with an NS record.

## A leaked origin that keeps running

At 8e5b3ee an edge took membership and revocations from one origin until a heartbeat to it failed. A removed origin keeps answering
and never learns of its own revocation, so 2 to 7 of 11 edges kept accepting a revoked edge. A DNS server had the same flaw. Outgoing
connections were checked only at their handshake, so 2 of 11 edges still relayed to that origin 75 s after `rotate-ca finish`.

| Option | Result |
|---|---|
| A removed origin refuses heartbeats | Rejected: a leaked origin need not cooperate |
| Take the membership from every origin | Rejected: eight times the snapshots, for a list that is almost always empty |
| Long-poll every origin for its revocations, and take the union | Chosen. A malicious origin can revoke honest names until edges restart, as it could before for an eighth of them |

Every outgoing connection now comes with a task that fails its socket when the peer is revoked or its CA is dropped. Closing all
relay links of the old CA would cut every download, because links to honest origins also predate the rotation. So the edge makes one new
handshake with the same socket address, and keeps the link if that proves the same name under a trusted CA.

## Enrolling a name again

The documented renewal wrote the default grant, which widened a publisher to `/`. Origins do not know a publisher's prefixes, and its
directory may have been written elsewhere, so `enroll` keeps each name's latest certificate. A name that 8e5b3ee enrolled outside the
site's directory looks new; the output therefore states the grant.
