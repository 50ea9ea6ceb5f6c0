"""CRED-3: the automatic renewal keeps a credential usable. Release 0.3.0 passes both cases.

`--group`: two users share a credential through their supplementary group (directory 0770, files 0660). The user who does
not own the certificate renews it. The new file has that user's primary group and mode 0640, so the owner cannot read it.
`--symlink`: the certificate is a symlink into a directory that the user cannot write, as with a secret store or under the
unit's `ProtectSystem=full`. No renewal succeeds, and the credential expires.
`--control` lets the owner renew, or copies the certificate instead of linking it.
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

OWNER_ID, OTHER_USER_ID, GROUP_ID = 61001, 61002, 61000


@pytest.mark.bug("H113", "--group")
@pytest.mark.bug("H113", "--symlink")
def test_renewal_locks_out_credential_users(cluster):
    cluster.directory.chmod(0o755)
    program = shutil.copy(BINARY, cluster.directory / "program")
    run_checked(cluster, "enroll", "job", "--role", "publisher", "--prefix", "/", "--lifetime", "24s")
    directory = cluster.directory / "job"
    shutil.copytree(Path(cluster.admin_config).with_name("job"), directory)
    certificate = directory / "publisher.pem"
    for path in (directory, *directory.iterdir()):
        os.chown(path, OWNER_ID, GROUP_ID)
        path.chmod(0o770 if path.is_dir() else 0o660)

    def list_files(user_id):
        return subprocess.run(
            [program, "ls", "--config", directory / "admin.toml"],
            user=user_id,
            group=user_id,
            extra_groups=[GROUP_ID],
            capture_output=True,
            text=True,
            check=False,
        )

    if "--symlink" in ARGUMENTS and not IS_CONTROL:
        target = cluster.directory / "secrets" / certificate.name
        target.parent.mkdir()
        certificate.rename(target)
        certificate.symlink_to(target)
    for user_id in (OWNER_ID, OTHER_USER_ID):
        require_condition(list_files(user_id).returncode == 0, f"user {user_id} cannot use the credential")
    time.sleep(10)
    print(list_files(OTHER_USER_ID if "--group" in ARGUMENTS and not IS_CONTROL else OWNER_ID).stderr.strip())
    if "--symlink" in ARGUMENTS:
        time.sleep(15)
    result = list_files(OWNER_ID)
    assert result.returncode == 0, f"the owner's `ls` exits with {result.returncode}: {result.stderr.strip()[-110:]}"
