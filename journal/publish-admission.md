# Admission of publishes

## Problem

`bench-publish-rate` starts publishes on time, however many are running. On a starved machine the build before this change collapsed within 30 s of the first publish: 1,950 processes after
three minutes, edges' heartbeats timing out, and an election every few seconds. The logs and the code show four amplifiers.

| Amplifier | Change |
|---|---|
| A request that lasted 400 ms made its publisher probe every origin twice, each with a barrier, and again every 400 ms | The others are probed only once its own origin's probe is late. A frozen origin is noticed up to 250 ms later |
| A member acknowledged a `Prepare` that it had not applied, so its group's readers waited for it, and publishes went on | It applies the entry first, for at most a quarter of the request timeout. So its lag delays the commit |
| Nothing bounded the commits in flight, so that delay alone would not have lowered the rate | An origin opens or commits 32 publishes of one credential at once, and 48 in all. The rest queue |
| Delayed probes raise the election timeout, and each increase restarts Raft, on the leader too | Not changed. A small publish waits out an election of up to 1 s, because the separate requests cost several times as much |

## Decisions

- **The refusal is final:** exit 1 after 10 s in the queue, with the cause. A 503 would send the publisher to the next origin, with a round of probes.
- **A publication that has been opened is never refused.** Its commit only queues, so no upload is wasted.
- **The limit is a constant.** It bounds work in flight, and the rate follows from the latency: 80 a second between continents, and far more in one region.
- **A credential cannot fill it,** so one publisher's flood delays another's command and does not fail it.

## What remains

Handshakes and comparisons come before the queue. A command dials all eight origins, and TLS is a seventh of the `control` threads' time. In the benchmark the publishers also share the origins' machine,
so it now runs them at the lowest priority, and at most 400.

With this change, and the publishers at normal priority, a run at a load average of 400 lasted five minutes before it collapsed. With both, two runs side by side passed through ten minutes at 550 to 600 and recovered by themselves,
but requests took seconds meanwhile. No limit on publishes gives readers CPU time that other programs take. The effect of each change alone was not measured.
