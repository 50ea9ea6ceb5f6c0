"""DNS-2, steering.md ("Each is the apex of a zone"): `splitkey dns` says that an ancestor of its own host name does not exist.

Trigger: `zone.hostnames` has mirror.example and ftp.de.mirror.example.
Expected: NOERROR without records for de.mirror.example, an empty non-terminal.
Got: NXDOMAIN, which denies every name below it (RFC 8020). A resolver that minimizes query names asks for it first.
With --control, a TXT record makes the name exist.
"""

import dns.rcode
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.steering import DnsServer, assign_edge_addresses


@pytest.mark.bug("B58")
def test_zone_denies_parent_of_host_name(cluster):
    assign_edge_addresses(cluster)
    server = DnsServer(cluster, extra_config="records = ['de TXT x']" if IS_CONTROL else "")
    cluster.edit_config(server.node, '"mirror.example"', '"mirror.example", "ftp.de.mirror.example"')
    server.start_server().wait_for_edges(cluster.edges)
    require_condition(server.send_query("ftp.de.mirror.example").answer, "the host name has no address")
    code = dns.rcode.to_text(server.send_query("de.mirror.example").rcode())
    assert code == "NOERROR", f"de.mirror.example gives {code}, while ftp.de.mirror.example has an address"
