"""Runs squid as a forward proxy with one parent."""

import contextlib
import signal
import socket
import subprocess
import time

from harness import reserve_base_port

ANONYMOUS_DIRECTIVES = "via off\nforwarded_for delete"


@contextlib.contextmanager
def run_squid(cluster, directives="", port=None):
    """Yields squid's port. Its parent is the first edge."""
    port = port or reserve_base_port()
    config_path = cluster.directory / f"squid-{port}.conf"
    config_path.write_text(f"""
http_port 127.0.0.1:{port}
{directives}
cache_peer 127.0.0.1 parent {cluster.edges[0]["port"]} 0 no-query no-digest no-netdb-exchange originserver tls tls-flags=DONT_VERIFY_PEER
never_direct allow all
http_access allow all
visible_hostname localhost
dns_nameservers 127.0.0.1
pinger_enable off
pid_filename none
access_log none
cache_log /dev/null
""")
    process = subprocess.Popen(["squid", "-N", "-n", f"test{time.time_ns()}", "-f", config_path], cwd="/")
    cluster.children.append(process)
    for _ in range(100):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            break
        time.sleep(0.2)
    try:
        yield port
    finally:
        process.send_signal(signal.SIGINT)
        process.wait(30)
