# W82: `wget -N -c` joins two recent files of one name and date

- **Found by:** the pages tester (a model). Release 0.3.0 passes.
- **Symptom:** saving both into one directory appends the end of the second to the first, if they were published within 310 s of their modification.
- **Cause:** by reading, W24's fix withholds the 304 for such a date, so the range gets 206.
- **Fix:** that range gets 412. A copy that was cut in the second of its date sends the same request (W24), and must now be deleted, or fetched without `-c`.
- **Changed test:** it required exit 0, which only a 304 gives, and a 304 keeps W24's cut copy. It requires exit 8 and a whole file.
- **Test:** `W82`.
