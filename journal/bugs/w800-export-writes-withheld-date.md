# W800: `export` gives several versions of a busy path one time (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** once a path's dates were an hour ahead, `rsync -a` of successive exports kept an earlier version of equal size at 27 of 30 generations. By reading, such a copy also gets 304 from the site.
- **Cause:** versions share a [withheld date](../publish-rate.md#dates), which no response carries, but `export` writes it. `--update` only compares with the version that it replaces.
- **Untried remedy:** give such a file a time that no served version has, such as its generation's number in seconds.
- **Test:** `scripts/test-regressions W800`, an expected failure.
