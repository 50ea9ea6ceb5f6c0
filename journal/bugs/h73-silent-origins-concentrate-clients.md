# H73: A silence of all origins left few edges in DNS for a moment

- **Found by:** the budgets tester (a model). Release 0.3.0 fails too.
- **Symptom:** About 3 s and 9 s into a pause of all origins, DNS named 1 to 3 of 12 edges for up to 0.7 s.
- **Cause:** H61's fix excuses only resets. Probes time out one after another, so the last edges got every client.
- **Fix:** While no probe passes, and for 8 s afterwards, any failure of an edge that passed a probe in the 8 s before counts
  like a reset. Excusing timeouts whenever no origin replies would keep dead edges for ever in a DNS server that is cut off from the origins.
- **Failed attempt:** a first version also required that no origin replies, which can show later than the first timeouts. It also believed a resumed
  origin that most edges had sent no heartbeat. Its case failed in one of two runs.
- **Cost:** An edge that dies during such an outage stays in DNS until most others serve again.
- **Test:** `scripts/test-regressions H73`, which fails without the fix.
