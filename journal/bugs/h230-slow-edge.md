# H230, B210, B150: a slow edge stays in use, and `status` misjudges edges

**Found by** a review of the fleet's behaviour under partial faults (a model).

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| H230 | An edge that lacks CPU time, loses packets, or has a slow link or disk keeps its clients and peers, without a warning | Only failures were measured | [slow-edges.md](../slow-edges.md) |
| B210 | One client that aborts its downloads makes `status` advise revoking a healthy edge | The message allowed for aborts, but the action was that of a proven fault | Without a failed test download or 16 client networks, the action is to download a file through the edge |
| B150 | `status` has no problem for a lost cache disk; `trace --edge NAME` ignores `SPLITKEY_CONFIG` | Edges announced only free space | Edges announce the disks that are out of use; `trace` reads the variable |

**Tests.** `H230`, `B210` and `B150`. `test_several_disks.py` checks the problem of a lost disk.
