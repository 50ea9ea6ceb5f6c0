# B89: `wget -N -c` fails at a shorter page of the same name and date

- **Found by:** the pages tester (a model). Release 0.3.0 passes.
- **Symptom:** it exits with 4, and leaves the first page intact.
- **Cause and fix:** those of [B87](b87-wget-fails-at-rewritten-page.md).
- **Test:** `B89`.
