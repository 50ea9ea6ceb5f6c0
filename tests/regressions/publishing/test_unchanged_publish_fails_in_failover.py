"""PUB-22, REP-11: a publish with nothing to change fails at once when one origin of three is killed.

Trigger: `splitkey publish` of an unchanged directory (a mirror's usual cron run) while the leader is killed. Default settings.
Expected: the command moves to another origin and confirms the current generation with exit 0, as a publish with changes does.
Got: exit 1 within about a second, "the publication was aborted or has timed out". Nothing aborted it and no timeout passed:
its commit was applied, and the repeated commit does not find that outcome.
`--control` injects the same kills, but each publish changes a file.
"""

import collections
import itertools
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster, write_files

MAX_KILL_COUNT = 40


@pytest.mark.manual
def test_unchanged_publish_fails_in_failover():
    with Cluster(origin_count=3, origin_settings=["workers=1"]) as cluster:
        source, exit_codes, failures, stop_event = (
            cluster.directory / "source",
            collections.Counter(),
            [],
            threading.Event(),
        )
        write_files(source, {"index": b"initial"})
        require_condition(
            cluster.run_command("publish", source, "--prefix", "/archive").returncode == 0, "the first publish failed"
        )

        def publish_repeatedly():
            for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
                if IS_CONTROL:
                    write_files(source, {"index": b"%d" % index})
                result = cluster.run_command("publish", source, "--prefix", "/archive")
                exit_codes[result.returncode] += 1
                if result.returncode and result.duration < 20:
                    log_line(f"exit {result.returncode} after {result.duration} s: {result.output}")
                    failures.append(result)

        publisher = threading.Thread(target=publish_repeatedly)
        publisher.start()
        kill_count, deadline = 0, time.monotonic() + 150
        try:
            while kill_count < MAX_KILL_COUNT and len(failures) < 3 and time.monotonic() < deadline:
                time.sleep(0.5)
                for leader in [
                    origin for origin in cluster.origins if cluster.sum_metrics(origin, "consensus_is_leader")
                ][:1]:
                    cluster.kill_node(leader)
                    kill_count += 1
                    cluster.start_node(leader)
                    for origin in cluster.origins:
                        cluster.wait_until_ready(origin)
        finally:
            stop_event.set()
            publisher.join()
        assert not failures, (
            f"{len(failures)} publishes failed before their timeout in {kill_count} kills of the leader; exit codes {dict(exit_codes)}"
        )
