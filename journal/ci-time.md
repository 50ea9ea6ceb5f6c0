# CI's time, and the regression tests under pytest

## Problem

`.ci/run` took 32 minutes on 32 idle cores. The regression cases last 13,063 s in all and ran ten at a time, which alone is 22 minutes,
although they use only 3,168 CPU-seconds. The dependencies, with OpenSSL and AWS-LC, were compiled in five target directories.
The 740 cases were scripts in about 50 directories on one import path, with a runner and 416 case files of their own.

## Running the cases under pytest

| Option | Verdict |
|---|---|
| A pytest collector over the unchanged scripts and case files | No fixtures and no `assert`, and a bug's expectation stays in another file |
| Test functions that run in the xdist workers | Cases mount file systems, load firewall rules and leave threads behind, and a running process cannot enter a new PID namespace |
| Test functions, each run by a second pytest inside `unshare` | Chosen. It costs one more interpreter start for each case |

A script moved each file's statements into a function, turned verdicts into `assert`, and turned the five existing `assert`
statements into preconditions. The 740 tuples of bug ID, file, arguments and expectation were equal before and after. In the first
run, 646 cases passed, 93 failed as expected, and one race (U6) passed. The 23 helper modules had five copies of `wait_until`, with two meanings;
callers kept their meaning and their polling interval.

An expected failure is strict unless its test uses a timer or a thread. `runner/test_verdicts.py` checks that a crash, a skip or a failed
precondition never counts as one.

## Scheduling the cases

A fixed number of workers suits neither end: one case sleeps for 195 s and uses 3 CPU-seconds, another uses 113 in 60 s, and one needs 7 GiB.
So there are two workers for each core, and a case takes its recorded share of a budget of 40% of the cores and the memory before it starts.
Linear scaling gives 3,168 / (0.4 × 32) = 248 s. The rest of the machine is for bursts, and for the Rust tests, which run at the same time.

xdist's default distribution gives each worker two consecutive tests, so sorting by duration would put the two longest on one worker.
`worksteal` gives each a contiguous part, so the sorted cases are dealt out in turn.

## Builds

Measured at a load average of 35 to 100 from other work, so only the CPU times carry over to an idle machine.

| Step | CPU-seconds | Longest serial part |
|---|---|---|
| Development build with tests, from nothing | 2,270 | OpenSSL, then `origin` and `splitkey` |
| Three earlier releases, at once, from a copy of its dependencies | 1,560 | 130 s |
| Mutations: one such build, and ten runs | 1,440 | 130 s, then 185 s |
| Lint, in the same target directory | 260 | 80 s |
| Rust tests | 1,510 | 250 to 320 s, for 43 faults |
| Regression cases | 3,170 with 24 workers, 3,750 with 64 | 195 s |
| `cargo install --git`, and the deployment test | 1,600 | 390 s |

The sum is about 12,400 CPU-seconds, or 6.5 minutes of 32 cores. The longest chain is the development build, the earlier releases, and the cases.
Two cores need at least 100 minutes.

Once, the Rust tests, the cases, the ACME test and lint ran together, as in CI, at a load average of 100 to 120. The 1,024 Rust tests took 360 s, and
the 769 cases 357 s, against 607 s for 740 cases on 24 workers in alphabetical order. No case failed. Six Rust tests failed, none because of the load.
One of them was the fault suite, whose checker lacked the resume guard's new exemption for `bytes=0-N`. The workload drew such a request once in that
run, so the failure looked random.

- `cargo build --bins` and `cargo build --tests` give tokio different features, because one crate's tests enable `test-util`. So the
  mutations' build compiled everything above tokio again. `--examples` enables the tests' features without building the tests.
- Cargo locks its target directory, so builds that run at once need copies. 0.2.0 and 0.3.0 still compile some Rust dependencies again, for their other features.
- CI builds without line tables (`CARGO_PROFILE_DEV_DEBUG=0`). A panic still names its line.
- A prefix on each line of output hid the runners' closing lines from tools, so each check's output is now printed whole when it ends.

## Cases that fail on a busy machine

Two runs before release 0.5.0 shared the machine with benchmarks of a higher priority. Each failed other cases than the other.

| Case | Failure | Finding |
|---|---|---|
| `B1 --long` | A kept-alive connection was closed | The case's client now repeats the request. Under starvation, origins can still exceed its limit of copies |
| `B6` | 493 downloads got `tag_work` | [The burst was refused before any rate was known](bugs/b1063-burst-refused-by-assumed-rates.md) |
| `X16 --origins 3` | The replaced process had exited early | [The download moved before the takedown](bugs/t1061-downloads-move-before-the-takedown.md) |
| `H121 2048` | apt had five of ten packages at the timeout | [The test's link was too slow](bugs/t1062-slow-link-loses-its-late-wake-ups.md) |

## Not done

- `[profile.dev.package."*"]` also optimizes procedural macros, and `syn` and each large derive crate took about 60 s on the busy machine. `build-override`
  has lower precedence, so avoiding it means listing every workspace crate. They compile beside OpenSSL, which takes longer.
- `cargo install --debug` could share the dependencies, but only this check compiles the release profile, and without `.cargo/config.toml`.
  It found a query cycle (E0391) that neither `cargo check` nor an incremental build reports.
