"""OPS-5: `doctor` silently skips the CAA check if the site's certificates have no DNS name.

Trigger: the certificates have only CN=mirror.example.org, and that name has no CAA record.
Expected: exit 1, with "there is no CAA record" or "the site's names are unknown; pass --hostname".
Got: no CAA line, "No check failed (warnings: 0)", exit 0.
With --control, the certificates also have the name as a subjectAltName.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.steering import StubResolver


@pytest.mark.bug("X18")
def test_doctor_skips_caa_without_dns_name(cluster):
    directory = Path(cluster.ca_certificate).parent
    options = ["-addext", "subjectAltName=DNS:mirror.example.org"] if IS_CONTROL else []
    for name in ("ecdsa", "rsa"):
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-key",
                directory / f"{name}.key",
                "-subj",
                "/CN=mirror.example.org",
                "-days",
                "90",
                "-out",
                directory / f"{name}.pem",
                *options,
            ],
            check=True,
        )
    result = cluster.run_command("reload", config=cluster.origins[0]["config"])
    if result.returncode == 0:
        result = cluster.run_command("doctor", "--resolver", StubResolver(0, {}).address)
    assert result.returncode == 1, f"exit status {result.returncode}: {result.output.splitlines()[-1]}"
