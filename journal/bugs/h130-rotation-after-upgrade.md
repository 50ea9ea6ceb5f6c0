# H130: a CA rotation stalls the downloads of a replaced 0.3.0 edge

- **Found by:** the procedures tester (a model). Release 0.3.0 fails too.
- **Symptom:** after an upgrade in place and a rotation within `drain_timeout`, an uncached download stalled at 10 of 60 MiB.
- **Cause:** a replaced process of release 0.3.0 never reloads its credential.
- **Why no origin can fix it:** that process trusts only the old CA, and has only its certificate. After `finish`, an origin that served it would break CRED-4. The download cannot pass to the successor either, because the old binary hands over no connections.
- **Workaround:** rotate once those processes have exited, at most `drain_timeout` after the upgrade.
- **Test:** `H130`, expected to fail.

Closed: processes before 0.4.0 [are refused](../supported-releases.md), and only they had what remained.
