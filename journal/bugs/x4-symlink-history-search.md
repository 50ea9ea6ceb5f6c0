# X4: a crafted symlink stalled a commit

**Found by.** The publishing tester (a model).

**How it showed.** After a looping symlink of 4 kB was replaced, every origin took 15 s to apply the commit, and the site answered
503.

**Cause.** The search of a path's history copied all remaining components for each pending walk, and counted none of that work.

**Fix.** Walks share their remaining components as linked lists, with the same results and step counts, so that applies in every
format. From format 4, and for requests, long paths and targets count by their bytes too.

**Cost.** Catalog format 4. A path with a long history of very long targets counts as having held other content.

**Test.** `publishing/test_publisher_symlink_stalls_all_responses.py`;
`history_search_counts_the_bytes_of_targets_with_few_components`.
