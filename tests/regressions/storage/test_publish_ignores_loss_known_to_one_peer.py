"""PUB-1, PUB-20: if no origin has a good copy, the next publish uploads it.

Trigger: the packs of 1,500 files, more than origins tell each other of, are truncated on all three origins. The audit of
one finds that. The tree is then published again through another origin.
Expected: the publish uploads every file.
Got: it exits with 0, and 500 files stay lost.
`--control` publishes through the origin that has found it.
"""

import asyncio
import os
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import fetch_paths
from regressions.support.waiting import wait_until


@pytest.mark.bug("L55")
def test_publish_ignores_loss_known_to_one_peer():
    files = {f"/{index}": create_content(index, KIB) for index in range(1500)}
    with ConsensusCluster(3, 1) as cluster:
        first, others = cluster.origins[0], cluster.origins[1:2]
        for origin in others:
            cluster.kill_node(origin)
            cluster.edit_config(origin, r"\Z", '\n[publishing]\naudit_interval = "1s"\n')
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        source = cluster.directory / "source"
        write_files(source, files)
        run_checked(cluster, "publish", source)

        def list_packs():
            return [path for origin in cluster.origins for path in Path(origin["data_directory"]).glob("blobs/packs/*")]

        require_condition(wait_until(lambda: len(list_packs()) >= 3, 30), "an origin lacks the pack")
        time.sleep(2)
        for path in list_packs():
            os.truncate(path, 0)
        has_found_loss = wait_until(
            lambda: all(cluster.sum_metrics(origin, "origin_missing_blobs") == len(files) for origin in others), 60
        )
        require_condition(has_found_loss, "the audits have not found the loss")
        time.sleep(3)
        config = cluster.create_admin_config([others[0] if IS_CONTROL else first])
        output = run_checked(cluster, "publish", source, config=config).output
        outcomes = asyncio.run(fetch_paths(cluster, cluster.edges[0], files, list(files)[:32], 32, 1))
    assert f"uploaded {len(files)} blobs" in output and set(outcomes) == {"ok"}, f"{output}; requests: {outcomes}"
