"""PUB-1, PUB-20 (L55): if no origin has a good copy, the next publish uploads it.

Trigger: one file's blob vanishes on every origin. The last origin restarts, and reports it as missing. The tree is then
published again through the first origin. This is repeated five times.
Expected: each publish uploads the file. Got: exit code 0 without an upload, and the file stays lost.
`--origins N` sets the number of origins (default 5). `--control` publishes through the origin that has restarted.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("L55")
def test_publish_ignores_single_known_loss():
    content, upload_results = create_content("file", MIB), []
    with ConsensusCluster(get_option("--origins", 5), 1) as cluster:
        first, *_, last = cluster.origins
        source, paths = cluster.directory / "source", [get_blob_path(origin, content) for origin in cluster.origins]
        write_files(source, {"file": content})
        for _ in range(5):
            run_checked(cluster, "publish", source, config=cluster.create_admin_config([last]))
            require_condition(wait_until(lambda: all(path.exists() for path in paths), 30), "an origin lacks the blob")
            time.sleep(1)
            cluster.kill_node(last)
            for path in paths:
                path.unlink()
            cluster.start_node(last)
            cluster.wait_until_ready(last)
            require_condition(
                wait_until(lambda: cluster.sum_metrics(last, "origin_missing_blobs"), 30), "no loss is known"
            )
            time.sleep(2)
            run_checked(cluster, "publish", source, config=cluster.create_admin_config([last if IS_CONTROL else first]))
            upload_results.append(any(path.exists() for path in paths))
    assert all(upload_results), f"whether each confirmed publish uploaded the lost file: {upload_results}"
