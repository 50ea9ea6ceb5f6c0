# H122: H117 remained if the retired name was listed first

- **Found by:** the caches tester (a model). No release has the bug.
- **Symptom:** after a site's old name expired, 24 of 60 requests for the new one got 503.
- **Cause:** an origin announced an expired first name as "catching up", so edges avoided it for every name.
- **Fix:** an origin lists its expired names in a HostExpiry frame, and the edge chooses by the name in the ClientHello. Each worker of a large edge also links to origins that are valid for each name. This replaces the fixes of H98, H108 and H117.
- **Rejected:**
  - Counting a name only if a peer has a valid certificate for it. A retired name's certificates expire at different times, and until the last does, one origin would get all clients (`--staggered`).
  - Refusing such a handshake at the origin. An edge retries only once, which is too few with two expired origins.
- **Cost:** a new frame, which an edge asks for with bit 59 of its pings. Edges of 0.3.0 keep using an expired origin, as in that release. While any name has expired, an edge parses every ClientHello.
- **Test:** `H122`, which fails without the fix.
