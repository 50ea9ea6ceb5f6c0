# B87: `wget -N -c` fails at a current page whose copy it has rewritten

- **Found by:** the closures tester (a model). Release 0.3.0 passes.
- **Symptom:** with `--save-headers` it used up its tries. With `-k -K`, at a replaced page, it gets 412.
- **Cause:** B85's fix sent a 200 that was shorter than the copy. In the second case, W24's rule withholds the 304 for a date within 310 s of the publish, so the range meets the resume guard.
- **Failed attempt:** a 304 for a copy that is longer than the page caused W80, which is worse, so it was undone.
- **Open:** both cases. In the second, a copy of another size with that date can be a cut one (W24).
- **Test:** `B87`.
