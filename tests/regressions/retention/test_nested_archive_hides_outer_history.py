"""PUB-18, PUB-32, ARC-1: `diff` and `ls` refuse a retained generation once a nested archive has thinned its own.

Trigger: /debian/security is published more often than `max_generations`, which the case shortens.
Expected: `diff` and `ls` show the own paths of /debian's previous generation, which `history` lists as "only /debian".
Got: exit 1, with the advice to pass the prefix that the command already has.
--control publishes the busy archive beside /debian.
"""

import json

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_history
from regressions.support.waiting import wait_until

BUSY_PREFIX = "/security" if IS_CONTROL else "/debian/security"


def publish_index(cluster, prefix, content):
    return json.loads(cluster.publish_files({"index": content}, "--prefix", prefix, "--json").stdout)["generation"]


@pytest.mark.bug("B607")
def test_nested_archive_hides_outer_history():
    with Cluster(origin_settings=("publishing.max_generations=17",)) as cluster:
        publish_index(cluster, BUSY_PREFIX, b"first")
        publish_index(cluster, BUSY_PREFIX, b"second")
        good_number = publish_index(cluster, "/debian", b"good")
        publish_index(cluster, "/debian", b"bad")
        for version in range(20):
            publish_index(cluster, BUSY_PREFIX, str(version).encode())

        def is_partial():
            rows = get_history(cluster)["generations"]
            return any((row["generation"], row["retained_prefix"]) == (good_number, "/debian") for row in rows)

        require_condition(wait_until(is_partial, 30), f"`history` does not list {good_number} for /debian alone")
        for arguments in (("diff", good_number, "--prefix"), ("ls", "--generation", good_number)):
            result = cluster.run_command(*arguments, "/debian")
            assert "/debian/index" in result.stdout, result.output
            assert IS_CONTROL or (BUSY_PREFIX in result.stderr and BUSY_PREFIX not in result.stdout), result.output
        # An update would delete the files of the archive that it left out.
        options = ["--prefix=/debian", "--generation", good_number, "--update"]
        assert cluster.run_command("export", cluster.directory / "export", *options).returncode == (not IS_CONTROL)
