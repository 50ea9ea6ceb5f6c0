"""AVL-7, PUB-20: after a transient EIO, a sole origin refuses intact files until it is restarted.

Trigger: reads of one pack and one blob file fail with EIO for 3 s (strace), during which a client requests the file and an audit
runs (`audit_interval` is 1 s). Nothing on disk changes.
Expected: once reads succeed again, the files are served; the scrub and the audits read them.
Got: the file and all 100 files of the pack, which nobody requested, answer 503 until the origin is restarted.

--control attaches strace without the error. --origins N applies the fault to N origins, as on shared network storage.
"""

import collections
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import get_blob_path
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("H16")
def test_transient_read_error_is_permanent():
    with Cluster(origin_count=get_option("--origins", 1), origin_settings=("publishing.audit_interval=1s",)) as cluster:
        files = {f"/small/{index}": create_content(index, 5000) for index in range(100)}
        files["/large"] = create_content("large", 3 * MIB)
        cluster.publish_files(files)
        time.sleep(1)
        tracers = []
        for origin in cluster.origins:
            paths = [
                get_blob_path(origin, files["/large"]),
                *(Path(origin["data_directory"]) / "blobs/packs").iterdir(),
            ]
            injection = [] if IS_CONTROL else ["-e", "inject=read,pread64,preadv2:error=EIO"]
            tracers.append(
                subprocess.Popen(
                    [
                        "strace",
                        "-f",
                        "-qq",
                        "-o",
                        "/dev/null",
                        "-p",
                        str(cluster.list_pids(origin)[0]),
                        *(f"-P{path}" for path in paths),
                        *injection,
                    ]
                )
            )
        cluster.children += tracers
        time.sleep(1)
        log_line("during the fault:", fetch_responses(cluster, ["/large"], timeout=2)[0][0])
        time.sleep(1)
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
        time.sleep(60)
        responses = fetch_responses(cluster, list(files))
        outcomes = collections.Counter(
            (path.split("/")[1], "ok" if response == (200, files[path]) else response[0])
            for path, response in zip(files, responses)
        )
        has_passed = all(outcome == "ok" for _, outcome in outcomes)
        if not has_passed:
            print(cluster.run_command("status").output[:1500])
            for origin in cluster.origins:
                cluster.restart_node(origin)
            time.sleep(2)
            log_line(
                "after a restart, files served:",
                sum(
                    response == (200, content)
                    for content, response in zip(files.values(), fetch_responses(cluster, list(files)))
                ),
            )
        assert has_passed, f"60 s after the last read error: {dict(outcomes)}"
