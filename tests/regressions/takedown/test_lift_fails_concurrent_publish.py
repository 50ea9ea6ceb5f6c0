"""PUB-4: commands conflict only if one prefix contains the other, and a publish that loses compares again.

Trigger: `takedown --lift` commits while a publish that has the content at a new path is computing its SHA-256 hashes.
Bug: on healthy origins, the publish exits with 1 after its `--timeout`, because it never uploads the lifted file.
`--control` lifts the takedown before the publish starts.
"""

import signal
import subprocess

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.disks import get_blob_path
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("B45")
def test_lift_fails_concurrent_publish():
    content = create_content("file", MIB)
    with Cluster(3, 1) as cluster:

        def lift_takedown():
            result = cluster.run_command("takedown", "--lift", blake3.blake3(content).hexdigest())
            require_condition(result.returncode == 0, result.output)

        cluster.publish_files({"file": content})
        require_condition(cluster.run_command("takedown", "/file").returncode == 0, "the takedown failed")
        paths = [get_blob_path(origin, content) for origin in cluster.origins]
        require_condition(
            measure_wait_time(lambda: not any(path.exists() for path in paths), 30, interval=0.02) is not None,
            "no deletion",
        )
        source = cluster.directory / "source"
        write_files(source, {"copy": content, "image": create_content("image", 100 * MIB)})
        if IS_CONTROL:
            lift_takedown()
        publisher = subprocess.Popen(
            [cluster.program, "publish", "--config", cluster.admin_config, source, "--prefix", "/archive"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=cluster.environment,
        )
        cluster.children.append(publisher)
        if not IS_CONTROL:
            require_condition("taken down" in publisher.stdout.readline(), "the publish did not warn of the takedown")
            publisher.send_signal(signal.SIGSTOP)  # Stands for the time that a larger image takes to hash.
            lift_takedown()
            publisher.send_signal(signal.SIGCONT)
        output = publisher.communicate(timeout=120)[0]
        assert publisher.returncode == 0, f"publish exited with {publisher.returncode}: {output[:300]!r}"
