# Serving the same site as nginx

## Problem

A cutover broke everything but package downloads: `pip install -i URL/simple` got a listing instead of `index.html`, and there
were no roots per host name, redirects or configurable headers.

## Where the settings live

| Option | Result |
|---|---|
| Each origin's configuration file | One edge uses several origins, so a client would see both versions during a change, or for ever after a typing error |
| A file in the published tree | Whoever publishes one archive, or its upstream, could redirect the whole site, and a rollback would revert HSTS |
| **TOML text in the catalog, outside the generations** | Chosen. The read barrier covers it. Each worker parses it once per change |

Locations are a hash map by prefix, so a request costs one lookup per path segment, and none without locations.

## Dates that are not unique

The catalog guarantees that one *catalog path* never has one date for two contents. Two features map one URL to several
catalog paths.

- **`DIRECTORY/`** is a listing or `index.html`. The first release served the listing with the date of the publish that
  added the index, which is the index's date too, so `If-Modified-Since` would have kept the listing after an upgrade.
- **A changed root.** Two snapshots that were published together have equal dates and no history.

Raising the date would lose the upstream modification time, and mirrors would transfer those files again. Instead the date is
sent but validates nothing, and the resume guard applies. For roots that is limited to paths at which a former root has held
other content, for which the catalog keeps each host's roots. The `ETag` works throughout; pip, uv and browsers send it.
That was not enough: see [url-history.md](url-history.md).

## TLS clients

The mode was chosen from the suites alone, and choosing `split` caps the version at TLS 1.2. A client with only
`X25519MLKEM768` then failed. So did `--curves X25519` against an ECDSA certificate, because TLS 1.2 needs the certificate's
curve among the client's groups. The selection now checks groups and signature algorithms per certificate.

Clients without ECDHE get DHE. RSA key exchange stays off although nginx offers it by default: every edge can send unlimited
handshakes and time them closely, and a padding oracle would give it signatures with the site's key.

The library hides its read sequence number, so the origin assumed that Finished was one record. It now counts the records
that the library reads after ChangeCipherSpec.

## Port 80

The edge answers by itself. Relaying plain HTTP to an origin would spend uplink on a response that the edge can forge anyway.

## Files as users type them

Of 25 variants of a settings file, such as other line endings, a byte order mark and other scripts, none crashed. These went wrong, the first two found by reading:

| Input | At first | Now |
|---|---|---|
| `prefix = "/old%20isos"`, copied from a URL like the `redirect` beside it | Matched nothing | Decoded like a request's path |
| `prefix = "/daily/*"`, or a `path` with a query | Matched nothing | Refused |
| An empty file, as a failed `splitkey settings >FILE` leaves | Removed all settings, which have no history | Refused; a comment alone removes them |
| A field value that is not ASCII | "failed to parse header value" | The message names the cause |
| A path in another Unicode normalization form | Matches nothing | Unchanged: names are bytes, and both forms may be published |

## Other kinds of repository

OCI registries, npm and PyPI's JSON index needed two general settings: fields by path pattern, and index names.

| Question | Chosen | Instead of |
|---|---|---|
| Patterns | Globs, with the library that `publish --exclude` uses | Regular expressions, which no case needed |
| Precedence | Patterns after prefixes, in file order | By literal prefix, where `/**/*.json` would lose to every longer prefix |
| A variant's type | The rules of its own path, so that one `pattern` serves both the file and its directory | A second table of types inside `index` |
| No acceptable variant | The first | 406, which would break a client with an unusual `Accept` |
| Charset | On text types that cannot declare their own | On HTML too, where the field would override `<meta charset>` |

While an origin runs 0.2.0, settings with the new keys are refused: that origin would answer 500 to everything.
