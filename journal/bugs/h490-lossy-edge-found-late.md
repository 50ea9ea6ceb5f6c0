# H490: a lossy edge can keep its clients for over 5 s (open)

- **Symptom:** with 15% loss at one of four edges under load, one run had no finding within 10 s, and p99 stayed at 440 ms (7 before). A failed probe took the edge out of DNS after 7.2 s, but that drains no connection.
- **Cause, by reading:** an address had one probe at a time, and under loss each takes 0.2 to 3 s. A finding needs three to five slow ones, a timely one lowers the sum, and one that times out does not count.
- **Partial fix:** up to four further probes overlap a slow one, 200 ms apart, and count only for the latency. Slow probes that end within 100 ms count once, so a pause of a healthy edge is still one slow probe.
  On a busy machine, the case passed 18 of 20 runs against 3 of 10 before.
- **What remains:** a finding needs an episode of 2 s and the first slow probe up to 1.25 s, which leaves little of the 5 s. By reading, a probe that times out also suspends the finding, although it takes the edge out of DNS.
- **Cost:** up to four handshakes for each probe that is over 200 ms late, unless most edges are slow.
- **Test:** the manual case `H490`, which is a race.
