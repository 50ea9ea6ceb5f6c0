"""PUB-1, PUB-31: `publish s3:// --delete` removes the files after a listing's first page, if that has under 999 keys.

Trigger: the store's pages have 900 keys, which S3 allows. Otherwise as L545: with --version-1 a page has `IsTruncated`
and no continuation token, and with --error the second page has status 200 and an error document.
Expected: exit 1. Got: exit 0, and 110 of 1,010 files removed. --control lists all pages correctly.
"""

import threading

import pytest

from regressions.publishing import test_bucket_listing_ends_early as mock_store
from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked, run_logged


@pytest.mark.bug("L617", "--version-1", xfail=True)
@pytest.mark.bug("L617", "--error", xfail=True)
def test_bucket_listing_with_short_pages_ends_early(cluster, monkeypatch):
    monkeypatch.setattr(mock_store, "MAX_PAGE_LENGTH", 900)
    cluster.publish_files(dict.fromkeys(mock_store.NAMES, b"x"), "--prefix=/p")
    with mock_store.BucketServer(("127.0.0.1", 0), mock_store.BucketHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.environment = {
            **{name: value for name, value in cluster.environment.items() if not name.startswith("AWS_")},
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_ACCESS_KEY_ID": "test-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret",
        }
        result = run_logged(cluster, "publish", "s3://mirror/source", "--prefix=/p", "--delete")
        server.shutdown()
    file_count = len(run_checked(cluster, "ls", "/p", "--json").stdout.splitlines())
    assert file_count == len(mock_store.NAMES), f"{file_count} files remain after: {result.output}"
    assert result.returncode == 0 or not IS_CONTROL, result.output
