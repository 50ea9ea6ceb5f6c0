# H104: After an outage of the edges' links, DNS named few edges for a moment

- **Found by:** the exits tester (a model). Release 0.3.0 fails too.
- **Symptom:** DNS named 1 to 3 of 12 edges, if it had reached the origin throughout.
- **Cause:** [H73's fix](h73-silent-origins-concentrate-clients.md) excused missing heartbeats, and failures of over 8 s, only after the origins had been silent for the DNS server.
- **Fix:** they are excused for 8 s after any period in which no probe passed. [B50's exception](b50-dead-edges-after-outage.md) counts from the end of that period.
- **Failed attempt:** excusing only the heartbeats. The first edge that passed a probe was still the only one in DNS.
- **Cost:** edges that died during the outage stay in DNS until their first probe after it has failed: about 5 s, or 8 s if they are paused.
- **Test:** `H104`, which fails without the fix.
