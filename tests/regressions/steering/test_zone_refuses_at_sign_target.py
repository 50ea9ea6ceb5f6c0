"""steering.md (`zone.records` takes "zone file syntax"): `@` as a record's target stops `splitkey dns`.

Trigger: `www CNAME @`, and the same target in MX, SRV and HTTPS records.
Expected: the target mirror.example. Got: the server exits at its start. `--control` writes the target in full.
`--underscore` adds a record whose owner has an underscore inside a label.
"""

import json

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.steering import DnsServer, get_readiness
from regressions.support.waiting import measure_wait_time

APEX = "mirror.example."
TARGET = APEX if IS_CONTROL else "@"
LEADING_FIELDS = {"CNAME": "", "MX": "10 ", "SRV": "0 0 443 ", "HTTPS": "1 "}


@pytest.mark.bug("B68")
@pytest.mark.bug("B68", "--underscore")
def test_zone_refuses_at_sign_target():
    with Cluster() as cluster:
        lines = [f"{name} {name} {fields}{TARGET}" for name, fields in LEADING_FIELDS.items()]
        if "--underscore" in ARGUMENTS:
            lines.append(("key1" if IS_CONTROL else "key_1") + "._domainkey TXT x")
        server = DnsServer(cluster, extra_config=f"records = {json.dumps(lines)}").start_server()
        measure_wait_time(lambda: server.process.poll() is not None or get_readiness(cluster, server.node)[0], 60)
        exit_code, answers = server.process.poll(), []
        if exit_code is None:
            answers = [server.send_query(f"{name}.{APEX}", name).answer[0][0].to_text() for name in LEADING_FIELDS]
    expected = [fields + APEX for fields in LEADING_FIELDS.values()]
    assert answers == expected, f"exit code {exit_code}, answers {answers}"
