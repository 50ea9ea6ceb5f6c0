"""OPS-1, OPS-5: nothing stops a wrong key of the bucket before it has reached most origins.

Every origin's `store.secret_access_key_file` gets a wrong secret, and the operator runs the loop of operations.md.
Expected: `restart` is refused, or `doctor` ends the loop after the first origin. Got: both pass, at least twice.
--control keeps the secret.
"""

import pytest

from regressions.support.bucket import ACCESS_KEY_ID, SECRET_ACCESS_KEY, BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import create_content
from regressions.support.http_client import fetch_responses


def list_bucket_failures(cluster):
    return [
        line
        for line in cluster.run_command("doctor").output.splitlines()
        if line.startswith("FAIL") and "CAA" not in line
    ]


@pytest.mark.bug("H653")
def test_rolling_restart_spreads_wrong_bucket_key():
    files = {f"package-{index}": create_content(index, 300_000) for index in range(20)}
    with S3Server() as server, BucketCluster(server, origin_settings=("concentrate_load=true",)) as cluster:
        secret_path = cluster.directory / "bucket.key"
        secret_path.write_text(SECRET_ACCESS_KEY)
        lines = f'access_key_id = "{ACCESS_KEY_ID}"\nsecret_access_key_file = "{secret_path}"\n'
        for origin in cluster.origins:
            cluster.edit_config(origin, r"\[store\]\n", f"[store]\n{lines}")
        cluster.publish_files(files)
        cluster.erase_caches()
        require_condition(not list_bucket_failures(cluster), "doctor fails before the change")
        if not IS_CONTROL:
            secret_path.write_text("wrong-secret")
        restarted_names = []
        for origin in cluster.origins:
            # The test site has no CAA record, so only the other checks count.
            if list_bucket_failures(cluster) or cluster.restart_node(origin).returncode != 0:
                break
            restarted_names.append(origin["name"])
        statuses = [status for status, _ in fetch_responses(cluster, [f"/{name}" for name in files])]
        log_line("restarted:", restarted_names, "statuses:", statuses)
    assert IS_CONTROL or len(restarted_names) <= 1, (
        f"the loop gave {restarted_names} the wrong key; statuses: {statuses}"
    )
    assert set(statuses) == {200} or not IS_CONTROL
