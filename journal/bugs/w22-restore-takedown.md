# W22: `restore --takedown` withdrew other content

**Found by.** The tools tester (a model).

**How it showed.** It withdrew the backup's earlier, good content at every path without a word, and the bad file returned with the
next publish.

**Cause.** A path names the backup's content, which may not be what was taken down. Copies needed no confirmation.

**Fix.** It prints the content and all its paths, and refuses unnamed copies without `--yes`. `--takedown-content` names content
that the backup lacks or has only in an earlier generation.

**Cost.** A backup cannot know what a path held later, so `--takedown PATH` still withdraws the backup's content.

**Test.** `takedown/test_restore_takedown_withdraws_other_content.py`; `backup_of_the_third_release_restores_whole`.
