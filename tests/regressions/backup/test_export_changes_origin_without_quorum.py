"""PUB-21, PUB-22: an export that has listed its files continues at another origin, also without a quorum.

X41's fix makes an origin refuse administrators until its first read barrier. All routes share that barrier, so one that an
edge's request has caused is enough.
Trigger: during an export, its origin and a second of three are killed. Since its start, the third has had requests from an
edge, but none from an administrator. Expected: exit 0 and the exact tree.
`--control` kills only the export's origin, which leaves a quorum.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.tcp_proxies import StallingProxy
from regressions.support.waiting import wait_until


@pytest.mark.bug("X41")
def test_export_changes_origin_without_quorum():
    FILES = {f"package-{index}": create_content(index, MIB) for index in range(16)}

    with ThreadPoolExecutor() as executor, ConsensusCluster(3) as cluster:
        first_origin, second_origin, surviving_origin = cluster.origins
        cluster.publish_files(FILES, "--prefix=/pool")
        cluster.kill_node(surviving_origin)
        cluster.start_node(surviving_origin)
        cluster.wait_until_ready(surviving_origin)
        # These requests also prove that the surviving origin has every file.
        cluster.attach_edge(cluster.edges[0], [surviving_origin])
        for name, content in FILES.items():
            require_condition(cluster.fetch_until_answered(f"/pool/{name}", 20)[1] == content, f"{name} is not served")
        time.sleep(1)

        config = cluster.create_admin_config([first_origin, surviving_origin])
        proxies = []
        for origin in (first_origin, surviving_origin):
            proxies.append(StallingProxy(int(origin["link_address"].rsplit(":", 1)[1])))
            config.write_text(config.read_text().replace(origin["link_address"], f"127.0.0.1:{proxies[-1].port}"))
        first_proxy, surviving_proxy = proxies
        first_proxy.bytes_per_second = MIB
        surviving_proxy.is_sending.clear()

        output_directory = cluster.directory / "export"
        export = executor.submit(cluster.run_command, "export", output_directory, "--prefix=/pool", config=config)
        has_first_file = wait_until(lambda: any(output_directory.glob("package-*")), 40)
        require_condition(has_first_file and not export.done(), "the export is not in progress")
        if not IS_CONTROL:
            cluster.kill_node(second_origin)
        cluster.kill_node(first_origin)
        require_condition(not all((output_directory / name).exists() for name in FILES), "the export needs no failover")
        surviving_proxy.is_sending.set()
        result = export.result()
        exported_files = {path.name: path.read_bytes() for path in output_directory.iterdir()}
    assert result.returncode == 0 and exported_files == FILES, (
        f"`export` exited with {result.returncode} and wrote {len(exported_files)} of {len(FILES)} files: {result.output!r}"
    )
