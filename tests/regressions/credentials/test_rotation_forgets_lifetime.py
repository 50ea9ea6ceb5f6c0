"""CRED-3: a name keeps its lifetime.

Trigger: a publisher is enrolled again with a shorter lifetime and `--output`, before a rotation of the CA.
Got: its new certificate has the first lifetime. --control gives both enrolments the shorter one.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked
from regressions.support.programs import run_text_program


@pytest.mark.bug("B61")
def test_rotation_forgets_lifetime(cluster):
    enrollment = ("enroll", "job", "--role", "publisher", "--prefix", "/")
    run_checked(cluster, *enrollment, "--lifetime", "2days" if IS_CONTROL else "100days")
    run_checked(cluster, *enrollment, "--lifetime", "2days", "--output", cluster.directory / "job")
    for step in ("trust", "reissue"):
        run_checked(cluster, "rotate-ca", step)
    certificate = Path(cluster.admin_config).parent / "job/publisher.pem"
    is_valid = [
        run_text_program("openssl", "x509", "-in", certificate, "-checkend", str(days * 86400)).returncode == 0
        for days in (1, 3)
    ]
    assert is_valid == [True, False], f"validity after 1 and 3 days: {is_valid}"
