"""PUB-3, P3: a repeat with --if-generation undoes a later confirmed publish that had nothing to change.

Trigger: generation N has version A. A publish of version B is killed before its commit. A later publish of version A to
the same prefix is confirmed. The killed command is then repeated with `--if-generation N`, as publishing.md says.

Expected: exit 3, and version A stays ("It then never undoes a later publish").
Got: exit 0, and version B is served.

--control gives the later publish one more file, so that it makes a generation.
"""

import re
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster

VERSION_A, VERSION_B = b"A" * 300_000, b"B" * 300_000


@pytest.mark.manual
def test_if_generation_undoes_unchanged_publish():
    with ConsensusCluster(3, 1) as cluster:
        generation = re.search(r"generation (\d+) confirmed", cluster.publish_files({"file": VERSION_A}).output)[1]
        # With the edge paused, --prefetch keeps the publish from reaching its commit.
        cluster.signal_node(cluster.edges[0], signal.SIGSTOP)
        killed = cluster.start_publish({"file": VERSION_B}, "--prefetch")
        time.sleep(0.7)
        require_condition(killed.poll() is None, "the publish ended before the kill")
        killed.kill()
        cluster.signal_node(cluster.edges[0], signal.SIGCONT)

        log_line(
            "later publish:",
            cluster.publish_files({"file": VERSION_A, **({"other": b"x"} if IS_CONTROL else {})}).output,
        )
        repeat = cluster.start_publish({"file": VERSION_B}, "--if-generation", generation)
        log_line("repeat:", repeat.communicate()[0].strip())
        status, body, _ = cluster.fetch_until_answered("/file", 15)
        assert body == VERSION_A, (
            f"the repeat exited {repeat.returncode}, and GET /file gave {status} with version {body[:1].decode()}"
        )
