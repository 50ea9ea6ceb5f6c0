"""H421: `remove`, `hold` and `takedown` queue behind the publishes of their credential, and are refused with them.

Trigger: the blob store's file system is frozen for under 15 s, while 40 publishes run. 32 are admitted and wait for it.
Expected: the three commands, which store no blob, exit with 0. The other 8 publishes exit with 1 and change nothing.
Got: `remove` exited with 1 after 10 s. Manual, because all commands must start within 4 s.
--control leaves out the freeze.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, start_command
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import create_loop_disk
from regressions.support.waiting import wait_until


@pytest.mark.manual
@pytest.mark.bug("H421")
def test_queued_publishes_refuse_removal():
    with ConsensusCluster() as cluster:
        [origin] = cluster.origins
        blob_directory = Path(origin["data_directory"]) / "blobs"
        cluster.kill_node(origin)
        create_loop_disk(blob_directory, 1024 * MIB)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        cluster.publish_files({"removed/a": b"a", "held/b": b"b", "taken-down/c": b"c"})
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", blob_directory], check=True)
        try:
            publishes = [cluster.start_publish({"a": b"%d" % index}, "--prefix", f"/{index}") for index in range(40)]
            wait_until(lambda: all(publish.poll() is not None for publish in publishes), 2)
            urgent_paths = {"remove": "/removed/a", "hold": "/held", "takedown": "/taken-down/c"}
            commands = [start_command(cluster, command, path) for command, path in urgent_paths.items()]
            has_refusals = wait_until(lambda: sum(publish.poll() is not None for publish in publishes) >= 8, 60)
            wait_until(lambda: all(command.poll() is not None for command in commands), 2.5)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", blob_directory], check=False)
        require_condition(has_refusals, "fewer than 8 publishes have exited")
        for command in commands:
            output = command.communicate()[0]
            assert command.returncode == 0, output
        outputs = [publish.communicate()[0] for publish in publishes]
        assert sum("publishes arrive faster" in output for output in outputs) == (0 if IS_CONTROL else 8), outputs
        for index, publish in enumerate(publishes):
            status = cluster.fetch_until_answered(f"/{index}/a", 30)[0]
            assert (publish.returncode, status) in [(0, 200), (1, 404)], outputs[index]
