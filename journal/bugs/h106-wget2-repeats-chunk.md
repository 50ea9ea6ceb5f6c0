# H106: `wget2 --chunk-size` never finished a file that was once replaced

- **Found by:** the downloads tester (a model). Release 0.3.0 fails too.
- **Symptom:** it repeated its first chunk about 400 times a second.
- **Cause:** the resume guard refuses its chunks. With a test server, none of ten statuses for a chunk made it exit.
- **Fix:** at a guarded URL, its `HEAD` gets no `Content-Length`. It then downloads the file with one request.
- **Rejected:** refusing the `HEAD`, as for axel. wget2 then saves the whole file but exits with 8.
- **Cost:** `wget2 --spider` gets no size there. It still repeats a chunk if the file is first replaced during its run, or with another `User-Agent`.
- **Test:** `H106`, which fails without the fix.

## Still open

`test_segment_downloaders_never_finish.py` is the expected failure for a file that is first replaced during the run. With another `User-Agent`, wget2 1.99 now finishes.
