"""PUB-20, PUB-1: if no origin has a good copy of a file, the next publish uploads it.

Trigger: the procedure "The majority is lost". Two of three origins return with empty disks, and the third lacks one file.
After `recover --accept-data-loss`, the tree is published again while the empty origins are still copying the other files.
Bug: the publish exits with 0 and uploads nothing, and the file answers 503, also after the catch-up.
`--control` publishes after the catch-up.
"""

import re
import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import get_blob_path
from regressions.support.http_client import fetch_responses
from regressions.support.tcp_proxies import start_rate_limit_proxy
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("L39")
def test_publish_during_catch_up_skips_lost_file():
    files = {name: create_content(name, 8 * MIB) for name in ("lost", "a", "b", "c", "d")}
    with Cluster(3, 1) as cluster:
        cluster.publish_files(files)
        *replaced_origins, survivor = cluster.origins
        measure_wait_time(
            lambda: all(get_blob_path(survivor, content).exists() for content in files.values()), 30, interval=0.02
        )
        for origin in cluster.origins:
            cluster.kill_node(origin)
        get_blob_path(survivor, files["lost"]).unlink()
        link = {"bytes_per_second": MIB}
        proxy_port = start_rate_limit_proxy(
            int(survivor["link_address"].split(":")[1]), lambda: link["bytes_per_second"]
        )
        for origin in replaced_origins:
            shutil.rmtree(origin["data_directory"])
            Path(origin["data_directory"]).mkdir()
            cluster.edit_config(origin, re.escape(f'"{survivor["link_address"]}"'), f'"127.0.0.1:{proxy_port}"')
        for origin in cluster.origins:
            cluster.start_node(origin)
        is_recovered = measure_wait_time(
            lambda: cluster.run_command("recover", "--accept-data-loss").returncode == 0, 60, 0.5
        )
        require_condition(is_recovered is not None, "recover failed")

        def finish_catch_up():
            link["bytes_per_second"] = 1000 * MIB
            paths = [get_blob_path(origin, files[name]) for origin in replaced_origins for name in "abcd"]
            require_condition(
                measure_wait_time(lambda: all(map(Path.exists, paths)), 90, interval=0.02) is not None, "no catch-up"
            )
            time.sleep(5)

        head, first_table, *_ = Path(cluster.admin_config).read_text().split("[[origins]]")
        Path(cluster.admin_config).write_text(f"{head}[[origins]]{first_table}")  # As for a publisher near that origin.
        time.sleep(3)
        if IS_CONTROL:
            finish_catch_up()
        result = cluster.publish_files(files)
        finish_catch_up()
        [(status, body)] = fetch_responses(cluster, ["/lost"])
        assert body == files["lost"], f"publish exited with 0 ({result.output!r}); /lost then answered {status}"
