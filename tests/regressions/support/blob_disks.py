"""Origins whose blob directory is too small for the published files."""

import subprocess
from pathlib import Path

from regressions.support.cluster import MIB


def mount_blob_disk(cluster, origin, size):
    """Restarts `origin` with an empty blob directory of `size` bytes, and returns that directory."""
    directory = Path(origin["data_directory"]) / "blobs"
    cluster.kill_node(origin)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory], check=True)
    cluster.start_node(origin)
    cluster.wait_until_ready(origin)
    return directory


def make_origin_full(cluster, origin):
    """Leaves `origin` without room for any new blob."""
    (mount_blob_disk(cluster, origin, 10 * MIB) / "filler").write_bytes(bytes(9 * MIB + MIB // 2))
