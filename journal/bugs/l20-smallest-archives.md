# L20: `max_generations` expired the smallest archives

**Found by.** The storage tester (a model).

**How it showed.** 300 archives below /pub lost their only earlier generation while /debian kept 420.

**Cause.** Generations were counted by directory, so that a publisher gains nothing from many prefixes.

**Fix.** The archive with the most loses its oldest. The count by directory applies only once no archive has more than
`retained_generations`.

**Rejected.** A count by author protects nothing where jobs share a credential, which an existing test showed.

**Cost.** A publisher with many prefixes can reduce another archive to `retained_generations`.

**Test.** `each_archive_keeps_its_own_history`; `retention/test_max_generations_expires_smallest_archives.py`.
