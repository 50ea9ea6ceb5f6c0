# H200: one machine held every connection of a shared proxy

- **Found by:** a review, and then shown with paused downloads from one address.
- **Cause:** `max_connections` had no share for each client, and a paused reader has no timeout.
- **Fix:** with `allowed_networks`, an address gets three quarters. Its further connections are accepted and wait, so that they do not
  block the listener's backlog; beyond twice `max_connections` they are closed, which bounds the descriptors.
- **Rejected:** closing every connection above the share, which would fail a farm behind one NAT address where it used to wait. A timeout for paused readers would cut slow downloads.
- **Test:** `H200`.

## Two addresses

Two addresses together could still hold all connections. The proxy now accepts connections while it is full, and serves the address with the fewest first. If that address has less than
an equal share, a download that has accepted nothing for 10 s is reset at an address that has more. A slow reader with a large receive buffer can look paused, but is cut only then.
