"""OPS-5: `doctor` passes a DNS server's configuration although another process has its port.

Trigger: another process listens on the address in `listen_addresses`, as systemd-resolved or dnsmasq do on port 53.
Expected: exit 1 ("Configuration and credential | All | ... another process has a port").
Got: "ok configuration: valid", exit 0; `splitkey dns` with the same file exits 1 with "Address already in use".
With --control, the other process has `metrics_address` instead.
"""

import socket
import sys

from harness import Cluster, log_line, report_result, require_condition
from steering import DnsServer, StubResolver

with Cluster() as cluster:
    server = DnsServer(cluster)
    port = server.port + 1 if "--control" in sys.argv else server.port
    tcp_listener, udp_listener = socket.create_server(("127.0.0.1", port)), StubResolver(port, {})
    doctor = cluster.run_command("doctor", "--resolver", udp_listener.address, config=server.node["config"])
    start = cluster.run_command("dns", config=server.node["config"], timeout=20)
    print(doctor.output)
    log_line("splitkey dns:", start.returncode, start.output)
    require_condition(start.returncode == 1, "the DNS server did not fail")
report_result(doctor.returncode == 1, f"doctor exits {doctor.returncode} for a configuration whose port is taken")
