"""CFG-2, steering.md (`zone.records` is "in zone file syntax"): the DNS server silently serves other data than was typed.

Trigger: quoted strings in parentheses (as opendkim-genkey writes them), a decimal escape (as dig prints it), and a
surplus field.
Expected: the data that RFC 1035, section 5.1 gives, or a refusal of the configuration.
Got: literal quotes and dropped text, wrong bytes, and a dropped name server, with no warning.
With --control, the same records are written without those forms.
"""

import json

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.steering import DnsServer, get_readiness
from regressions.support.waiting import measure_wait_time

CASES = [
    ('a TXT ( "v=DKIM1; k=rsa; "\n  "p=MIGfMA0" )', "TXT", ['"v=DKIM1; k=rsa; " "p=MIGfMA0"']),
    ('a TXT ( "v=spf1 -all" )', "TXT", ['"v=spf1 -all"']),
    (r'a TXT "v=DMARC1\059 p=reject"', "TXT", ['"v=DMARC1; p=reject"']),
    ("a NS ns1.example.org. ns2.example.org.", "NS", ["ns1.example.org.", "ns2.example.org."]),
]
CONTROL_CASES = [(f"a TXT {expected[0]}", "TXT", expected) for _, _, expected in CASES[:3]]


@pytest.mark.bug("W18")
def test_zone_records_misread(cluster):
    wrong_count, cases = 0, CONTROL_CASES if IS_CONTROL else CASES
    for line, record_type, expected in cases:
        server = DnsServer(cluster, extra_config=f"records = {json.dumps([line])}").start_server()
        measure_wait_time(lambda: server.process.poll() is not None or get_readiness(cluster, server.node)[0], 10)
        if server.process.poll() is None:
            response = server.send_query("a.mirror.example", record_type)
            records = sorted(record.to_text() for rrset in response.answer + response.authority for record in rrset)
            wrong_count += records != expected
            print(f"typed:  {line!r}\nserved: {' | '.join(records)}")
        cluster.kill_node(server.node)
    assert wrong_count == 0, f"{wrong_count} of {len(cases)} records were accepted and served with other data"
