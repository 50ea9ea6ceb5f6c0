# W19: pip accepted a truncated archive

- **Found** by the connectors tester (a model). After one cut, pip installed a zip file that was stored inside the archive, or saved a tarball without its trailer.
- **Cause.** Its archives got `Content-Length`, which its urllib3 does not check. The guess that a truncated archive cannot be unpacked was wrong.
- **Fix.** They are chunked like its other responses.
- **Cost.** pip shows no total size, and does not resume. [H124](h124-pip-cannot-resume.md) limits that to releases before 26.1.
- **Test.** `scripts/test-regressions W19`.
