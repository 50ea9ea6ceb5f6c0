"""REP-12: on a full disk, small commands use up the log's reserved space, and no removal commits after them.

Trigger: another program fills a sole origin's disk. Settings of 15 kB are then replaced until that fails, at most 400 times.
Expected: a takedown still commits. Got: it exits with 1.

--removals then removes files with long paths one by one. --control replaces the settings once. Needs root.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster
from regressions.support.disks import use_loop_disks


@pytest.mark.bug("H17")
@pytest.mark.bug("H17", "--removals", xfail=True)
def test_small_commands_exhaust_log_space():
    with Cluster() as cluster, use_loop_disks(cluster, cluster.origins, 64 * MIB) as [disk]:
        paths = [f"/{'d' * 250}" * 14 + f"/{index}" for index in range(400 if "--removals" in ARGUMENTS else 0)]
        cluster.publish_files(dict.fromkeys(["file", *paths], b"content"))
        disk.fill_disk()
        path = cluster.directory / "settings.toml"
        for index in range(1 if IS_CONTROL else 400):
            path.write_text(f"# {index:07}\n" * 1500)
            if (result := cluster.run_command("settings", path)).returncode:
                log_line(f"command {index}: {result.output}")
                break
        for index, path in enumerate([] if IS_CONTROL else paths):
            if (result := cluster.run_command("remove", path, "--timeout", "3s")).returncode:
                log_line(f"removal {index}: {result.output[-200:]}")
                break
        result = cluster.run_command("takedown", "/hello.txt")
    assert result.returncode == 0, f"takedown exited {result.returncode}: {result.output}"
