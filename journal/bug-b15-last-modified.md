# B15: `Last-Modified` was later than it had to be

- **Found by:** the publishing, mirrors and follow-up testers (models).
- **Symptom:** a new file with the modification time 0, as OSTree objects have, got the time of its publish.
- **Cause:** the catalog uses the date 0 for "no date of its own".
- **Fix:** catalog format 5 has a separate value for Unix time 0. Such a file still gets a new date if it is removed and published again.
- **Below a former symlink,** new and returning files got the time of the publish too. In format 5 the commit searches the symlinks'
  history, and gives a file its usual date if none of them can have led its path to any content. Staging cannot do that: the answer
  depends on other archives, so a draft that is rebuilt from a snapshot could differ.
- **Open:** a path that may have had content through a removed symlink, and the paths of a symlink that is removed and published again,
  get the time of the publish. The catalog has not kept their earlier dates, and a guess could give a wrong 304, while this costs a download.
- **Open:** a listing keeps its date when the upgrade from 0.2.0 changes its markup. Both releases serve one catalog during that upgrade.
  Advancing the date when the format rises was rejected: that entry has no `Prepare`, so regions could disagree on the date.
- **No fix is possible** for the dates after a publish under a clock that was ahead on the publisher and on a majority of the origins.
  That cannot be told from a corrected clock when it happens, and dates cannot go back afterwards.
- **Cost:** a commit searches up to 200,000 more components; files past that get the time of the publish.
- **Test:** `cases/b15.txt`; 200 more seeds of `concurrent_publications_never_reuse_a_date`, in format 5.
