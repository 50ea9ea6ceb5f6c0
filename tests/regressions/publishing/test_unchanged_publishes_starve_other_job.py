"""PUB-4, PUB-24: a command with nothing to change makes no generation, and one publisher cannot fail others' commits.

Trigger: a job publishes the site's unchanged top-level page every second, at / with `--exclude /debian`. The /debian job is
200 ms from the origin, so that each of its attempts outlasts that interval, as the scan of a large tree does a timer's.
Expected: the /debian job is confirmed, as with release 0.3.0. Got: exit 3 on every run, although nothing else has changed.

--enclosing swaps the roles, so that the slow job is the one at /. --first has no earlier publish of /debian.
--same-prefix gives both jobs the prefix /, with different sources.
--control leaves out the unchanged publishes.
"""

import threading
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.tcp_proxies import start_link


@pytest.mark.bug("H65")
@pytest.mark.bug("H65", "--enclosing")
@pytest.mark.bug("H65", "--first")
@pytest.mark.bug("H65", "--same-prefix")
def test_unchanged_publishes_starve_other_job():
    with Cluster() as cluster:
        top_level, archive = cluster.directory / "initial", cluster.directory / "debian"
        write_files(archive, {"InRelease": b"old"})
        frequent_job, slow_job = (top_level, "--exclude", "/debian"), (archive, "--prefix", "/debian")
        if "--same-prefix" in ARGUMENTS:
            frequent_job, slow_job = (top_level,), (archive,)
        if "--first" not in ARGUMENTS:
            require_condition(cluster.run_command("publish", *slow_job).returncode == 0, "publish failed")
        if "--enclosing" in ARGUMENTS:
            frequent_job, slow_job = slow_job, frequent_job
        address, distant_config = (
            cluster.origins[0]["link_address"],
            Path(cluster.admin_config).with_name("distant.toml"),
        )
        port = start_link(int(address.rsplit(":", 1)[1]), one_way_delay=0.1)
        distant_config.write_text(Path(cluster.admin_config).read_text().replace(address, f"127.0.0.1:{port}"))
        stop_event, outputs = threading.Event(), []

        def repeat_unchanged_publish():
            while not IS_CONTROL and not stop_event.wait(1):
                outputs.append(cluster.run_command("publish", *frequent_job).stdout)

        thread = threading.Thread(target=repeat_unchanged_publish)
        thread.start()
        write_files(slow_job[0], {"InRelease": b"new"})
        result = cluster.run_command("publish", *slow_job, config=distant_config)
        stop_event.set()
        thread.join()
        require_condition(
            all(": 0 paths" in output for output in outputs), f"the frequent job changed paths: {outputs}"
        )
    assert result.returncode == 0, (
        f"beside {len(outputs)} unchanged publishes: exit {result.returncode} after {result.duration} s: {result.output}"
    )
