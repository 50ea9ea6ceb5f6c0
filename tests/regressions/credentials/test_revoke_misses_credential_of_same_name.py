"""CRED-2: `revoke NAME` prints "Revoked NAME." while the publisher of that name goes on publishing.

Trigger: a publisher is enrolled with --output outside the site's directory, under a name that an edge also has (names are
"unique among those of its role"). `cluster/issued_certificates/` records it, but `revoke` does not read that directory.
Expected: the publisher is refused, or `revoke` fails and asks for --role.
Got: exit 0. Only the edge is revoked, irreversibly, and the publisher's next publish is confirmed.
--control puts the output directory inside the site's directory.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("X1")
def test_revoke_misses_credential_of_same_name():
    with Cluster(edge_count=2) as cluster:
        name = cluster.edges[1]["name"]
        directory = Path(cluster.admin_config).parent / "job" if IS_CONTROL else cluster.directory / "job"
        run_checked(cluster, "enroll", name, "--role", "publisher", "--prefix", "/", "--output", directory)
        revocation = cluster.run_command("revoke", name)
        log_line("revoke:", revocation.returncode, revocation.output)
        time.sleep(2)
        write_files(cluster.directory / "tree", {"hello.txt": b"replaced"})
        publication = cluster.run_command("publish", cluster.directory / "tree", config=directory / "admin.toml")
        body = fetch_when_available(cluster, "/hello.txt")[2]
    assert revocation.returncode != 0 or publication.returncode != 0, (
        f"`revoke {name}` exited with {revocation.returncode}, a later publish by {name} with {publication.returncode}; clients get {body}"
    )
