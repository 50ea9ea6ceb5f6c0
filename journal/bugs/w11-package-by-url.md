# W11: dnf and pacman joined two versions of a package named by URL

- **Found by** the mirrors and clients testers (models). `dnf download URL` and `pacman -U URL` resumed across a publish and exited 0.
- **Cause.** Both were exempt from the resume guard, but have a checksum only for a repository's packages.
- **Fix.** Their `bytes=N-` is guarded. Ranges with a last position, as zchunk's, stay exempt.
- **Cost.** At a guarded URL, dnf downloads the whole file again, and pacman fails once (see H39).

## Limit: a new version that is shorter than the partial file

librepo 1.14.5 restarts at offset 0 but keeps the partial file's length, so old bytes follow the new package. A test server answered its
resumption with 200, 403, 404, 412, 416, 503, a redirect loop and a closed connection. Each time dnf repeated the request without `Range`, and exited 0 with
that file. That request is the one of a fresh download, so the origin cannot refuse it.

librepo's source shows why: after any error it truncates the file to its original length, and it resumes only once. Remembering the refused range
for the connection was rejected. An edge can close that connection in between, and the later requests could only be refused too.

## Tests

`scripts/test-regressions W11`. The dnf script had both cases in one run; `--shorter` now selects the open one, with the same checks.

The remaining case gives the same wrong result against nginx 1.22.
