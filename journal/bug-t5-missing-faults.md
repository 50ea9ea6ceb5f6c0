# T5: The fault suite could not find L1, L2 or L3

- **Found by:** a review of the checks (a model).
- **Cause:** it drew no slow or failed `fsync`, no audit across a handover, no `recover` and no fault during a procedure. It also restarted
  any node that reported an expired credential.
- **Fix:** six kinds of fault. A node is restarted only if the credential is valid by the true clock, or if an injected `fsync` error ended its start.
- **Cost:** CI's run has 43 faults instead of 37, which adds about 80 s.

## On 0.3.0

`splitkey-faults run --edges 2 --clients 24 --previous-binary FILE --no-upgrade --output-directory DIRECTORY`, with the arguments below.
That release's `Cache-Control` also violates Validators in every run.

| Bug | Arguments | Result |
|---|---|---|
| L1 | `--faults 4 --kinds restart-healthy-nodes` | Recovery: `export` finds a confirmed blob on no origin |
| H1 | The same | Continuity: 503 `no_quorum` |
| L2 | `--faults 3 --kinds elect-during-stalled-syncs` | Settings: all 3 writes were confirmed on one disk, and then lost |
| L3 | `--faults 1 --kinds recover-without-origin` | Recovery: `recover` succeeds with 2 of 4 voters |

One fault does not always show L1: 2 of 3 single ones missed it, because an origin had no slow download and its replaced process exited at once.

## Failed attempts

- L1 happened but passed, because later publishes replaced the lost file. The procedure now exports its own publish, after a restart that
  closes the descriptors of deleted blobs.
- An election 1 s after the write missed L2, because the leader repeats its append at that moment. Pausing the followers to copy their
  disks caused an election too early.

## On the fixed code

