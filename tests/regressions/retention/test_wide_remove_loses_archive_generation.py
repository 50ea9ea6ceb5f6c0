"""PUB-18: each archive keeps its newest 16 generations, whatever their age.

One `remove` withdraws a file from two archives, and /debian then gets a bad publish. After 16 publishes of a third
archive, the generation of that `remove` expires, although it is the second newest of /debian. The only target that is
left for a rollback has the removed file. `--control` runs one `remove` for each archive.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import crash_and_start_origins, run_checked


@pytest.mark.bug("L48")
def test_wide_remove_loses_archive_generation():
    with Cluster(origin_settings=["publishing.minimum_retention=1s"]) as cluster:
        for prefix in ("/debian", "/ubuntu", "/fedora"):
            cluster.publish_files({"index": b"good", "withdrawn": b"withdrawn"}, "--prefix", prefix)
        paths = ["/ubuntu/withdrawn", "/debian/withdrawn"]
        for arguments in [[path] for path in paths] if IS_CONTROL else [paths]:
            generation = run_checked(cluster, "remove", *arguments).stdout.split()[1]
        cluster.publish_files({"index": b"bad"}, "--prefix", "/debian")
        for index in range(16):
            cluster.publish_files({"index": b"%d" % index}, "--prefix", "/fedora")
        time.sleep(4)
        crash_and_start_origins(cluster)
        prefixes = ("/debian", "/ubuntu", "/fedora")
        exit_codes = [cluster.run_command("rollback", generation, "--prefix", prefix).returncode for prefix in prefixes]
    expected = [0, int(IS_CONTROL), 1]
    assert exit_codes == expected, f"`rollback {generation}` at {prefixes} exits with {exit_codes}, expected {expected}"
