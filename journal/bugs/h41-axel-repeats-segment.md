# H41: axel repeats a refused segment without end

- **Found by:** the packages tester (a model).
- **Symptom:** If the file is replaced while axel runs and a connection is cut, it gets 412 forty times a second.
- **Cause:** axel retries a failed segment whatever the failure is. H27's fix stops it only at its probe.
- **Fix:** None is possible in a server.
- **Failed attempt:** A plain HTTP server answered axel's retries with 301, 304, 400, 403, 404, 410, 412, 416, 500 and 503, or closed
  the connection. In all 11 cases it was still retrying after 3 s. Only bytes would end it, and they would be of another version, so
  availability gives way.
- **Cost:** None.
- **Test:** `scripts/test-regressions H41`, expected to fail.

Against nginx axel exits with 0, because nginx answers its retry, which has no validator, from the new version. The endless retries prevent that wrong file.
