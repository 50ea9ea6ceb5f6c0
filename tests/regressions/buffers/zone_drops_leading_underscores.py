"""steering.md (`zone.records` takes "zone file syntax"), a side effect of B68's fix: a record gets another name.

Trigger: a label of `$ORIGIN` or of a quoted owner starts with two underscores, the prefix that the fix uses to escape.
Expected: the record at its name, as in 0.3.0. Got: NXDOMAIN there, and the record at the name without the underscores.
`--control` writes the same names as unquoted owners.
"""

import json
import sys

from harness import Cluster, report_result
from steering import DnsServer, get_readiness, wait_until

ENTRIES = ["a.__b TXT x", "__c TXT x"] if "--control" in sys.argv else ["$ORIGIN __b\na TXT x", '"__c" TXT x']
EXPECTED_NAMES, OTHER_NAMES = ["a.__b", "__c"], ["a.b", "c"]

with Cluster() as cluster:
    server = DnsServer(cluster, extra_config=f"records = {json.dumps(ENTRIES)}").start_server()
    wait_until(lambda: get_readiness(cluster, server.node)[0], 60)
    names = [name for name in EXPECTED_NAMES + OTHER_NAMES if server.send_query(f"{name}.mirror.example", "TXT").answer]
report_result(names == EXPECTED_NAMES, f"TXT records are at {names}, expected {EXPECTED_NAMES}")
