"""W422: `--if-generation` exits with 3 although no command was confirmed after that generation.

Trigger: a command has died with a claim of the archive, and a conditional publish has more than one batch of changes.
Expected: it commits once the claim has expired. With --overlap, a removal commits meanwhile, so it exits with 3.
Got: exit 3, "the catalog is at generation 2, not at generation 2". After exit 4, that says that the first run has committed.
--control leaves out the claim and the removal.
"""

import json

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.publisher_client import renew_claim
from regressions.support.waiting import wait_until


@pytest.mark.bug("W422")
@pytest.mark.bug("W422", "--overlap")
def test_claim_fails_conditional_publish():
    has_overlap = "--overlap" in ARGUMENTS and not IS_CONTROL

    def has_publish_exited():
        if not IS_CONTROL:
            renew_claim(cluster, b"pypi")
        return publish.poll() is not None

    with ConsensusCluster() as cluster:
        result = cluster.publish_files({"kept": b"kept", "removed": b"removed"}, "--prefix", "/pypi", "--json")
        options = ["--prefix", "/pypi", "--if-generation", str(json.loads(result.stdout)["generation"])]
        if not IS_CONTROL:
            renew_claim(cluster, b"pypi")
        publish = cluster.start_publish({f"pool/{index}": b"new" for index in range(5000)}, *options)
        wait_until(has_publish_exited, 5, interval=1)
        if has_overlap:
            require_condition(cluster.run_command("remove", "/pypi/removed").returncode == 0, "`remove` failed")
        output = publish.communicate(timeout=200)[0]
        status = cluster.fetch_until_answered("/pypi/pool/0", 30)[0]
        assert (publish.returncode, status) == ((3, 404) if has_overlap else (0, 200)), output
