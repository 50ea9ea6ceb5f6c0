# W65: W48 remains for a listing's first download (open)

- **Found by:** the retention tester (a model).
- **Cause:** only a file's tag is sent as a trailer.
- **Left to try:** a trailer for listings too. No attempt was made.
- **Test:** `cases/w65.txt`, expected to fail.
