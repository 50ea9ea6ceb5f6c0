# B15: `Last-Modified` was later than it had to be

- **Found by:** the publishing, mirrors and follow-up testers (models).
- **Symptom:** a new file with the modification time 0, as OSTree objects have, got the time of its publish.
- **Cause:** the catalog uses the date 0 for "no date of its own".
- **Fix:** catalog format 5 has a separate value for Unix time 0. Such a file still gets a new date if it is removed and published again.
- **Below a former symlink,** new and returning files got the time of the publish too. In format 5 the commit searches the symlinks'
  history, and gives a file its usual date if none of them can have led its path to any content. Staging cannot do that: the answer
  depends on other archives, so a draft that is rebuilt from a snapshot could differ.
- **A symlink that returned** gave its paths the time of the publish. In format 6, removing a symlink that was its path's only content leaves a
  record among the former contents. If it returns with the same target, its paths have their targets' dates again. One target in the history
  is not enough: an earlier return before format 6 may have served later dates.
- **Open:** any other path that may have had content through a removed symlink gets the time of the publish. Its earlier date would need a record
  for each path behind the symlink at its removal. A guess could give a wrong 304, while this costs a download.
- **A listing kept its date** when the upgrade from 0.2.0 changed its markup, which gave a wrong 304. Before format 3, while both releases serve
  one catalog, a listing now has no `Last-Modified` and matches no date. The entry that raises the format from there to 6 advances every listing's date. It
  has no `Prepare`, for which this design was first rejected, but a region that lacks it matches no date.
- **That fix's own bug:** it aborted open drafts of format 1, which failed a simulation test now and then. Their commits now advance the date again.
- **Not covered:** a catalog that reaches format 3 with an origin of release 0.3.0. It does not record its listings' dates at that time, and advancing
  them at format 6 would void the validators of every site of that release.
- **No fix is possible** for the dates after a publish under a clock that was ahead on the publisher and on a majority of the origins.
  That cannot be told from a corrected clock when it happens, and dates cannot go back afterwards.
- **Cost:** a commit searches up to 200,000 more components; files past that get the time of the publish. A removed symlink takes
  24 more bytes. After the upgrade from 0.2.0, a directory's index file has a new date too.
- **Test:** `B15`; 200 more seeds of `concurrent_publications_never_reuse_a_date`, in format 5, and 600 in format 6. Two upgrade tests
  expected the unchanged date, and now expect a later one.
