# W613: a restarted edge answered 301 for a host in `plain_http`

- **Found by:** an independent test (a model).
- **Symptom:** while two of five origins were silent, port 80 sent the permanent redirect to HTTPS for about a second after a restart.
- **Cause:** the edge asked one origin after another for the table, 2 s each, and after 3 s took a missing table for an empty one.
- **Fix:** the first fetch asks all contacts at once, and later ones add an origin every 500 ms. Without a table, the port answers 503.
- **Cost:** an edge that has reached no origin no longer redirects to HTTPS, where it could serve nothing either.
- **Test:** `W613`.
