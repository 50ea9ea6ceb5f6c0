"""PUB-3: a repeat with `--if-generation` undoes a later publish's `--mutable` outside that publish's prefix.

Trigger: `publish --prefix /debian/pool --immutable /debian/pool --if-generation N` is killed before its commit.
`publish --prefix /debian/dists --mutable /debian/pool` is then confirmed, and the first command is repeated.
Expected: the repeat exits with 3, as in release 0.3.0. Got: it exits with 0, and responses have `immutable`.
--control runs the second publish at /debian/pool.
"""

import json
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.consensus import ConsensusCluster

POOL = "/debian/pool"
FILES = {"latest.deb": b"version 1"}


@pytest.mark.bug("B78")
def test_repeat_reverses_confirmed_mutable():
    with ConsensusCluster() as cluster:
        cluster.publish_files(FILES, "--prefix", POOL)
        generation = json.loads(cluster.run_command("history", "--json").stdout)["generations"][-1]["generation"]
        options = ("--prefix", POOL, "--immutable", POOL, "--if-generation", str(generation))
        cluster.signal_node(cluster.origins[0], signal.SIGSTOP)
        process = cluster.start_publish(FILES, *options)
        time.sleep(0.3)
        process.kill()
        process.wait()
        cluster.signal_node(cluster.origins[0], signal.SIGCONT)
        prefix = POOL if IS_CONTROL else "/debian/dists"
        cluster.publish_files({"Release": b"release 2"}, "--prefix", prefix, "--mutable", POOL)
        write_files(cluster.directory / "source", FILES)
        result = cluster.run_command("publish", cluster.directory / "source", *options)
        status, _, headers = cluster.fetch_until_answered(f"{POOL}/latest.deb", 10)
        require_condition(status == 200, f"{POOL}/latest.deb has status {status}")
        assert result.returncode == 3 and "immutable" not in headers["Cache-Control"], (
            f"the repeat exited with {result.returncode}; Cache-Control: {headers['Cache-Control']}"
        )
