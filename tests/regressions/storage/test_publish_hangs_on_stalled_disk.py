"""PUB-22, REP-11: `publish` hangs without limit while the disk of the one origin that it has chosen is stalled.

Trigger: three origins, default settings. origin-0's data directory is an ext4 loop mount in a private mount namespace
(needs root), whose writes `fsfreeze` blocks. The other two origins are healthy. A file of 100 kB is published.

Expected: the command moves to another origin, or gives up after about 35 s.
Got: it neither ends nor prints anything for 100 s, although the same publish through the other two origins succeeds.

--control leaves out the freeze.
"""

import contextlib
import os
import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("H12")
def test_publish_hangs_on_stalled_disk():
    with ConsensusCluster(3, 1) as cluster, contextlib.ExitStack() as cleanup:
        directory, image = cluster.origins[0]["data_directory"], cluster.directory / "disk.img"
        for origin in cluster.origins:
            cluster.kill_node(origin)
        subprocess.run(["mkfs.ext4", "-q", "-d", directory, image, "96M"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image, directory], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
        cluster.restart_origins()
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", directory], check=True)
            cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", directory])

        # The command uses the origin that answers first, which is usually the first in its list.
        for version in range(20):
            publish = cluster.start_publish({"file": os.urandom(100_000)})
            if not wait_until(lambda: publish.poll() is not None, 100):
                publish.kill()
                other = cluster.start_publish(
                    {"file": os.urandom(100_000)}, config=cluster.create_admin_config(cluster.origins[1:])
                )
                wait_until(lambda: other.poll() is not None, 30)
                pytest.fail(
                    f"publish {version} still ran after 100 s with output {publish.stdout.read()!r}; without origin-0 in admin.toml it exited {other.poll()}"
                )
        print("20 publishes ended in time")
