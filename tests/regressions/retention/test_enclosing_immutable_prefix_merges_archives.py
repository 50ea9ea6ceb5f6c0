"""PUB-13, PUB-18: `--immutable` with a parent of `--prefix` records that parent as the archive.

Trigger: two jobs publish at /releases/app and /releases/nightly, each with `--immutable /releases`.
Expected: they are two archives. `rollback N` without `--prefix` refuses to revert both, and each keeps its own history.
Got: the rollback to a generation of /releases/app exits with 0 and removes the other job's later file. After 17 more
nightly publishes and `minimum_retention` (1 s here), /releases/app has lost all of its generations.
--sibling passes `--immutable /releases/pool`, which neither prefix overlaps.
--control names each job's own prefix in `--immutable`.
"""

import re
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster

IMMUTABLE_PREFIX = "/releases/pool" if "--sibling" in ARGUMENTS else "/releases"


@pytest.mark.bug("L60")
@pytest.mark.bug("L60", "--sibling")
def test_enclosing_immutable_prefix_merges_archives():
    with Cluster(origin_settings=["publishing.minimum_retention=1s"]) as cluster:

        def publish_release(prefix, version):
            files = {f"{version}.tar": f"{prefix} {version}".encode()}
            options = ("--prefix", prefix, "--delete", "--immutable", prefix if IS_CONTROL else IMMUTABLE_PREFIX)
            return int(re.search(r"generation (\d+) confirmed", cluster.publish_files(files, *options).stdout)[1])

        problems = []
        publish_release("/releases/nightly", 1)
        first_generation = publish_release("/releases/app", 1)
        publish_release("/releases/nightly", 2)
        publish_release("/releases/app", 2)
        result = cluster.run_command("rollback", first_generation)
        if cluster.run_command("ls", "/releases/nightly/2.tar").returncode:
            problems.append(f"rollback exited with {result.returncode} and removed /releases/nightly/2.tar")
        second_newest = publish_release("/releases/app", 3)
        publish_release("/releases/app", 4)
        for version in range(3, 20):
            publish_release("/releases/nightly", version)
        time.sleep(4)
        result = cluster.run_command("rollback", second_newest, "--prefix", "/releases/app")
        if result.returncode:
            problems.append(f"the second newest generation of /releases/app is lost: {result.output}")
        assert not problems, "; ".join(problems) or "the two prefixes are separate archives"
