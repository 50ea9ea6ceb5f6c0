# X711: a few Mbit/s of queries stop the DNS server's UDP answers

- **Found by:** an independent test (a model).
- **Symptom:** With 5,000 valid queries a second (11 Mbit/s) for a name of 121 labels, most other queries got no answer within 1 s. With 10 datagrams a second of 64 kB (5 Mbit/s), they took a median of 0.7 to 0.9 s. Queries of the same length and rate otherwise take at most a tenth of a core.
- **Cause:** One task parses and answers all datagrams of an address (crates/dns/src/udp.rs). `Zone::find_owner` copies the name and compares it with every record for each label, which takes 600 µs instead of 20. hickory follows chains of 8,000 compression pointers for each name, 275 ms for one datagram, and the listener passes it messages of any length and record count.
- **Fix:** a message over 4,096 bytes or with over four entries is ignored before it is decoded. The closest encloser comes from one comparison of labels with each owner.
- **Cost:** a dynamic update with several records gets no answer instead of `NOTIMP`.
- **Test:** `X711`.
