"""Two name servers for a cluster with host names."""

import re
import socket
import subprocess
import tempfile
import threading
from pathlib import Path

from regressions.support.fault_cluster import FaultCluster

NAME_SERVERS = ["127.0.1.1", "127.0.1.2"]
silent_servers, silent_names = set(), set()


def serve_dns(server_socket):
    """Answers every A query with 127.0.0.1, and other queries with no record."""
    while True:
        query, client = server_socket.recvfrom(1024)
        question_end = query.index(0, 12) + 5
        answer_count = int(query[question_end - 4 : question_end - 2] == b"\0\1")
        header = query[:2] + b"\x81\x80\0\1" + answer_count.to_bytes(2, "big") + bytes(4)
        record = b"\xc0\x0c\0\1\0\1\0\0\1\0\0\4" + socket.inet_aton("127.0.0.1")
        if server_socket.getsockname()[0] not in silent_servers and not any(name in query for name in silent_names):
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


def start_name_servers():
    """Starts a server on each of NAME_SERVERS, and makes them the resolvers of this mount namespace."""
    resolver_path = Path(tempfile.gettempdir()) / "resolv.conf"
    resolver_path.touch(0o600)
    resolver_path.write_text("".join(f"nameserver {address}\n" for address in NAME_SERVERS))
    subprocess.run(["mount", "--bind", resolver_path, "/etc/resolv.conf"], check=True)
    for address in NAME_SERVERS:
        server_socket = socket.socket(type=socket.SOCK_DGRAM)
        server_socket.bind((address, 53))
        threading.Thread(target=serve_dns, args=[server_socket], daemon=True).start()
