# W26: an index file lost its `Content-Encoding`

- **Found** by the connectors tester (a model). A `path` location for a directory set only `Content-Type`.
- **Cause.** One flag made both of the directory's fields replace the index file's.
- **Fix.** Each field has its own flag.
- **Cost.** None.
- **Test.** `scripts/test-regressions W26`.
