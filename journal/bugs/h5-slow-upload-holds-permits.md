# H5: one slow upload hung every other publish

**Found by** the publishing and storage testers (models).

**Symptom.** While one publisher uploaded 8 large files, a publish of 16 bytes waited until one of them was complete.

**Cause.** Peers pull a blob of over 64 MiB from the start of its upload, and each pull held one of the 8 permits for bulk transfers.

**Fix.** Such a pull takes no permit. The permits bound descriptors, of which it has one, and the exchange's window already bounds its bytes.
A smaller blob is pulled only after its upload.

**Cost.** None.

**Tests.** `H5`.
