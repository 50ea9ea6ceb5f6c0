# W1322: squid keeps a permanent redirect that the site has removed

- **Found by:** an independent test (a model). Release 0.5.0 fails too.
- **Symptom:** a URL that had a 301 or 308 became a file or a listing, in the second of a request through a default squid 5.7. squid answered all later requests with the redirect.
  At a busy URL there is always such a request. A directory that a publish replaces with a file has the same effect.
- **Cause:** squid stores a permanent redirect despite `no-cache`, and revalidates it with its `Date`. A URL's new `Last-Modified` exceeds those of its earlier content,
  but can equal the `Date` of its last redirect (`serve_file` in crates/http/src/selection/file.rs). The origin then answers 304.
- **Fix:** redirects have `Cache-Control: no-store`, even where the settings give another value: with `max-age`, squid revalidates in the same way once that has passed. This also fixes [H1323](h1323-squid-refuses-changed-redirect.md).
- **Rejected, untried:** an `ETag` or a fixed `Last-Modified` on redirects would let caches keep them, but a client that follows the redirect could save it as its file's.
- **Cost:** none by default, because each request was a revalidation already. A site can no longer have its redirects cached. An entry that squid stored from 0.5.0 is replaced by the next response that is not a 304 or a 412.
- **Test:** `W1322`, and the 301 in the unit test of configured fields.
