"""CRED-2: an administrator's `origins remove` takes effect long after `revoke` of that administrator has returned.

Trigger: three origins, of which one is copying a file over slow links. A second administrator runs `origins remove` for another,
which rightly waits for that copy. The first revokes the second and checks `origins list`, as credentials.md prescribes after a leak.
The copy ends 15 s later.
Expected: the membership stays as listed. Got: the origin is removed, although the command's connection has been closed.

--control revokes before the command starts.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, start_command
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("X6")
def test_revoked_administrator_removes_origin():
    with ConsensusCluster(3, 1) as cluster:

        def list_members():
            return sorted(name for name, role in cluster.get_roles().items() if role != "nonmember")

        proxies, credential_directory = cluster.route_through_proxies(), cluster.directory / "second"
        cluster.restart_origins()
        leader = cluster.find_leader()
        target, lagging = [origin for origin in cluster.origins if origin is not leader]
        run_checked(cluster, "enroll", "second", "--role", "admin", "--output", credential_directory)
        slow_proxies = [proxy for names, proxy in proxies.items() if lagging["name"] in names]
        for proxy in slow_proxies:
            proxy.bytes_per_second = 300_000
        cluster.admin_config, admin_config = cluster.create_admin_config([leader]), cluster.admin_config
        cluster.publish_files({"image": os.urandom(100 * MIB)})
        cluster.admin_config = admin_config
        if IS_CONTROL:
            run_checked(cluster, "revoke", "second", "--force", "--role", "admin")
        removal = start_command(cluster, "origins remove", target["name"], config=credential_directory / "admin.toml")
        time.sleep(2)
        if not IS_CONTROL:
            run_checked(cluster, "revoke", "second", "--force", "--role", "admin")
        time.sleep(15)
        removal.kill()
        log_line(f"origins remove: exit {removal.wait()}; members {list_members()}")
        require_condition(len(list_members()) == 3, "the origin was removed too early")
        for proxy in slow_proxies:
            proxy.bytes_per_second = None
        wait_until(lambda: len(list_members()) < 3, 15, interval=0.5)
        members = list_members()
    assert len(members) == 3, f"15 s after `revoke` returned there were 3 members; now they are {members}"
