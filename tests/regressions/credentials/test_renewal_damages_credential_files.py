"""CRED-3: the automatic renewal keeps a credential usable. It replaces the certificate's file with a new one.

`--combined`: one PEM file has the certificate and the key, which `doctor` accepts. The renewal deletes the key.
`--owner`: root, with umask 077, runs `status` with another user's configuration. That user can no longer read the file.
`--symlink`: the configuration names symlinks into the site's directory. The renewal replaces the certificate's symlink,
so it does not match the key after `rotate-ca reissue`.
`--control` runs the same commands before the renewal is due.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY
from regressions.support.commands import run_checked

USER_ID = 65534


@pytest.mark.bug("L46", "--combined")
@pytest.mark.bug("L46", "--owner")
@pytest.mark.bug("L46", "--symlink")
def test_renewal_damages_credential_files(cluster):
    lifetime = "1h" if IS_CONTROL else "24s"
    run_checked(cluster, "enroll", "job", "--role", "publisher", "--prefix", "/", "--lifetime", lifetime)
    enrolled_directory, directory = Path(cluster.admin_config).with_name("job"), cluster.directory / "job"
    shutil.copytree(enrolled_directory, directory)
    config, certificate, key = (directory / name for name in ("admin.toml", "publisher.pem", "publisher.key"))
    program, user_id = BINARY, 0
    if "--owner" in ARGUMENTS:
        cluster.directory.chmod(0o755)
        program, user_id = shutil.copy(BINARY, cluster.directory / "program"), USER_ID
        for path in (directory, *directory.iterdir()):
            os.chown(path, USER_ID, USER_ID)
    elif "--symlink" in ARGUMENTS:
        for path in (certificate, key, directory / "cluster-ca.pem"):
            path.unlink()
            path.symlink_to(enrolled_directory / path.name)
    else:
        key.write_text(certificate.read_text() + key.read_text())
        key.replace(certificate)
        config.write_text(config.read_text().replace(key.name, certificate.name))

    def run_job(command):
        return subprocess.run(
            [program, command, "--config", config], user=user_id, capture_output=True, text=True, check=False
        )

    require_condition(run_job("doctor").returncode == 0, "`doctor` refuses the configuration")
    time.sleep(9)
    os.umask(0o077)
    run_checked(cluster, "status", config=config)
    os.umask(0o022)
    if "--symlink" in ARGUMENTS:
        for step in ("trust", "reissue"):
            run_checked(cluster, "rotate-ca", step)
            for node in cluster.origins + cluster.edges:
                run_checked(cluster, "reload", config=node["config"])
    result = run_job("ls")
    assert result.returncode == 0, f"`ls` exits with {result.returncode}: {result.stderr.strip()[-90:]}"
