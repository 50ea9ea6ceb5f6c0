"""`splitkey hold` exited with 3 while change lists were published below its path more often than once per round trip.

A hold conflicted with every commit since its base generation. A rollback must do so, so neither could stop bad publishes.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import get_spare_port
from regressions.support.commands import get_generation
from regressions.support.http_client import get_response
from regressions.support.publish_load import PublishLoad
from regressions.support.tcp_proxies import start_delay_proxy
from regressions.support.waiting import wait_until


def create_distant_config(cluster):
    """Returns a copy of admin.toml whose round trip to the origin takes 300 ms."""
    address, port = cluster.origins[0]["link_address"], get_spare_port(cluster, 0)
    start_delay_proxy(port, int(address.rsplit(":", 1)[1]), 0.15)
    path = Path(cluster.admin_config).with_name("distant.toml")
    path.write_text(Path(cluster.admin_config).read_text().replace(f'"{address}"', f'"127.0.0.1:{port}"'))
    return path


def get_contents(cluster):
    return [get_response(cluster, f"/busy/file-{index}")[2] for index in range(3)]


@pytest.mark.bug("W231")
def test_busy_archive_cannot_be_held(cluster):
    for prefix in ("/busy", "/quiet"):
        cluster.publish_files({"index": b"0"}, "--prefix", prefix)
    config, first_generation = create_distant_config(cluster), get_generation(cluster)
    with PublishLoad(cluster, "/quiet" if IS_CONTROL else "/busy", 3) as load:
        require_condition(wait_until(lambda: load.count_commits() >= 10, 60), "no publish succeeds")
        result = cluster.run_command("hold", "/busy", "--timeout", "5s", config=config)
        assert result.returncode == 0, result.output
        held_contents = get_contents(cluster)
        result_count = len(load.results)
        require_condition(wait_until(lambda: len(load.results) >= result_count + 6, 60), "the publishers have stopped")
        assert get_contents(cluster) == held_contents
        result = cluster.run_command("rollback", first_generation, "--prefix", "/busy", config=config)
        assert result.returncode == 0, result.output
