"""Imports the shared harness, and adds measurements that use no metric of the product."""

import re
import ssl
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True

import sys

IS_CONTROL = "--control" in sys.argv


def is_on_disk(edge, content):
    """Returns whether a pack of the cache of `edge` contains the first 4 KiB of `content`."""
    for path in Path(edge["data_directory"]).glob("cache/packs/*"):
        try:
            if content[:4096] in path.read_bytes():
                return True
        except FileNotFoundError:
            pass
    return False


def wait_until(condition, timeout):
    """Returns the seconds until `condition()` was true, or None after `timeout` seconds."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout:
            return None
        time.sleep(0.1)
    return time.monotonic() - start_time


def create_passthrough_context(cluster):
    """Returns a TLS context without a CBC suite."""
    context = ssl.create_default_context(cafile=cluster.ca_certificate)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


class UplinkMeter:
    """Sums the kernel's `bytes_acked` over the sockets of the link port of `origin`. Closed sockets keep their last sample."""

    def __init__(self, origin):
        self.port, self.byte_counts = origin["link_address"].rsplit(":", 1)[1], {}

    def get_sent_bytes(self):
        output = subprocess.run(
            ["ss", "-HtniO", "state", "connected", f"sport = :{self.port}"], capture_output=True, text=True, check=True
        ).stdout
        for peer_port, byte_count in re.findall(rf":{self.port}\s+\S+:(\d+)\s.*?bytes_acked:(\d+)", output):
            self.byte_counts[peer_port] = int(byte_count)
        return sum(self.byte_counts.values())
