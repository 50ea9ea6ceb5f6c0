# H16: one disk error had a lasting effect

**Found by** the storage tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| Intact files got 503 until a restart | After one `EIO`, a blob stayed corrupt and a pack unreadable | Both are read again every 5 s, for at most a twentieth of the time. A full verification clears the mark |
| An origin with one damaged inode could not start | Only `EIO` counted as damage, but ext4 and XFS report `EBADMSG` and `EUCLEAN` | One function classifies errors for blobs, packs and directories |
| One undeletable file stopped all takedowns and audits | Each loop ended at its first error | They log it and continue |
| A vanished `blobs/XX` was never repaired | The listing failed, and only a start created directories | It counts as empty, and a commit creates it |

**Cost.** A corrupt blob that no origin can repair is read repeatedly.

**Tests.** `H16`.
