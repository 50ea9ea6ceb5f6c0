# X28: content that `restore --takedown` withdrew stayed on edges

**Found by.** The tools tester (a model).

**How it showed.** Within an hour of an earlier restore, edges kept the content.

**Cause.** The takedown preceded the record of the loss, so its version was below the one that edges had.

**Fix.** The loss is recorded first.

**Cost.** None.

**Test.** `takedown/test_second_restore_takedown_stays_on_edges.py`.
