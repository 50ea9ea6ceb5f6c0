# W82: `wget -N -c` joins two recent files of one name and date (open)

- **Found by:** the pages tester (a model). Release 0.3.0 passes.
- **Symptom:** saving both into one directory appends the end of the second to the first, if they were published within 310 s of their modification.
- **Cause:** by reading, W24's fix withholds the 304 for such a date, so the range gets 206.
- **Not fixed:** a copy of the second file that was cut in the second of its date sends the same request, and needs the 206 (W24).
- **Test:** `W82`.
