# X91: a join token survived the rotation of a leaked CA

- **Found by:** an independent test (a model) of [joining](../partner-edges.md).
- **Symptom:** a token that was issued under the old CA got an edge's certificate from the new one after `rotate-ca finish`, for up to 7 days. Whoever has the old key can sign an administrator's certificate under any name, and so issue such a token.
- **Cause:** the token pins the CA, but only its holder checks that. The origin checked only that the author's name was not revoked.
- **Fix:** the invitation stores the hash of its author's CA, and only that CA redeems it. Accepting any trusted CA would leave the time between `reissue` and `finish`.
- **Test:** `X91`, which fails without the fix.
