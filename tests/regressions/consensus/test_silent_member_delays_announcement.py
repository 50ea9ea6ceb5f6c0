"""L9 (P3, REP-3): an origin with an old disk and configuration serves a replaced file if another member is silent.

Trigger: a site of one origin grows to five and publishes. origin-4 stops answering, and origin-0 returns from an image
of the machine that was made before the growth. The other three run intact, have a quorum and reach origin-0.
With --three the site grows to three, so one intact origin runs.

Expected: the confirmed file, or a refusal.

--control leaves the last origin running.
"""

import collections
import shutil
import signal
import threading
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("L9", "--three")
def test_silent_member_delays_announcement():
    with ConsensusCluster(3 if "--three" in ARGUMENTS else 5, 1, ["workers=1"]) as cluster:
        first, *added = cluster.origins
        config, image = Path(first["config"]), cluster.directory / "image"
        current_config = config.read_text()

        def run_checked(*arguments):
            result = cluster.run_command(*arguments)
            require_condition(result.returncode == 0, result.output)

        for origin in added:
            run_checked("origins remove", origin["name"])
            cluster.kill_node(origin)
            cluster.erase_disk(origin)
            cluster.delete_origin_entry(config, origin["name"])
        cluster.publish_files({"file": b"old"})
        cluster.kill_node(first)
        old_config = config.read_text()
        shutil.copytree(first["data_directory"], image)

        config.write_text(current_config)
        for origin in cluster.origins:
            cluster.start_node(origin)
        cluster.wait_until_ready(first)
        for origin in added:
            run_checked("origins add", origin["name"], origin["link_address"])
        require_condition(wait_until(lambda: set(cluster.get_roles().values()) == {"leader", "voter"}, 20), "no votes")
        cluster.publish_files({"file": b"new"})
        cluster.attach_edge(cluster.edges[0], [first])
        responses = collections.Counter()

        def run_reader():
            while True:
                status, body, _ = cluster.fetch_path("/file")
                responses[status, body[:3]] += 1
                time.sleep(0.05)

        threading.Thread(target=run_reader, daemon=True).start()
        if not IS_CONTROL:
            cluster.signal_node(added[-1], signal.SIGSTOP)
        config.write_text(old_config)
        # The result depends on the phase of the others' polling, so each attempt starts at another one.
        for attempt in range(8):
            cluster.kill_node(first)
            cluster.erase_disk(first)
            shutil.copytree(image, first["data_directory"])
            time.sleep(1.5 + 0.15 * attempt)
            cluster.start_node(first)
            has_old_response = wait_until(lambda: responses[200, b"old"], 3)
            log_line(attempt, dict(responses))
            if has_old_response:
                time.sleep(3)
                break
        assert not responses[200, b"old"], f"after {attempt + 1} starts, GET /file gave {dict(responses)}"
