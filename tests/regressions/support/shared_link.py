"""A slow access link that several connections share."""

import contextlib
import select
import socket
import subprocess
import threading
import time

from regressions.support.tcp_proxies import TruncatingProxy


def limit_link_rate(origin, rate):
    """Limits all that `origin` sends from its link port to `rate`, in the syntax of tc."""
    port = origin["link_address"].rsplit(":", 1)[1]
    for command in [
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 60000",
        "tc qdisc add dev lo parent 1:1 bfifo limit 200000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1",
    ]:
        subprocess.run(command.split(), check=True)


def limit_connection_rate(edge, rate):
    """Limits what `edge` sends to each client port to `rate`, in the syntax of tc. One in 128 pairs of ports shares it."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index in range(128):
        ports = f"match ip sport {edge['port']} 0xffff match ip dport {2 * index} 0xfe"
        commands += [
            f"class add dev lo parent 1: classid 1:{index + 1} htb rate {rate} quantum 60000",
            f"filter add dev lo parent 1: prio 1 protocol ip u32 {ports} flowid 1:{index + 1}",
        ]
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class SharedLink(TruncatingProxy):
    """Forwards one packet of each connection in turn, like a fair queue, and loses none.

    A packet that waited behind another is scheduled from that one's due time, so late wake-ups do not lower the rate.
    """

    def __init__(self, target_port, bytes_per_second, burst_size=0, send_buffer_size=None):
        self.bytes_per_second, self.burst_size, self.send_buffer_size = bytes_per_second, burst_size, send_buffer_size
        self.lock, self.idle_time = threading.Lock(), 0
        super().__init__(target_port)

    def wait_for_turn(self, byte_count, queued_time):
        """Returns the packet's due time, after it has passed."""
        with self.lock:
            start_time = max(self.idle_time, queued_time - self.burst_size / self.bytes_per_second)
            due_time = self.idle_time = start_time + byte_count / self.bytes_per_second
        time.sleep(max(0, due_time - time.monotonic()))
        return due_time

    def forward_connection(self, client):
        if self.send_buffer_size:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, self.send_buffer_size)
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as server:
            queued_time = None
            while data := (source := select.select([client, server], [], [])[0][0]).recv(1400):
                if source is server:
                    readable, writable, _ = select.select([server], [client], [], 0)
                    due_time = self.wait_for_turn(len(data), queued_time or time.monotonic())
                    queued_time = due_time if readable and writable else None
                (server if source is client else client).sendall(data)
