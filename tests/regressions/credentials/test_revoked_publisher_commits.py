"""CRED-2: a publisher's commit takes effect after `revoke` of that publisher has returned.

Trigger: `revoke` runs while the publisher's commit request waits at an origin. Here it waits because dates are an hour
ahead after a restore, so commits are paced at one a second (docs/publishing.md).
Expected: what clients get once `revoke` has returned does not change afterwards.
Got: the origin checks revocation when a request arrives and then every 250 ms, but not at the commit. The revoked
publisher's content is served.
--control waits for the publisher's commands to end before it revokes.
"""

import random
import threading
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import restore_site, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("X6")
def test_revoked_publisher_commits():
    with Cluster(origin_count=3) as cluster:
        run_checked(cluster, "backup", cluster.directory / "backup")
        restore_site(cluster, cluster.directory / "backup")
        late_commits, deadline, trial_count = [], time.monotonic() + 150, 0
        while time.monotonic() < deadline and len(late_commits) < 2 and trial_count < (15 if IS_CONTROL else 100):
            trial_count += 1
            name, stop_event = f"job-{trial_count}", threading.Event()
            run_checked(cluster, "enroll", name, "--role", "publisher", "--prefix", "/")

            def publish_repeatedly():
                for version in range(100):
                    write_files(cluster.directory / name, {"hello.txt": f"{name} version {version}".encode()})
                    config = Path(cluster.admin_config).parent / name / "admin.toml"
                    if (
                        stop_event.is_set()
                        or cluster.run_command(
                            "publish", cluster.directory / name, "--timeout", "100ms", config=config
                        ).returncode
                    ):
                        return

            thread = threading.Thread(target=publish_repeatedly)
            thread.start()
            time.sleep(random.uniform(0.85, 1.15))
            stop_event.set()
            if IS_CONTROL:
                thread.join()
            run_checked(cluster, "revoke", name)
            body_at_revocation = fetch_when_available(cluster, "/hello.txt")[2]
            thread.join()
            time.sleep(0.3)
            if (body := fetch_when_available(cluster, "/hello.txt")[2]) != body_at_revocation:
                late_commits.append(name)
                log_line(f"after `revoke {name}` returned, clients got {body_at_revocation} and then {body}")
    assert not late_commits, (
        f"{len(late_commits)} of {trial_count} publishers committed after their revocation had returned"
    )
