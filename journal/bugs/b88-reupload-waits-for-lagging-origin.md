# B88: uploading a lost file again waits 3 s for a lagging origin

- **Found by:** the closures tester (a model). Release 0.3.0 takes 0.1 s.
- **Symptom:** B79's delay remains for a publish that replaces a lost file.
- **Cause:** by reading, the check of that file still asks each origin about the current generation, which the lagging one never gets.
- **Fix:** the [count of copies](../copy-counting.md) names blobs, not a generation, so the lagging origin answers at once.
- **Test:** the case of B88.
