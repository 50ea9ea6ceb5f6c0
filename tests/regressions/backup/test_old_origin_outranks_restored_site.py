"""REP-2, REP-3, REP-6: a minority may return with an old disk, and all origins may crash at once.

One of three origins is down during a restore, so the operator runs the `recover --without` that `origins list` names.
That origin later returns with its catalog from before the restore, and shows as diverged. After the next crash of all
origins, the two restored voters are marked as damaged and diverged instead, and the site refuses every request, even
once the old catalog is moved away. `--accept` runs the `recover --accept-data-loss` that `origins list` then names, which
adopts the old catalog. `--control` empties the old disk before the origin returns. `--forced` replaces the restore by
a forced recovery without that origin, after which the same steps pass.
"""

import contextlib
import re
import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H95")
def test_old_origin_outranks_restored_site():
    with Cluster(origin_count=3) as cluster:
        *restored_origins, old_origin = cluster.origins
        backup_directory, disk_copy = cluster.directory / "backup", cluster.directory / "disk"
        cluster.publish_files({"index": b"backed up"})
        run_checked(cluster, "backup", backup_directory)
        shutil.copytree(
            restored_origins[0]["data_directory"], disk_copy, ignore=shutil.ignore_patterns("*-1.*", ".tmp*")
        )
        cluster.publish_files({"index": b"before the loss"})
        time.sleep(0.5)
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in restored_origins:
            shutil.rmtree(origin["data_directory"])
        if "--forced" in ARGUMENTS:
            disk_copy.rename(restored_origins[0]["data_directory"])
        else:
            run_checked(cluster, "restore", "--replace-site", backup_directory, config=restored_origins[0]["config"])
        for origin in restored_origins:
            cluster.start_node(origin)
        deadline = time.monotonic() + 60
        while f"--without {old_origin['name']}`" not in cluster.run_command("origins list").output:
            require_condition(time.monotonic() < deadline, "no recovery waits for the stopped origin alone")
            time.sleep(0.2)
        options = ["--accept-data-loss"] if "--forced" in ARGUMENTS else []
        run_checked(cluster, "recover", "--without", old_origin["name"], *options)
        for origin in restored_origins:
            cluster.wait_until_ready(origin)
        cluster.publish_files({"index": b"after the restore"})

        if IS_CONTROL:
            shutil.rmtree(old_origin["data_directory"])
        cluster.start_node(old_origin)
        deadline = time.monotonic() + 60
        while not IS_CONTROL and not re.search("diverged +damaged", cluster.run_command("origins list").output):
            require_condition(time.monotonic() < deadline, "the old origin does not show as diverged")
            time.sleep(0.2)
        require_condition(fetch_when_available(cluster, "/index")[2] == b"after the restore", "the site does not serve")
        print(cluster.run_command("origins list").output)

        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins:
            cluster.start_node(origin)
        status, _, body = fetch_when_available(cluster, "/index", timeout=15)
        print(cluster.run_command("origins list").output)
        message = f"after a crash of all origins, /index gets {status} {body[:24]!r}"
        if status != 200:
            if "--accept" in ARGUMENTS:
                step = "`recover --accept-data-loss`"
                print(cluster.run_command("recover", "--accept-data-loss").output)
            else:
                step = "the old catalog's removal"
                cluster.kill_node(old_origin)
                with contextlib.suppress(FileNotFoundError):
                    shutil.rmtree(Path(old_origin["data_directory"], "catalog"))
                cluster.start_node(old_origin)
            later_status, _, later_body = fetch_when_available(cluster, "/index", timeout=10)
            print(cluster.run_command("origins list").output)
            message += f"; after {step}, {later_status} {later_body[:24]!r}"
        assert body == b"after the restore", message
