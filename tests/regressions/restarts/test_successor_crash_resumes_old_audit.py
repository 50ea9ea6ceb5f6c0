"""PUB-1, PUB-19, REP-2: the audit of a replaced 0.5.0 origin deletes confirmed files once its successor crashes.

Trigger: `restart` replaces 0.5.0 while its audit lists the store (40 ms for each getdents64, by strace, as on a large store), and
a download keeps the old process alive. The successor confirms a publish and is killed. Its lock on `blobs/00` ends with it.
Expected: every confirmed file is served once the origin has been started again, 5 s later.
Got: the old audit has deleted those in the directories that it listed meanwhile.

--twice restarts the successor before the publish, and --second-crash kills and starts it then. --control leaves out the crash.

The bug was found with an earlier release in the place of 0.5.0.
"""

import os
import re
import signal
import ssl
import subprocess
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, KIB, MIB, Cluster, create_content, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.http_client import SlowDownload

FILE_COUNT, FILE_SIZE = 60, 300 * KIB


@pytest.mark.bug("L35")
@pytest.mark.bug("L35", "--twice")
@pytest.mark.bug("L35", "--second-crash")
def test_successor_crash_resumes_old_audit():
    with Cluster(
        origin_settings=("publishing.audit_interval=3s",), binary=get_release_binary("SPLITKEY_0_5")
    ) as cluster:
        origin, image = cluster.origins[0], create_content("image", 60 * MIB)
        cluster.publish_files({"image": image})
        cluster.tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
        _download = SlowDownload(cluster, cluster.edges[0], "/image", image)
        old_pid, trace_path = cluster.list_pids(origin)[0], cluster.directory / "trace"
        injection = "inject=getdents64:delay_exit=40000"
        command = ["strace", "-f", "-qq", "-o", trace_path, "-e", "trace=getdents64", "-e", injection, f"-p{old_pid}"]
        trace_path.touch()
        cluster.children.append(subprocess.Popen(command))
        deadline = time.monotonic() + 30
        while trace_path.read_text().count("getdents64") < 10:
            require_condition(time.monotonic() < deadline, "no audit lists the store")
            time.sleep(0.05)

        install_binary(cluster, BINARY)
        for _ in range(2 if "--twice" in ARGUMENTS else 1):
            output = run_checked(cluster, "restart", config=origin["config"]).output
        new_pid = int(re.search(r"process (\d+)", output)[1])
        if "--second-crash" in ARGUMENTS:
            os.kill(new_pid, signal.SIGKILL)
            while new_pid in cluster.list_pids(origin):
                time.sleep(0.02)
            cluster.start_node(origin)
            new_pid = origin["process_groups"][-1]
            cluster.wait_until_ready(origin)
        cluster.publish_files({f"/new/{index}": create_content(index, FILE_SIZE) for index in range(FILE_COUNT)})
        require_condition(old_pid in cluster.list_pids(origin), "the replaced process has exited")
        if not IS_CONTROL:
            os.kill(new_pid, signal.SIGKILL)
        time.sleep(5)
        if not IS_CONTROL:
            cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        stored_count = len(list((cluster.directory / origin["data_directory"]).glob(f"blobs/??/*-{FILE_SIZE}")))
        result = cluster.run_command("export", cluster.directory / "export", "--prefix", "/new", "--timeout", "3s")
    assert stored_count == FILE_COUNT and result.returncode == 0, (
        f"{stored_count} of {FILE_COUNT} confirmed files are on disk; `export` exited with {result.returncode}"
    )
