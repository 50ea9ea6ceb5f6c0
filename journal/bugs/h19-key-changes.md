# H19: new keys failed digest downloads

**Found by** the operations, clients and follow-up testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| After an edge reloaded a new key, `get` exited with 3 | A manifest names the key with which its relay link began | The edge replaces its links. A client fetches up to three more manifests before it reports tampering |
| Restarts of an origin and an edge voided a fresh token | The new edge process could fetch only running processes' token keys | An edge saves the public keys in `token-keys-1` |

**Cost.** A wrong key is reported up to 1.4 s later. A client of 0.3.0 can still fail once on a connection from before the reload.
Between two edge processes, a token's age follows the wall clock.

**Test.** `H19`.
