# H200: one machine held every connection of a shared proxy

- **Found by:** a review, and then shown with paused downloads from one address.
- **Cause:** `max_connections` had no share for each client, and a paused reader has no timeout.
- **Fix:** with `allowed_networks`, an address gets three quarters. Its further connections are accepted and wait, so that they do not
  block the listener's backlog; beyond twice `max_connections` they are closed, which bounds the descriptors.
- **Rejected:** closing every connection above the share, which would fail a farm behind one NAT address where it used to wait. A timeout for paused readers would cut slow downloads.
- **Limit:** two addresses together can still hold all connections.
- **Test:** `H200`.

## Still open

`test_two_machines_hold_all_connections.py` shows the limit as an expected failure. Untried: close the heaviest address's paused download for a waiting client.
