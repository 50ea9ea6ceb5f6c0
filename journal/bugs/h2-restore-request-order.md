# H2: a restored site refused administrative commands

**Found by.** The operations and consensus testers (models).

**How it showed.** `settings`, `edges set` and `origins remove` failed with "another command has changed the settings since this
one began".

**Cause.** Request IDs are log positions. The restored state kept those of the lost log, and the new log starts below them.

**Fix.** `restore` clears them.

**Cost.** None.

**Test.** `backup/test_restore_blocks_settings_and_placements.py`.

**Missed at first.** A site that release 0.3.0 had restored kept those IDs. The entry that raises the catalog to format 5 drops each ID
that is past its own position. The script shows that with `--upgrade`.
