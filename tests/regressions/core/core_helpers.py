"""Shared by the scripts of this directory."""

import contextlib
import os
import sys

IS_CONTROL = "--control" in sys.argv


def signal_node(cluster, node, signal_number):
    for pid in cluster.list_pids(node):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def find_serving_origin(cluster):
    """Returns the origin with the most open client connections."""
    return max(cluster.origins, key=lambda origin: cluster.sum_metrics(origin, "origin_(open_)?connections$"))
