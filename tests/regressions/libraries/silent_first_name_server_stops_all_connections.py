"""AVL-6, AVL-7, REP-2: nodes reconnect by themselves after a crash or an outage.

Trigger: origins have host names, as in the deployment guide, and the first of two name servers in resolv.conf is silent.
glibc then resolves each name through the second one after 5 s. The origins crash and start again.
Expected: the site serves again, a few seconds later than usual, and a publish confirms.
Got: name resolution counts against the connection timeouts (5 s, and 1 s or less between origins), and no result is
kept. No node or command connects until the first name server returns.

Runs in its own network and mount namespaces.
"""

import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

if "--in-namespace" not in sys.argv:
    os.execvp(
        "unshare", ["unshare", "-nm" if os.geteuid() == 0 else "-rnm", sys.executable, *sys.argv, "--in-namespace"]
    )

from fault_cluster import IS_CONTROL, FaultCluster, wait_until
from harness import log_line, report_result, require_condition, write_files

NAME_SERVERS = ["127.0.1.1", "127.0.1.2"]
RECOVERY_TIMEOUT = 60
silent_servers = set()


def serve_dns(server_socket):
    """Answers every A query with 127.0.0.1, and other queries with no record."""
    while True:
        query, client = server_socket.recvfrom(1024)
        question_end = query.index(0, 12) + 5
        answer_count = int(query[question_end - 4 : question_end - 2] == b"\0\1")
        header = query[:2] + b"\x81\x80\0\1" + answer_count.to_bytes(2, "big") + bytes(4)
        record = b"\xc0\x0c\0\1\0\1\0\0\1\0\0\4" + socket.inet_aton("127.0.0.1")
        if server_socket.getsockname()[0] not in silent_servers:
            server_socket.sendto(header + query[12:question_end] + answer_count * record, client)


class HostNameCluster(FaultCluster):
    def start_node(self, node):
        for path in map(Path, [node["config"], self.admin_config]):
            text = path.read_text()
            for origin in self.origins:
                address = origin["link_address"]
                text = re.sub(
                    rf'(?<!_)address = "{address}"',
                    f'address = "{origin["name"]}.test:{address.rsplit(":", 1)[1]}"',
                    text,
                )
            path.write_text(text)
        return super().start_node(node)


resolver_file = tempfile.NamedTemporaryFile("w")  # noqa: SIM115
resolver_file.write("".join(f"nameserver {address}\n" for address in NAME_SERVERS))
resolver_file.flush()
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
subprocess.run(["mount", "--bind", resolver_file.name, "/etc/resolv.conf"], check=True)
for address in NAME_SERVERS:
    server_socket = socket.socket(type=socket.SOCK_DGRAM)
    server_socket.bind((address, 53))
    threading.Thread(target=serve_dns, args=[server_socket], daemon=True).start()

with HostNameCluster(origin_count=3) as cluster:

    def is_serving():
        return cluster.fetch_path("/hello.txt") == (200, b"hello\n")

    require_condition(wait_until(is_serving, 10), "the site does not serve with host names")
    if not IS_CONTROL:
        silent_servers.add(NAME_SERVERS[0])
    start_time = time.monotonic()
    log_line(
        "origin-0.test resolves to", socket.gethostbyname("origin-0.test"), f"in {time.monotonic() - start_time:.1f} s"
    )
    for origin in cluster.origins:
        cluster.kill_node(origin)
    for origin in cluster.origins:
        cluster.start_node(origin)
    has_recovered = wait_until(is_serving, RECOVERY_TIMEOUT)
    log_line({node["name"]: cluster.get_readiness(node) for node in cluster.origins + cluster.edges})
    write_files(cluster.directory / "source", {"new": b"new"})
    result = cluster.run_command("publish", cluster.directory / "source")
    log_line(result.output)
    silent_servers.clear()
    log_line("serves after the first name server returns:", wait_until(is_serving, 30))
report_result(
    has_recovered and result.returncode == 0,
    f"the site {'serves' if has_recovered else f'is still down after {RECOVERY_TIMEOUT} s'}, and publish exited with {result.returncode}",
)
