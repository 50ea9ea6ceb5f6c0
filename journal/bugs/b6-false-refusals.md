# B6: an origin with spare capacity answered 503

- **Found** in earlier measurements, and scripted by the fleet and scale testers (models). An idle origin refused 315 of 5,000 clients at 25 kB/s. With 10 ms per disk read, it refused an image that was in memory 20 times in 20.
- **Cause.** A slow client's socket buffers hide its rate for 20 s, during which it counted with 10 Mbit/s. Lateness and capacity were each one figure for the memory and disk queues together.
- **Fix.** A client that has taken content and then nothing for 1.1 s, although its edge holds tags, counts with the most that it can have read. An overloaded origin leaves the edge no tags, so it does not look like that. A blob whose 16 sampled chunks are in memory is judged by the memory queue's lateness and capacity.
- **Wrong guess.** With 1.5 s, the unmeasured downloads of the script reached the limit just before the first estimate, and it failed in over half of its runs on a loaded machine. With 1.1 s, which still exceeds the interval of credits, it passed 7 of 7.
- **Cost.** A download that waits for cache fill counts too low until it resumes.
- **Twin in `splitkey get` and `proxy`.** They waited at most 30 s of a `Retry-After`, although origins ask for up to 180 s and refuse networks that return sooner. They now wait up to 180 s.
- **Test.** `scripts/test-regressions B6`, and `retry_after_is_honoured_up_to_the_longest_that_origins_send`.
