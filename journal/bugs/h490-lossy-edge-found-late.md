# H490: a lossy edge can keep its clients for over 5 s (open)

- **Symptom:** with 15% loss at one of four edges under load, one run had no finding within 10 s, and p99 stayed at 440 ms (7 before). A failed probe took the edge out of DNS after 7.2 s, but that drains no connection.
- **Cause, by reading:** an address has one probe at a time, and under loss each takes 0.2 to 3 s. A finding needs three to five slow ones, a timely one lowers the sum, and one that times out does not count.
- **Remedy not built:** overlapping probes would decide sooner, but one pause of 1 s would then make five slow probes and exclude a healthy edge. They need a new rule for the sum.
- **Test:** the manual case `H490`, which failed in one of six runs.
