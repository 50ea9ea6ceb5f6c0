"""CFG-2, steering.md (`zone.records` is "relative to each host name"): a relative target of HTTPS or SVCB is made absolute.

Trigger: `a HTTPS 1 cdn alpn=h2`. Expected: the target cdn.mirror.example., as for MX and SRV, or a refusal.
Got: the top-level name `cdn.`, with no warning. `--control` writes the target in full.
"""

import json

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.steering import DnsServer, get_readiness
from regressions.support.waiting import measure_wait_time

EXPECTED_TARGET = "cdn.mirror.example."


@pytest.mark.bug("W28")
def test_zone_https_target_loses_origin(cluster):
    targets = []
    for record_type in ("HTTPS", "SVCB"):
        line = f"a {record_type} 1 {EXPECTED_TARGET if IS_CONTROL else 'cdn'} alpn=h2"
        server = DnsServer(cluster, extra_config=f"records = {json.dumps([line])}").start_server()
        measure_wait_time(lambda: server.process.poll() is not None or get_readiness(cluster, server.node)[0], 10)
        if server.process.poll() is None:
            targets.append(server.send_query("a.mirror.example", record_type).answer[0][0].target.to_text())
        cluster.kill_node(server.node)
    assert set(targets) <= {EXPECTED_TARGET}, f"served targets: {targets}"
