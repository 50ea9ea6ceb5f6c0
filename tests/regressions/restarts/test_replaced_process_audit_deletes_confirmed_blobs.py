"""PUB-19, PUB-1: an audit that is in progress at a restart in place deletes the blobs of a later confirmed publish.

Trigger: `splitkey restart` while an audit deletes the blobs of an expired generation, then a publish of 10 of those files.
A slow download keeps each replaced process running.
The disk needs 40 ms for each unlink (strace), in the control too. Retention and `audit_interval` are shortened.
Expected: every file of the confirmed publish is served.
Got: the successor counts the blobs as stored, the publish exits 0, and the replaced process then deletes them on every
origin. Their paths answer 503 permanently.

--control omits the restarts. --origins N sets the number of origins (default 3).
"""

import collections
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content, start_wrapped_node, write_files
from regressions.support.disks import get_blob_path
from regressions.support.http_client import fetch_responses, start_passthrough_download
from regressions.support.waiting import measure_wait_time

# At the default interval, no scrub runs in the first 10 minutes of a process. Its open descriptors would hide the loss until the next start.
SETTINGS = (
    "publishing.retained_generations=1",
    "publishing.minimum_retention=0s",
    "publishing.audit_interval=5s",
    "publishing.scrub_rate=0B",
)
SLOW_UNLINK = [
    "strace",
    "-f",
    "-qq",
    "--seccomp-bpf",
    "-o",
    "/dev/null",
    "-e",
    "trace=unlink,unlinkat",
    "-e",
    "inject=unlink,unlinkat:delay_exit=40ms",
]


@pytest.mark.bug("L1")
def test_replaced_process_audit_deletes_confirmed_blobs():
    with Cluster(origin_count=get_option("--origins", 3), origin_settings=SETTINGS) as cluster:
        files = {f"/package-{index}.deb": create_content(index, 260 * KIB) for index in range(600)}
        image = create_content("image", 48 * MIB)
        write_files(cluster.directory / "pool", files)
        cluster.publish_files({"image.iso": image})
        require_condition(
            cluster.run_command("publish", cluster.directory / "pool", "--prefix", "/pool").returncode == 0,
            "the first publish succeeds",
        )
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins:
            start_wrapped_node(cluster, origin, SLOW_UNLINK)
        for node in cluster.origins + cluster.edges:
            cluster.wait_until_ready(node)
        time.sleep(3)
        downloads = []
        while not all(cluster.sum_metrics(origin, r"_total.*passthrough") for origin in cluster.origins):
            require_condition(len(downloads) < 60, "every origin serves a download")
            downloads.append(start_passthrough_download(cluster, "/image.iso", image))
            time.sleep(0.3)
        blob_paths = {
            path: [get_blob_path(origin, content) for origin in cluster.origins] for path, content in files.items()
        }

        def count_stored_blobs():
            return [
                sum(paths[index].exists() for paths in blob_paths.values()) for index in range(len(cluster.origins))
            ]

        log_line(cluster.run_command("remove", "/pool").output)
        require_condition(
            measure_wait_time(lambda: max(count_stored_blobs()) < len(files), 30, interval=0.02) is not None,
            "an audit starts on every origin",
        )
        log_line("audits are running; stored blobs:", count_stored_blobs())
        for origin in [] if IS_CONTROL else cluster.origins:
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
            log_line(
                f"restart of {origin['name']}: exit 0 after {result.duration} s; processes: {len(cluster.list_pids(origin)) - 1}"
            )
        # An audit proceeds in the order of the hashes.
        returned_files = {path: files[path] for path in sorted(files, key=lambda path: blob_paths[path][0])[-10:]}
        write_files(cluster.directory / "returned", returned_files)
        result = cluster.run_command("publish", cluster.directory / "returned", "--prefix", "/pool")
        log_line(
            f"publish: exit {result.returncode} after {result.duration} s: {result.output}; stored blobs: {count_stored_blobs()}"
        )
        if result.returncode != 0:
            pytest.fail(f"the publish failed with all origins running: {result.output}")
        time.sleep(45)
        lost_paths = [path for path in returned_files if not any(map(Path.exists, blob_paths[path]))]
        responses = fetch_responses(cluster, ["/pool" + path for path in returned_files])
        outcomes = collections.Counter(
            "ok" if response == (200, content) else f"{response[0]} {response[1][:60]!r}"
            for content, response in zip(returned_files.values(), responses)
        )
        log_line("45 s later; stored blobs:", count_stored_blobs())
        assert outcomes["ok"] == len(returned_files), (
            f"{len(lost_paths)} of {len(returned_files)} files of the confirmed publish are on no origin; responses: {dict(outcomes)}"
        )
