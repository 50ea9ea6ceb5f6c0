# H244: 32 origins and 1,000 edges do not start on one machine (open)

- **Symptom:** `scripts/benchmark-fleet-size --origins 32 --edges 1000` failed after 37 s, in one run. The first publish of `splitkey dev` got no answer within 20 s, with 26 of 32 cores busy.
- **Cause:** not traced. While no origin answers, each edge still [tries every origin](../fleet-size.md).
- **Test:** none.
