# H26: after a lifted takedown, responses started and were reset

**Found by** the storage, fleet and follow-up testers (models).

**Symptom.** After `takedown --lift`, requests got 200 and a reset instead of 503. Passthrough clients got the deleted content from memory.

**Cause.** A relay worker skips the lookup of a blob that it has served, and nothing told it of the deletion.

**Fix.** A worker forgets its served blobs when a barrier shows that the takedowns have changed.

**Open.** A rollback to a generation with such a file still fails, because its commit needs the blob on a majority. The catalog does not
record lifted takedowns, so an origin cannot tell that blob from one that was never uploaded. There was no time to add that record. Roll back before the lift.

**Cost.** One more lookup for each popular blob after a takedown.

**Tests.** `cases/h26.txt`.
