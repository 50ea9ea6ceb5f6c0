"""CFG-4, REP-3: `origins add NAME ADDRESS` adds a running origin, and "no restart is needed".

An origin is removed, and its replacement gets the same name at a new address, which every configuration file lists.
The leader connects to the address that its file had at its start, so the command fails. `--control` keeps the address.
"""

import shutil
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked


@pytest.mark.bug("H128")
def test_removed_origin_cannot_return_at_new_address():
    with Cluster(origin_count=3) as cluster:
        origin = cluster.origins[2]
        run_checked(cluster, "origins remove", origin["name"])
        cluster.kill_node(origin)
        shutil.rmtree(origin["data_directory"])
        old_address = origin["link_address"]
        new_address = old_address if IS_CONTROL else old_address.replace("127.0.0.1", "127.0.0.2")
        for path in map(Path, [cluster.admin_config, *(node["config"] for node in cluster.origins + cluster.edges)]):
            path.write_text(path.read_text().replace(old_address, new_address))
        cluster.start_node(origin)
        result = cluster.run_command("origins add", origin["name"], new_address, "--timeout", "20s")
    assert result.returncode == 0, f"`origins add` at {new_address}: {result.output}"
