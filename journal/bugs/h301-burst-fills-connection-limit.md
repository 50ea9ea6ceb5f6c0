# H301: a burst from idle fills the connection limit (open)

- **Symptom:** at 300,000 requests a second from idle, eight origins held 100,000 connections each and reset 2.4 million handshakes in 17 s, with their relay threads at 2.6 of 8 cores. One run, of commit fe21d6ab.
- **Cause:** the origins' tunnels were saturated, and each waiting client opened another connection. Whether real interfaces show it is unknown ([where the time goes](../where-the-time-goes.md#growth-with-the-request-rate)).
- **Test:** none.
