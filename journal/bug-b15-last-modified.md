# B15: `Last-Modified` was later than it had to be

- **Found by:** the publishing, mirrors and follow-up testers (models).
- **Symptom:** a new file with the modification time 0, as OSTree objects have, got the time of its publish.
- **Cause:** the catalog uses the date 0 for "no date of its own".
- **Fix:** catalog format 5 has a separate value for Unix time 0. Such a file still gets a new date if it is removed and published again.
- **Open:** below a path that has ever been a symlink, new and returning files get the time of the publish. The catalog does not keep
  the dates that such a path had through the symlink, so no earlier date is known to be safe. No fix was attempted: an error there
  would give a wrong 304, while this costs a download.
- **No fix is possible** for the dates after a publish under a clock that was ahead on the publisher and on a majority of the origins.
  That cannot be told from a corrected clock when it happens, and dates cannot go back afterwards.
- **Cost:** none.
- **Test:** `cases/b15.txt`.
