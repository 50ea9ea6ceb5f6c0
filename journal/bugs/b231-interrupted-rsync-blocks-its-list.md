# B231: an interrupted rsync can block every later publish of its list

- **Found by:** an independent test (a model) of [change lists](../change-lists.md).
- **Symptom:** rsync prints `>f+++++++++ big` before the transfer, and is interrupted. Upstream then removes the file, so no run creates or deletes it. Each publish of the appended list exits with 1 and names the path.
- **Rejected:** skipping absent paths. With a wrong directory or a lost mount, the publish would succeed and the manual's command would delete the list.
- **Open:** delete the line, or run a full publish and delete the list. A fix could fall back to a full comparison, with the deletion guard.
- **Test:** `B231`, an expected failure.
