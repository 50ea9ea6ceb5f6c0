# T5: The fault suite could not find L1, L2 or L3

- **Found by:** a review of the checks (a model).
- **Cause:** it drew no slow or failed `fsync`, no audit across a handover, no `recover` and no fault during a procedure. It also restarted
  any node that reported an expired credential.
- **Fix:** six kinds of fault. A node is restarted only if the credential is valid by the true clock, or if an injected `fsync` error ended its start.
- **Cost:** CI's run has 43 faults instead of 37, which adds about 80 s on a loaded machine.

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

Development builds of this round's commits, with `--edges 2 --clients 24`, on 32 cores at a load average of 30 to 150. None violated a guarantee.

| Arguments | Runs |
|---|---|
| `--faults 43 --origins 3`, seed 1 | 4, and one that the injector ended (below) |
| `--faults 43 --origins 4`, seeds 2 and 8 | 2 |
| `--faults 43 --origins 6 --regions`, seeds 3 and 12 | 2 |
| `--faults 43 --origins 3 --previous-binary FILE` with 0.3.0, seed 5 | 1 |
| `--kinds restart-healthy-nodes` alone or with disk faults | 17 faults in 3 runs |

An origin that starts while `fsync` fails exits with "key `data_directory`: Input/output error". The suite starts it again, as systemd would.

## Checks that this round's fixes had outdated

- A cut-off origin may refuse its restart, after 5 s. The partition also lasted 5 s, so `restart-nodes-in-place` failed by chance. It now repeats the restart.
  The check of the quorum had also delayed each such handover until the partition was over, so the partition now starts 1.8 s into the restart.
- The mutation `ignored-revocation` was no longer a defect, because origins enforce revocations through their credentials too. It now disables both.
- `two_publishers_keep_each_others_paths` livelocked. After each rejected write the recorder exports a generation, which took 350 ms, and the other
  publisher committed every 300 ms. That interval now grows until the recorder commits.
