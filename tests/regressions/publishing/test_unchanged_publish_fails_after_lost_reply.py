"""PUB-22 and PUB-4: a publish with nothing to change exits 1 if the reply to its commit is lost once.

Trigger: the connection to the origin is reset once, in place of its Nth reply; the script tries each N.
Expected: the command repeats its request and confirms the current generation, as a publish with changes does.
Got: exit 1, "the publication was aborted or has timed out".
--control changes a file before each publish.
"""

import contextlib
import socket

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.tcp_proxies import ThrottledLinks


@pytest.mark.bug("B7")
def test_unchanged_publish_fails_after_lost_reply():
    class CuttingLinks(ThrottledLinks):
        remaining_reply_count = 0

        def forward_stream(self, source, destination, index):
            with contextlib.suppress(OSError):
                is_reply = cluster.origins[index]["link_address"].endswith(f":{source.getpeername()[1]}")
                while data := source.recv(1 << 16):
                    with self.lock:
                        self.remaining_reply_count -= is_reply
                        if is_reply and self.remaining_reply_count == 0:
                            break
                    destination.sendall(data)
            with contextlib.suppress(OSError):
                destination.shutdown(socket.SHUT_RDWR)

    with Cluster() as cluster:
        source_directory, links, failures = cluster.directory / "debian", CuttingLinks(cluster, None), {}
        write_files(source_directory, {"index": b"index"})
        run_checked(cluster, "publish", source_directory, "--prefix", "/debian")
        for attempt_index in range(90):
            if IS_CONTROL:
                write_files(source_directory, {"index": b"%d" % attempt_index})
            links.remaining_reply_count = reply_number = 1 + attempt_index % 30
            result = cluster.run_command("publish", source_directory, "--prefix", "/debian", config=links.config)
            if result.returncode != 0:
                failures[reply_number] = (result.returncode, result.output)
        assert not failures, f"failures after one lost reply, by its number: {failures}"
