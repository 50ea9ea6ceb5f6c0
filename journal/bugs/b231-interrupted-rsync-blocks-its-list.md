# B231: an interrupted rsync can block every later publish of its list

- **Found by:** an independent test (a model) of [change lists](../change-lists.md).
- **Symptom:** rsync prints `>f+++++++++ big` before the transfer, and is interrupted. Upstream then removes the file, so no run creates or deletes it. Each publish of the appended list exits with 1 and names the path.
- **Rejected:** skipping absent paths. With a wrong directory or a lost mount, the publish would succeed and the manual's command would delete the list.
- **Rejected:** a full publish with the deletion guard. It would publish a wrong directory that is small or similar.
- **Fix:** if every absent path is listed as new, the publisher plans a full publish, and commits it only if the list names each of its changes. A wrong directory differs elsewhere too.
- **What remains:** the refusal stays while the site has any unlisted difference, such as another job's paths that are not excluded. That run costs a full scan.
- **Test:** `B231`, with four wrong directories. Its first form published at `/`, beside a file that the directory lacked, which is what a lost mount looks like.
- **Replaced** by the fix of [W600](w600-interrupted-rsync-hides-changes.md): the publish is a full one, with the deletion guard, and the test's wrong directories are those that the guard refuses.
