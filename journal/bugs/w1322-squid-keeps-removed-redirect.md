# W1322: squid keeps a permanent redirect that the site has removed (open)

- **Found by:** an independent test (a model). Release 0.5.0 fails too.
- **Symptom:** a URL that had a 301 or 308 became a file or a listing, in the second of a request through a default squid 5.7. squid answered all later requests with the redirect.
  At a busy URL there is always such a request. A directory that a publish replaces with a file has the same effect.
- **Cause:** squid stores a permanent redirect despite `no-cache`, and revalidates it with its `Date`. A URL's new `Last-Modified` exceeds those of its earlier content,
  but can equal the `Date` of its last redirect (`serve_file` in crates/http/src/selection/file.rs). The origin then answers 304.
- **Untried remedy:** `no-store` on redirects, which would also fix [H1323](h1323-squid-refuses-changed-redirect.md).
- **Test:** `W1322`, an expected failure.
