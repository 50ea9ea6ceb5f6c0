# Enrolling, renewing and revoking nodes

## Problem

Hundreds of edges run by other people need credentials that expire without anyone visiting them, and an
edge must not be able to widen its own. These choices were made by analysis; none is on a timed path.

## Enrollment

| Option | Verdict |
|---|---|
| A join token that the edge exchanges for a certificate | Needs an endpoint without client certificates on the origins, and replicated token state |
| The edge sends a signing request | Two exchanges between people per edge |
| `enroll` writes the key, certificate and configuration offline | Chosen. The site learns the edge's key, which gives it nothing that its CA key does not |

## Renewal

An origin signs a new certificate with the role, name, key and lifetime of the one that authenticated
the connection. The request has no fields, so there is nothing to validate. This puts the CA key on the
origins, which already hold the site's keys. Renewal starts after a third of the lifetime, so that with
the default year an edge can be off for eight months.

The design has to guard against three failures:

- A pooled connection outlives the certificate that opened it. The handler checks the expiry again, and
  the client renews over a new connection.
- The listener checks revocation against the last applied state, which is empty just after a restart.
  The handler takes a read barrier.
- The certificate library signs with any key that it is given. An origin with the wrong
  `ca_private_key` would have replaced each node's good certificate with an invalid one, months after the
  mistake. An origin now refuses to start if the key does not match the CA's certificate.

## Revocation

Revocation is by name, in the replicated catalog, so it covers every renewal of a certificate and needs no
list distribution. Because any name can be revoked, a mistyped one would print success and leave the
edge connected; `revoke` therefore refuses a name that no origin has heard from, unless forced.

The listener checks the last applied state, which is empty or old after a restart. That was first thought
to matter only for renewal. But an origin restarted with an empty disk and no quorum listed a revoked edge
as `up` within a second, and a restarted edge served it segments until its first membership snapshot.

| Option | Verdict |
|---|---|
| A read barrier for each heartbeat and fill | A lost quorum would stop the fills that responses in progress need |
| Refuse every edge connection until the first quorum | Clients would get a reset instead of an authentic 503 |
| Barriers for heartbeats and fills until one has succeeded | Chosen. Relay links need no more, because each response takes a barrier. Until then, `status` shows no edge for that origin |

An edge likewise accepts no peer before its first snapshot. An origin that stays up but is cut off during
a revocation still serves fill to that edge until it rejoins; the content is public.

Only edges can be revoked. A leaked origin includes the CA key, so it needs a new CA anyway. Revoking a
publisher would be useful and is not built.

## The site's certificate

`doctor` evaluates CAA as a CA would: it climbs to the first name with any CAA record, so a lone `iodef`
record hides a strict parent and fails the check. It cannot know who controls a CNAME's target, and
guessing from the domain suffix would pass a subdomain delegated to an edge operator. Every CNAME on
the way up therefore fails unless `--own-zone` covers its target. A failed query fails the check too.
