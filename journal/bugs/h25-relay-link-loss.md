# H25: a relay link collapsed at 1% loss

- **Found** by the scale tester (a model): at 500 requests a second and a round trip of 100 ms, the median latency was 9.5 to 13.6 s.
- **Cause.** Relay links kept the system's congestion control, usually CUBIC.
- **Fix.** They use BBR, like fills. The median was then 0.18 s.
- **Cost.** On such a busy link without loss, BBR's probes [raise the p99](../links-under-loss.md) from 112 to about 250 ms.
- **Test.** `relay/test_relay_link_collapses_under_loss.py`.
