# L38: a repeated publish confirmed a file that was on one origin

- **Found by:** the records tester (a model).
- **Symptom:** a publish uploaded a lost or lifted file again, and failed because two of three disks were full. Its rerun exited with 0, and one replaced disk lost the file.
- **Cause:** an unchanged path stages nothing, so only the upload waited for a majority. The rerun uploaded nothing, because its origin had the blob.
- **Fix:** before an origin stores the upload of a retained blob, it records that blob in the catalog as unconfirmed, like a lifted one. `GetLostBlobs` and
  `FindMissing` name such blobs, so every publisher, also of 0.3.0, uploads them again. The record ends once a majority has the blob, or it is not retained.
  Repair and `backup` ask with the new `FindAbsent`.
- **First fix, replaced:** the publisher waited for the blobs that voters had failed to fetch. That missed voters in their first round of repair and
  publishers of 0.3.0, and caused [H90](h90-deletion-needs-copies.md) and [H91](h91-publish-waits-for-catch-up.md).
- **Rejected:**
  - Counting the copies of every unchanged file. After the loss of a majority, each publish would wait for the whole catch-up.
  - A marker file on the origin that takes the upload. A learner or a second of five voters can pull the blob, and the rerun can use that origin.
  - Recording the blobs when `GetLostBlobs` names them. One dry run while the only holder is paused would record the whole site.
- **What remains:** the record needs catalog format 6, so there is none while an origin runs 0.3.0. Such an origin also takes uploads and answers reruns
  itself, so no change of the others can cover it.
- **Cost:** catalog format 6. One more read barrier for each publish, each uploaded pack and each batch of 4,096 files of which the origin has any.
  Two log entries for each pack with lost files. A rerun sends a failed pack of lost files again.
- **Test:** `L38`.

Closed: origins before 0.4.0 [are refused](../supported-releases.md), and only they had what remained.
- **Later:** the [count of copies](../copy-counting.md) writes the record, instead of each upload.
