"""TRF-2: a request through a symlink gets the wrong rule.

B880: an `allow` for a file below a symlink precedes a `deny` of that symlink. Got: 403, where release 0.5.0 serves it.
X881: a rule denies a file below `stable`, and `latest -> stable`. Got: 200 below /latest.
X882: a quota for /iso precedes a wider limit that also has `paths`. Got: no quota through a symlink to an image.
--control publishes directories instead of symlinks (B880), or requests the path that the rule names.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response_status
from regressions.support.waiting import wait_until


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
