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
- **A listing kept its date** when the upgrade from 0.2.0 changed its markup, which gave a wrong 304. Before format 3, while both releases serve
  one catalog, a listing now has no `Last-Modified` and matches no date. The entry that raises the format from there to 6 advances every listing's date. It
  has no `Prepare`, for which this design was first rejected, but a region that lacks it matches no date.
- **That fix's own bug:** it aborted open drafts of format 1, which failed a simulation test now and then. Their commits now advance the date again.
- **A catalog that reached format 3 under release 0.3.0** has no record of that. So the migration to format 7 advances every listing's date once, unless the
  catalog's first commit was in format 4 or later. The first fix had spared the validators of 0.3.0's sites, but one 200 for each listing is what any change of the settings costs.
- **Cost:** a commit searches up to 200,000 more components; files past that get the time of the publish. A removed symlink takes
  24 more bytes. After the upgrade from 0.2.0, a directory's index file has a new date too.
- **Test:** `B15`; 200 more seeds of `concurrent_publications_never_reuse_a_date`, in format 5, and 600 in format 6. Two upgrade tests
  expected the unchanged date, and now expect a later one.

## Two limits that remain

Both cost a download or a delay. Neither lets a date validate other content.

**A symlink that returns after its path has had another target or content** gives its paths the time of the publish (`--moved`). To restore a path's date, the
catalog must know it, and it keeps dates only for catalog paths and for the paths behind a present symlink.

| Attempt | Result |
|---|---|
| The file's own date, if the path has only ever held this blob | Wrong: `v0/f` (time 200) and `v1/f` (time 100) have one blob, so the path has served 200. It returns with 100, and other content with time 200 repeats the date. |
| A record for each path behind the symlink at its removal | 24 bytes each for ever, so 48 MB for each removed symlink to 2 million files, within a commit for which responses wait. Loops make it incomplete |
| Keep the removed symlink's table of exceptions | Needs a second table, a quota for it, and proof that nothing was at the path in between. It misses paths that had other content |

The remedy is to make the symlink a path with a date, like a file: it keeps that date when it returns with its last target, and a request path has the latest date among
its file and the symlinks on the way that have replaced something. That deletes the tables of `symlink_dates.rs` and transparency. Its price is that moving a symlink
redates the unchanged files behind it, which those tables exist to prevent, so it is a redesign and not a fix.

**After a publish under clocks that were ahead** on the publisher and on a majority of the origins, the dates of the files that it replaced stay ahead, and so do later dates of
listings, moved symlinks and settings. Commits wait 2 s each until the clock catches up.

| Attempt | Result |
|---|---|
| Refuse the publish, or limit its date by the counter of elapsed time | An origin sees the same two clocks after a suspension, a stop or the correction of a slow clock (see [elapsed time](../elapsed-time.md)). Dates that lag would also end a timed `resume_guard` early |
| Lower the dates after the correction | The listing has been served with the later date, so `wget -N` would keep it, and a later listing would repeat that date |
| Send the current time in place of a future date | The same, and no conditional request would match until the date has come |

No design can lower the date of a URL that has been served. What can be removed is the spread to other URLs and the delay: both come from one sequence of dates for the whole site. A
listing or a symlink would take the later of the clock and its own previous date plus a second, as a file already does. The proof that a change date is safe
(`state/resolve.rs`) rests on that one sequence, and so does the bound that a loss of history relies on, so this belongs to the same redesign.

## Dates by path

[Each directory now has its own sequence of dates](../publish-rate.md#dates). After clocks were ahead no commit waits, and other directories keep to the clock until a symlink,
the settings or a takedown changes. What was changed under the wrong clock stays ahead, and the returning symlink is as before.
