"""OPS-5: `doctor` passes a DNS server's configuration although another process has its port.

Trigger: another process listens on the address in `listen_addresses`, as systemd-resolved or dnsmasq do on port 53.
Expected: exit 1 ("Configuration and credential | All | ... another process has a port").
Got: "ok configuration: valid", exit 0; `splitkey dns` with the same file exits 1 with "Address already in use".
With --control, the other process has `metrics_address` instead.
"""

import socket

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.steering import DnsServer, StubResolver


@pytest.mark.bug("B9")
def test_doctor_ignores_dns_port(cluster):
    server = DnsServer(cluster)
    port = server.port + 1 if IS_CONTROL else server.port
    _tcp_listener, udp_listener = socket.create_server(("127.0.0.1", port)), StubResolver(port, {})
    doctor = cluster.run_command("doctor", "--resolver", udp_listener.address, config=server.node["config"])
    start = cluster.run_command("dns", config=server.node["config"], timeout=20)
    print(doctor.output)
    log_line("splitkey dns:", start.returncode, start.output)
    require_condition(start.returncode == 1, "the DNS server did not fail")
    assert doctor.returncode == 1, f"doctor exits {doctor.returncode} for a configuration whose port is taken"
