# H6: uploads used up the blocking threads

**Found by** the libraries and follow-up testers (models).

**Symptom.** With 18 concurrent publishes, every download that needed the origin's disk hung.

**Cause.** Uploads and downloads of packs waited for the network on tokio's 512 blocking threads, which lookups, fills and commits need.

**Fix.** Each transfer has a thread of its own, and fails if none can start. A credential may have 1,024 at an origin; further ones get 503,
which publishers of every release retry. A pack's header may have 1 MiB.

**Rejected.** Queueing the excess: unread streams fill their connection's window and stall the running ones.

**Cost.** A thread's start for each pack or stripe.

**Tests.** `H6`.
