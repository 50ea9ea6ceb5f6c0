# B432: A commit wrote a bucket's content a second time

- **Symptom:** `test_cached_content_is_served_during_an_outage` sometimes got 200 for a file that no client had read. That run had 13 `PUT` requests instead of 7.
- **Cause:** a commit takes no read barrier if its origin has applied all batches. That origin could still lack the record of the upload, so it took the content
  for one on the origins' disks, read it from the bucket through its cache, and wrote it again.
- **Fix:** `store_in_bucket` reads a barrier before it copies anything. A commit whose origin knows all objects still takes none.
- **Test:** `B432`.
