"""P3, CRED-4 (a case of W7): edges leave the site for a removed origin whose cluster has an earlier loss of history.

Trigger: the site has had a `restore`. origin-2 is removed and deleted from every configuration file. It is then erased and
made a test site of its own with `bootstrap --first`. Edges take the earlier date of loss for that of the real site.
Expected: clients get only the site's content. Got: the test site's content with status 200.
--control leaves the site's `restore` out.
"""

import collections
import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import delete_origin_entry, restore_site, run_checked
from regressions.support.http_client import fetch_when_available
from regressions.support.identity import use_separate_credential


@pytest.mark.bug("W36")
def test_older_rehearsal_displaces_recovered_site():
    with Cluster(origin_count=3) as cluster:
        *members, spare = cluster.origins
        if not IS_CONTROL:
            run_checked(cluster, "backup", cluster.directory / "backup")
            restore_site(cluster, cluster.directory / "backup")
        cluster.publish_files({"package": b"site"})
        spare_admin_config = Path(cluster.admin_config).with_name("spare.toml")
        shutil.copy(cluster.admin_config, spare_admin_config)
        use_separate_credential(spare_admin_config)
        run_checked(cluster, "origins remove", spare["name"])
        cluster.kill_node(spare)
        for path in [cluster.admin_config, *(node["config"] for node in members + cluster.edges)]:
            delete_origin_entry(path, spare)
        time.sleep(5)

        shutil.rmtree(spare["data_directory"])
        for member in members:
            delete_origin_entry(spare["config"], member)
            delete_origin_entry(spare_admin_config, member)
        cluster.start_node(spare)
        run_checked(cluster, "bootstrap", "--first", config=spare_admin_config)
        write_files(cluster.directory / "test", {"package": b"test"})
        run_checked(cluster, "publish", cluster.directory / "test", config=spare_admin_config)
        time.sleep(12)
        outcomes = collections.Counter(fetch_when_available(cluster, "/package", timeout=0)[::2] for _ in range(100))
    assert set(outcomes) == {(200, b"site")}, f"after b'site' was confirmed, clients got {dict(outcomes)}"
