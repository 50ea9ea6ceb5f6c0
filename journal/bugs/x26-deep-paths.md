# X26: deep paths occupied an origin's workers

- **Found** by the connectors tester (a model). With any `prefix` location, a path of 8,000 segments cost 25 ms.
- **Cause.** Every prefix of the path was hashed, which is quadratic.
- **Fix.** Locations and the index of redirects are ordered maps, whose comparisons end with the shorter key.
- **Cost.** A lookup is logarithmic in the number of locations.
- **Test.** `time_of_a_request_is_linear_in_its_segment_count`.
