"""BKT-5: one pack that cannot be rewritten stops all deletions, so a full bucket is never freed and keeps takedowns.

A round of collection first rewrites the packs that are less than half in use, and ends at the first error. The bucket
refuses PUT, as at its quota; or, with `--corrupt`, SeaweedFS cannot read that pack. The round then deletes nothing, although
DELETE works and the large objects need no rewrite. The control has the same fault, but removes no small file.
"""

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, S3Server
from regressions.support.bucket_faults import corrupt_volume
from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("X601")
@pytest.mark.bug("X601", "--corrupt")
def test_failed_repacking_stops_deletions():
    small = {f"small/{index}": create_content(index, 4 * KIB) for index in range(3)}
    large = {name: create_content(name, 3 * MIB) for name in ("removed", "secret")}
    with S3Server() as server, BucketCluster(server, origin_settings=PROMPT_COLLECTION) as cluster:
        cluster.publish_files(large)
        keys = {name: server.find_keys(content)[0] for name, content in large.items()}
        cluster.publish_files(small)
        if "--corrupt" in ARGUMENTS:
            corrupt_volume(server, small["small/0"])
        else:
            cluster.proxy.faults["PUT"] = "forbid"
        run_checked(cluster, "remove", "/removed", *([] if IS_CONTROL else ["/small/0", "/small/1"]))
        run_checked(cluster, "takedown", "/secret")

        def list_remaining_names():
            objects = server.list_objects()
            return [name for name, key in keys.items() if key in objects]

        wait_until(lambda: not list_remaining_names(), 35, 0.5)
        assert list_remaining_names() == [], cluster.run_command("store status").output
