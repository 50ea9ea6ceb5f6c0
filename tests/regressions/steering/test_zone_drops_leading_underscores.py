"""steering.md (`zone.records` takes "zone file syntax"), a side effect of B68's fix: a record gets another name.

Trigger: a label of `$ORIGIN` or of a quoted owner starts with two underscores, the prefix that the fix uses to escape.
Expected: the record at its name, as in 0.3.0. Got: NXDOMAIN there, and the record at the name without the underscores.
`--control` writes the same names as unquoted owners.
"""

import json

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.steering import DnsServer, get_readiness
from regressions.support.waiting import measure_wait_time

ENTRIES = ["a.__b TXT x", "__c TXT x"] if IS_CONTROL else ["$ORIGIN __b\na TXT x", '"__c" TXT x']
EXPECTED_NAMES, OTHER_NAMES = ["a.__b", "__c"], ["a.b", "c"]


@pytest.mark.bug("B82")
def test_zone_drops_leading_underscores(cluster):
    server = DnsServer(cluster, extra_config=f"records = {json.dumps(ENTRIES)}").start_server()
    measure_wait_time(lambda: get_readiness(cluster, server.node)[0], 60)
    names = [name for name in EXPECTED_NAMES + OTHER_NAMES if server.send_query(f"{name}.mirror.example", "TXT").answer]
    assert names == EXPECTED_NAMES, f"TXT records are at {names}, expected {EXPECTED_NAMES}"
