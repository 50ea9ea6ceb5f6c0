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
import sys
import threading
import time
from pathlib import Path

from consensus_helpers import IS_CONTROL, ConsensusCluster, wait_until
from harness import log_line, report_result, require_condition

with ConsensusCluster(3 if "--three" in sys.argv else 5, 1, ["workers=1"]) as cluster:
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
    report_result(not responses[200, b"old"], f"after {attempt + 1} starts, GET /file gave {dict(responses)}")
