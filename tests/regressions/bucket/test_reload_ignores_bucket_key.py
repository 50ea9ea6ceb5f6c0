"""CFG-2: after the content of `store.secret_access_key_file` has changed, `reload` neither applies it nor names it.

Expected: the origin uses the new secret, or the command says that it needs a restart. Got: "reloaded", and the
origin keeps the former secret. --control changes `store.access_key_id` too, which `reload` does name.
"""

import time

import pytest

from regressions.support.bucket import ACCESS_KEY_ID, SECRET_ACCESS_KEY, BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.waiting import wait_until


def is_bucket_failing(cluster):
    return "cannot read s3://" in cluster.run_command("store status").output


@pytest.mark.bug("B640")
def test_reload_ignores_bucket_key():
    with S3Server() as server, BucketCluster(server, origin_count=1) as cluster:
        origin, secret_path = cluster.origins[0], cluster.directory / "bucket.key"
        secret_path.write_text("former-secret")
        lines = f'access_key_id = "{ACCESS_KEY_ID}"\nsecret_access_key_file = "{secret_path}"\n'
        cluster.edit_config(origin, r"\[store\]\n", f"[store]\n{lines}")
        cluster.kill_node(origin)
        cluster.start_node(origin)
        require_condition(
            wait_until(lambda: is_bucket_failing(cluster), 30, 0.5), "the store accepts the former secret"
        )
        secret_path.write_text(SECRET_ACCESS_KEY)
        if IS_CONTROL:
            cluster.edit_config(origin, ACCESS_KEY_ID, "another-key")
        result = cluster.run_command("reload", config=origin["config"])
        log_line(result.returncode, result.output)
        if "restart" not in result.output:
            time.sleep(12)
            assert not is_bucket_failing(cluster), (
                f"`reload` printed {result.output!r}, and the former secret is in use"
            )
