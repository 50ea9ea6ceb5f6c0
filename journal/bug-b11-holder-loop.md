# B11: fills looped through a holder

**Found by** the fleet tester (a model).

**Symptom.** After a holder's cache was deleted, small files took 2 to 8 s.

**Cause.** The holder trusted its index, missed on disk, and filled from the edge that was waiting for it.

**Fix.** A holder's request never starts a fill, and joins only one that has delivered a chunk. A miss at the first chunk gives 404.

**Cost.** None.

**Tests.** `cases/b11.txt`.
