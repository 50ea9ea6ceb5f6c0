"""CRED-1, CRED-3: `rotate-ca reissue` gives a publisher back the prefixes that a later `enroll` removed.

Trigger: enroll a publisher for /, then enroll it again with --prefix /debian. That needs --output, because the first
directory is not empty. Rotate the CA, and copy the files that each step lists to the publisher, as it instructs.
Expected: the publisher may still change only /debian, which `cluster/issued_certificates/` records.
Got: `reissue` signs the superseded certificate with the new CA, and the publisher replaces a file outside /debian.
--control leaves out the rotation.
"""

import re
import shutil
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("X7")
def test_rotation_restores_dropped_prefixes(cluster):
    job_directory = cluster.directory / "job"
    run_checked(cluster, "enroll", "mirror", "--role", "publisher", "--prefix", "/")
    log_line(
        run_checked(
            cluster, "enroll", "mirror", "--role", "publisher", "--prefix", "/debian", "--output", job_directory
        ).output
    )
    for step, patterns in (
        ()
        if IS_CONTROL
        else (("trust", ["cluster-ca.pem"]), ("reissue", ["*.pem", "*.key"]), ("finish", ["cluster-ca.pem"]))
    ):
        for listed_path in re.findall(r"^  mirror  (.+)$", cluster.run_command("rotate-ca", step).stdout, re.MULTILINE):
            for path in (
                path
                for pattern in patterns
                for path in Path(listed_path).parent.glob(pattern)
                if path.parent != job_directory
            ):
                shutil.copy(path, job_directory)
        for node in cluster.origins + cluster.edges:
            run_checked(cluster, "reload", config=node["config"])
    write_files(cluster.directory / "tree", {"hello.txt": b"replaced"})
    result = cluster.run_command("publish", cluster.directory / "tree", config=job_directory / "admin.toml")
    log_line(result.output)
    body = fetch_when_available(cluster, "/hello.txt")[2]
    assert body == b"hello\n", (
        f"a publish at / by the publisher of /debian exited with {result.returncode}; /hello.txt is {body}"
    )
