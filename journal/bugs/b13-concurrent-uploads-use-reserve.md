# B13: concurrent uploads used the reserved space

**Found by** the storage tester (a model).

**Symptom.** Two publishes left 23 MiB free, of a reserve of 100 MiB.

**Cause.** Each write checked the free space without counting the others in progress.

**Fix.** A write reserves its blob's size in `FreeSpace` until the bytes are written.

**Cost.** A partly written blob of up to 64 MiB counts twice, so a nearly full disk may refuse an upload that fits on its retry.

**Tests.** `B13`.
