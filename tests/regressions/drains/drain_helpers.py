"""Shared functions of the scripts about replaced processes."""

import http.client
import os
import signal
import socket
import threading

from harness import KIB, require_condition
from storage_helpers import wait_until


def kill_successor(cluster, origin, replaced_pids):
    # `splitkey hold-lock` is in the origin's session until it has started.
    wait_until(lambda: len(set(cluster.list_pids(origin)) - set(replaced_pids)) == 1, 60)
    for pid in set(cluster.list_pids(origin)) - set(replaced_pids):
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: cluster.list_pids(origin) == replaced_pids, 10)


class PipelinedDownload:
    """A slow download that cannot move, because a second request follows. Its request is incomplete until `finish_request`."""

    def __init__(self, cluster, path, content):
        self.content, self.outcome, self.finish_event = content, None, threading.Event()
        client_socket = socket.socket()
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        client_socket.settimeout(90)
        client_socket.connect(("127.0.0.1", cluster.edges[0]["port"]))
        self.socket = cluster.tls_context.wrap_socket(client_socket, server_hostname="localhost")
        self.socket.sendall(f"GET {path} HTTP/1.1\r\n".encode())
        self.response = http.client.HTTPResponse(self.socket)
        self.thread = threading.Thread(target=self.read_body, daemon=True)

    def finish_request(self, expected_status=200):
        self.socket.sendall(b"Host: localhost\r\n\r\nGET /hello.txt HTTP/1.1\r\nHost: localhost\r\n\r\n")
        self.response.begin()
        require_condition(self.response.status == expected_status, f"the status is {self.response.status}")
        self.thread.start()

    def read_body(self):
        body = bytearray()
        try:
            while data := self.response.read(16 * KIB):
                body += data
                self.finish_event.wait(0.2)
            self.outcome = "ok" if body == self.content else f"cut at {len(body)}"
        except OSError as error:
            self.outcome = f"{type(error).__name__} at {len(body)}"
        self.response.close()
        self.socket.close()

    def finish_download(self):
        self.finish_event.set()
        self.thread.join()
        return self.outcome
