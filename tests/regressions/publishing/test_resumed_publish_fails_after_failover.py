"""PUB-22, REP-11: a resumed publish fails, instead of uploading again, if the origin that has its earlier upload dies.

Trigger: three origins with slow links between them. A publish is killed once its file is on one origin. The rerun asks that origin
what is missing and so uploads nothing; that origin then dies.
Expected: it moves to another origin, uploads the file and exits 0. Got: exit 1 after 20 s, "cannot fetch 1 blobs".

--control has no earlier publish; the origin dies at the same stage.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.tcp_proxies import StallingProxy
from regressions.support.waiting import wait_until


@pytest.mark.bug("B7")
def test_resumed_publish_fails_after_failover():
    with ConsensusCluster(3, 1) as cluster:
        content, proxies = os.urandom(30 * MIB), cluster.route_through_proxies()
        cluster.restart_origins()
        leader = cluster.find_leader()
        holder = next(origin for origin in cluster.origins if origin is not leader)
        for names, proxy in proxies.items():
            proxy.bytes_per_second = 300_000 if holder["name"] in names else None
        # The publisher is nearest to `holder`.
        config = cluster.create_admin_config(cluster.origins)
        for origin in cluster.origins:
            if origin is not holder:
                proxy = StallingProxy(int(origin["link_address"].rsplit(":", 1)[1]))
                proxy.delay, proxies["admin", origin["name"]] = 0.05, proxy
                config.write_text(config.read_text().replace(origin["link_address"], f"127.0.0.1:{proxy.port}"))
        publish = cluster.start_publish({"image": content}, config=config)
        require_condition(wait_until(get_blob_path(holder, content).exists, 20), "the upload went to another origin")
        if not IS_CONTROL:
            publish.kill()
            publish = cluster.start_publish({"image": content}, config=config)
        time.sleep(3)
        require_condition(publish.poll() is None, "the publish ended early")
        cluster.kill_node(holder)
        for proxy in proxies.values():
            proxy.delay = 0
        output = publish.communicate(timeout=120)[0].strip()
    assert publish.returncode == 0, f"publish exited {publish.returncode}: {' '.join(output.split())[:260]}"
