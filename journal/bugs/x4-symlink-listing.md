# X4: a listing of dangling symlinks blocked a worker

**Found by.** The publishing tester (a model).

**How it showed.** Each request for a directory of 20,000 symlinks to a looping one held an origin's worker for over a minute.

**Cause.** One resolution could follow 65,000 components, and a listing's slice ended only by the bytes written, of which a
dangling entry has none.

**Fix.** A request or a listed entry follows at most 4,096 components, and a slice also ends by the components followed.

**Cost.** A path past that limit gets 404.

**Test.** `publishing/test_symlink_listing_stalls_all_responses.py`, `publishing/test_listing_with_dangling_symlinks_is_complete.py`.
