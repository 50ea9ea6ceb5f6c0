# B72: a path that the settings have always hidden counts as a URL's earlier content (open)

- **Found by:** the consumers tester (a model).
- **Symptom:** under a root, first content has the publish's date, and a resumption gets 412. A redirect to another server answers an
  early `If-Modified-Since` with 412, where release 0.3.0 answers 301.
- **Cause:** `UrlHistory::find_change_date` asks whether the hidden path has ever held content, not whether it did while the URL led to it.
- **Why it stays:** no attempt was made. An exact fix needs the period in which a path existed, and `FormerContent` records only its last
  content and that content's `Last-Modified`. The error only refuses requests, while a mistake in comparing the periods of paths and rules
  would let clients join or keep old versions. `resume_guard` lifts the refusals.
- **Test:** `B72`, expected to fail.
