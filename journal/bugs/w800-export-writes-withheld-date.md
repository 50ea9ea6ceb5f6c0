# W800: `export` gives several versions of a busy path one time

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** once a path's dates were an hour ahead, `rsync -a` of successive exports kept an earlier version of equal size at 27 of 30 generations. By reading, such a copy also gets 304 from the site.
- **Cause:** versions share a [withheld date](../publish-rate.md#dates), which no response carries, but `export` writes it. `--update` only compares with the version that it replaces.
- **Fix:** a file whose date was an hour ahead of its generation gets a time that is derived from its hash, between 1970 and 2004. Unlike the generation's number, that stays the same in later exports.
- **Cost:** one request for the history. Two versions get one time with a probability of 1 in a billion.
- **Test:** `scripts/test-regressions W800`.
