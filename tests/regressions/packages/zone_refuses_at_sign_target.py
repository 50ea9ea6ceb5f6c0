"""steering.md (`zone.records` takes "zone file syntax"): `@` as a record's target stops `splitkey dns`.

Trigger: `www CNAME @`, and the same target in MX, SRV and HTTPS records.
Expected: the target mirror.example. Got: the server exits at its start. `--control` writes the target in full.
`--underscore` adds a record whose owner has an underscore inside a label.
"""

import json
import sys

from harness import Cluster, report_result
from steering import DnsServer, get_readiness, wait_until

APEX = "mirror.example."
TARGET = APEX if "--control" in sys.argv else "@"
LEADING_FIELDS = {"CNAME": "", "MX": "10 ", "SRV": "0 0 443 ", "HTTPS": "1 "}

with Cluster() as cluster:
    lines = [f"{name} {name} {fields}{TARGET}" for name, fields in LEADING_FIELDS.items()]
    if "--underscore" in sys.argv:
        lines.append(("key1" if "--control" in sys.argv else "key_1") + "._domainkey TXT x")
    server = DnsServer(cluster, extra_config=f"records = {json.dumps(lines)}").start_server()
    wait_until(lambda: server.process.poll() is not None or get_readiness(cluster, server.node)[0], 60)
    exit_code, answers = server.process.poll(), []
    if exit_code is None:
        answers = [server.send_query(f"{name}.{APEX}", name).answer[0][0].to_text() for name in LEADING_FIELDS]
expected = [fields + APEX for fields in LEADING_FIELDS.values()]
report_result(answers == expected, f"exit code {exit_code}, answers {answers}")
