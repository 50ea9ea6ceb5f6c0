# T2 and T3: two checks had been weakened

**Found** by a review of the history (a model).

- **T2.** A simulation had replaced the flood of outage reserves on real processes, and with it the memory bound and the honest clients. `tests/tests/limits/reserves.rs` is restored unchanged and passes: the origin grew by 94 MiB of 768.
- **T3.** The `edge-failure` scenario had been lowered from 25 to 10 kB/s, because one test machine's interface dropped the resets. It is at 25 kB/s again. With three origins and four edges on one machine, all 10,000 clients had new bytes within 3.1 s of the kill, and no session repeated. It was not repeated on separate machines.
