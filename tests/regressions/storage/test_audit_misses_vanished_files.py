"""REP-3: on a large site, an audit examined only 131,072 blobs, so a vanished file stayed unnoticed for many audits.

The site has 400,000 small files and 12 large ones, whose copies are deleted at one origin of two. One audit must find them
all. In the control, the site has only the large files.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until

AUDIT_SECONDS = 60


@pytest.mark.bug("L731")
def test_one_audit_finds_every_vanished_file():
    large_files = {f"large/{index}": create_content(index, 300 * KIB) for index in range(12)}
    small_files = {f"small/{index % 400}/{index}": b"%d" % index for index in range(0 if IS_CONTROL else 400_000)}
    with ConsensusCluster(2, origin_settings=["publishing.audit_interval=1h"]) as cluster:
        source, origin = cluster.directory / "source", cluster.origins[1]
        write_files(source, large_files | small_files)
        run_checked(cluster, "publish", source, timeout=600)
        paths = [get_blob_path(origin, content) for content in large_files.values()]

        def count_copies():
            return sum(path.exists() for path in paths)

        require_condition(wait_until(lambda: count_copies() == len(paths), 120), "the origin lacks a file")
        cluster.edit_config(origin, 'audit_interval = "1h"', f'audit_interval = "{AUDIT_SECONDS}s"')
        # The repair of this file shows that the listing at the start has ended.
        cluster.kill_node(origin)
        paths[0].unlink()
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        require_condition(wait_until(paths[0].exists, 120), "the origin has not repaired its store")
        for path in paths:
            path.unlink()
        require_condition(wait_until(count_copies, 5 * AUDIT_SECONDS), "no audit has found a vanished file")
        assert wait_until(lambda: count_copies() == len(paths), AUDIT_SECONDS / 2), (
            f"{count_copies()} files are repaired"
        )
