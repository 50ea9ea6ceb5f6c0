# L602: an interrupted full run spoiled a catalog-only backup

- **Found by:** an independent test (a model).
- **Symptom:** after a full run had stored one blob and was killed, `restore` reported the other files as missing, and advised emptying the bucket that had their only copies. A full backup without its `blobs/` silently counted as catalog-only.
- **Cause:** `restore` inferred the kind from an empty `blobs/`.
- **Fix:** the catalog file records its kind under its hash. A full run adds it to an older catalog-only file before its first blob, and `--catalog-only` deletes the stray blobs. A failed restore of a bucket's site names `--use-bucket` first.
- **Cost:** 8 bytes. Release 0.5.0 cannot read the tag, so before catalog format 8 it is written only where the inference would be wrong.
- **Test:** `L602`, also with a backup of 0.5.0 and without content.
