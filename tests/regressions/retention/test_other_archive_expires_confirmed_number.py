"""PUB-13, PUB-18, ARC-1: another archive's publishes end the rollback to a number that `publish` has printed.

Trigger: a publish of /debian changes nothing, and prints a number that confirms the last generation of /pypi. That
generation is then thinned away. The case shortens `max_generations`.
Expected: `rollback NUMBER --prefix /debian` works, as `ls --generation NUMBER /debian` does: /debian retains that tree.
Got: exit 1, "generation N is not retained".
--control has no publish of /pypi directly before the unchanged one.
"""

import json

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_history, run_checked
from regressions.support.http_client import get_response
from regressions.support.waiting import wait_until


def publish_index(cluster, prefix, content):
    return json.loads(cluster.publish_files({"index": content}, "--prefix", prefix, "--json").stdout)["generation"]


@pytest.mark.bug("B606", xfail=True)
def test_other_archive_expires_confirmed_number():
    with Cluster(origin_settings=("publishing.max_generations=17",)) as cluster:
        publish_index(cluster, "/pypi", b"first")
        pypi_number = publish_index(cluster, "/pypi", b"second")
        publish_index(cluster, "/debian", b"good")
        if not IS_CONTROL:
            pypi_number = publish_index(cluster, "/pypi", b"third")
        good_number = publish_index(cluster, "/debian", b"good")
        publish_index(cluster, "/debian", b"bad")
        for version in range(20):
            publish_index(cluster, "/pypi", str(version).encode())

        def is_thinned():
            return all(row["generation"] != pypi_number for row in get_history(cluster)["generations"])

        require_condition(wait_until(is_thinned, 30), f"generation {pypi_number} was not thinned away")
        run_checked(cluster, "ls", "/debian", "--generation", good_number)
        result = cluster.run_command("rollback", good_number, "--prefix", "/debian")
        assert (result.returncode, get_response(cluster, "/debian/index")[2]) == (0, b"good"), result.output
