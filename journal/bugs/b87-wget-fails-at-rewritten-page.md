# B87: `wget -N -c` fails at a current page whose copy it has rewritten

- **Found by:** the closures tester (a model). Release 0.3.0 passes.
- **Symptom:** with `--save-headers` it used up its tries. With `-k -K`, at a replaced page, it gets 412.
- **Cause:** B85's fix sent a 200 that was shorter than the copy. In the second case, W24's rule withholds the 304 for a date within 310 s of the publish, so the range meets the resume guard.
- **Failed attempt:** a 304 for a copy that is longer than the page caused W80, which is worse, so it was undone.
- **Fix:** a copy of the page's date that is longer than the page gets 416 with the page's type, after which wget exits with 0 and follows the links.
- **Limit:** the second case. Within 310 s of the publish, a longer copy with that date can be a cut one of the earlier version (W24), which a 416 would keep.
  nginx answers 304; the 412 is a visible refusal, and `compares_size = false` lifts it.
- **Test:** `B87`.
