# B11: fills looped through a holder

**Found by** the fleet tester (a model).

**Symptom.** After a holder's cache was deleted, small files took 2 to 8 s.

**Cause.** The holder trusted its index, missed on disk, and filled from the edge that was waiting for it.

**Fix.** A holder's request never starts a fill, and joins only one that has delivered a chunk. A miss at the first chunk gives 404,
and so does a segment that is only partly in memory, since a response that broke off would get the holder avoided.

**Cost.** None.

**Tests.** `B11`; `holder_with_a_part_of_a_segment_answers_404_without_a_fill`.
