"""TRF-2: a request through a symlink gets the wrong rule.

B880: an `allow` for a file below a symlink precedes a `deny` of that symlink. Got: 403, where release 0.5.0 serves it.
X881: a rule denies a file below `stable`, and `latest -> stable`. Got: 200 below /latest.
X882: a quota for /iso precedes a wider limit that also has `paths`. Got: no quota through a symlink to an image.
X930: a symlink's own path has a quota and its target a rate, or the reverse. Got: only the target's limit.
--control publishes no symlinks (B880, X930), or requests the path that the rule names.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response, get_response_status
from regressions.support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("single_utc_day")


def publish_site(cluster, files, symlinks, rules):
    source, rules_path = cluster.directory / "source", cluster.directory / "rules.toml"
    write_files(source, files)
    for name, target in symlinks.items():
        (source / name).symlink_to(target)
    run_checked(cluster, "publish", source)
    rules_path.write_text(f"rule = [{', '.join(rules)}]\n")
    run_checked(cluster, "rules", rules_path)


@pytest.mark.bug("B880")
def test_symlink_overrides_exception(deployed_cluster):
    cluster = deployed_cluster
    directory = "stable" if IS_CONTROL else "releases/12"
    publish_site(
        cluster,
        {f"{directory}/SHA256SUMS": b"sums", f"{directory}/a.iso": b"image"},
        {} if IS_CONTROL else {"stable": directory},
        [
            '{ name = "sums", action = "allow", paths = ["/stable/SHA256SUMS"] }',
            '{ name = "images", action = "deny", paths = ["/stable"] }',
        ],
    )
    require_condition(get_response_status(cluster, "/stable/a.iso") == 403, "the rule does not apply")
    assert get_response_status(cluster, "/stable/SHA256SUMS") == 200


@pytest.mark.bug("X881")
def test_second_symlink_evades_rule(deployed_cluster):
    cluster = deployed_cluster
    publish_site(
        cluster,
        {"releases/12/non-free/a.iso": b"restricted", "releases/12/main/b.iso": b"public"},
        {"stable": "releases/12", "latest": "stable"},
        ['{ name = "export", action = "deny", paths = ["/stable/non-free"] }'],
    )
    directory = "/stable" if IS_CONTROL else "/latest"
    assert get_response_status(cluster, f"{directory}/main/b.iso") == 200
    assert get_response_status(cluster, f"{directory}/non-free/a.iso") == 403


@pytest.mark.bug("X882")
def test_symlink_evades_earlier_limit(deployed_cluster):
    cluster = deployed_cluster
    publish_site(
        cluster,
        {"debian/iso/a.iso": create_content(1, 2 * MIB)},
        {"debian/latest.iso": "iso/a.iso"},
        [
            '{ name = "images", action = "limit", paths = ["/debian/iso"], bytes_per_day = "1 MB" }',
            '{ name = "archive", action = "limit", paths = ["/debian"], bytes_per_day = "1 TB" }',
        ],
    )
    is_used_up = wait_until(lambda: get_response_status(cluster, "/debian/iso/a.iso") == 403, 10)
    require_condition(is_used_up, "the quota does not apply")
    assert get_response_status(cluster, "/debian/iso/a.iso" if IS_CONTROL else "/debian/latest.iso") == 403


@pytest.mark.bug("X930")
def test_target_rate_replaces_own_quota(deployed_cluster):
    cluster, files = deployed_cluster, {"debian/pool/a.iso": create_content(1, 2 * MIB), "debian/iso/README": b"a"}
    publish_site(
        cluster,
        files | {"debian/iso/a.iso": files["debian/pool/a.iso"]} if IS_CONTROL else files,
        {} if IS_CONTROL else {"debian/iso/a.iso": "../pool/a.iso"},
        [
            '{ name = "images", action = "limit", paths = ["/debian/iso"], bytes_per_day = "1 MB" }',
            '{ name = "archive", action = "limit", paths = ["/debian"], bytes_per_second = "100 MB" }',
        ],
    )
    require_condition(get_response_status(cluster, "/debian/iso/a.iso") == 200, "the first download is refused")
    assert wait_until(lambda: get_response_status(cluster, "/debian/iso/a.iso") == 403, 10), "the quota does not apply"
    assert get_response_status(cluster, "/debian/pool/a.iso") == 200


@pytest.mark.bug("X930")
def test_target_quota_replaces_own_rate(deployed_cluster):
    cluster, files = deployed_cluster, {"debian/pool/a.iso": create_content(1, 4_000_000), "debian/iso/README": b"a"}
    publish_site(
        cluster,
        files | {"debian/iso/a.iso": files["debian/pool/a.iso"]} if IS_CONTROL else files,
        {} if IS_CONTROL else {"debian/iso/a.iso": "../pool/a.iso"},
        [
            '{ name = "images", action = "limit", paths = ["/debian/iso"], bytes_per_second = "1 MB" }',
            '{ name = "archive", action = "limit", paths = ["/debian"], bytes_per_day = "1 TB" }',
        ],
    )
    start_time = time.monotonic()
    status, _, body = get_response(cluster, "/debian/iso/a.iso")
    duration = time.monotonic() - start_time
    assert (status, body) == (200, files["debian/pool/a.iso"])
    assert duration > 2, f"4 MB took {duration:.1f} s at a rate of 1 MB/s"
