"""PUB-9: `--delete` leaves an excluded archive to its own publisher, also below a directory with a secret's name.

Trigger: one job publishes /p/.git/o. The job at / has `--delete --exclude /p/.git`.
Expected: the archive stays. Release 0.4.0 withdraws it.
"""

from regressions.support.http_client import fetch_path


def test_excluded_secret_directory_keeps_inner_archive(cluster):
    cluster.publish_files({"pack": b"objects"}, "--prefix", "/p/.git/o", "--include-secret", ".git")
    result = cluster.publish_files({"index": b"site", "p/index": b"project"}, "--delete", "--exclude", "/p/.git")
    assert fetch_path(cluster, "/p/.git/o/pack")[0] == 200, result.output
