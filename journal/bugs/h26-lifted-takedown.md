# H26: after a lifted takedown, responses started and were reset

**Found by** the storage, fleet and follow-up testers (models).

**Symptom.** After `takedown --lift`, requests got 200 and a reset instead of 503. Passthrough clients got the deleted content from memory.

**Cause.** A relay worker skips the lookup of a blob that it has served, and nothing told it of the deletion.

**Fix.** A worker forgets its served blobs when a barrier shows that the takedowns have changed.

**Two more symptoms.** A rollback to a generation with such a file failed, and a restarted origin stayed unready while another was
down. An origin could not tell the deleted blob from a lost one. Catalog format 5 records a lifted blob until a majority has stored it
again, and neither check waits for it. For earlier lifts, see [H70](h70-lift-before-upgrade.md).

**Cost.** One more lookup for each popular blob after a takedown.

**Tests.** `H26`.
