"""K21, CRED-3: enrolling a publisher again widens it to / if release 0.2.0 enrolled it outside the site's directory.

Trigger: 0.2.0 runs `enroll debian --role publisher --prefix /debian --output ELSEWHERE`; this release repeats it without --prefix.
Expected: the new credential may change only /debian, or `enroll` asks for --prefix.
Got: it replaces /hello.txt.
--control makes the first enrollment with this release.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import BINARY, get_release_binary, write_files
from regressions.support.commands import install_binary, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("X7")
def test_reenrollment_widens_publisher(cluster):
    install_binary(cluster, BINARY if IS_CONTROL else get_release_binary("SPLITKEY_0_2"))
    run_checked(
        cluster,
        "enroll",
        "debian",
        "--role",
        "publisher",
        "--prefix",
        "/debian",
        "--output",
        cluster.directory / "first",
    )
    install_binary(cluster, BINARY)
    log_line(
        cluster.run_command("enroll", "debian", "--role", "publisher", "--output", cluster.directory / "second").output
    )
    write_files(cluster.directory / "tree", {"hello.txt": b"replaced"})
    result = cluster.run_command("publish", cluster.directory / "tree", config=cluster.directory / "second/admin.toml")
    body = fetch_when_available(cluster, "/hello.txt")[2]
    assert body == b"hello\n", (
        f"a publish at / by the publisher of /debian exited with {result.returncode}; /hello.txt is {body}"
    )
