"""CRED-4, AVL-1 (from the fix of X24): `rotate-ca` skips an origin's directory that also has an admin.toml.

Trigger: the files of a publisher are copied into cluster/origin-1, so that they reach that machine with its own.
Every origin's directory from `init` has cluster-ca.key, so it then counts as another site's directory.
Expected, and release 0.3.0: the origin gets the new CA. Got: each step exits 0, and it keeps only the old one.
--control copies nothing.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY


@pytest.mark.bug("H43")
def test_rotation_skips_origin_with_admin_config():
    with tempfile.TemporaryDirectory() as directory:
        site_directory = Path(directory) / "cluster"
        config_option = ["--config", site_directory / "admin.toml"]
        origins = [f"--origin=origin-{index}=127.0.0.1:740{index}" for index in (1, 2, 3)]
        subprocess.run([BINARY, "init", site_directory, *origins], check=True, stdout=subprocess.DEVNULL)
        subprocess.run([BINARY, "enroll", *config_option, "mirror", "--role", "publisher", "--prefix", "/"], check=True)
        if not IS_CONTROL:
            shutil.copytree(site_directory / "mirror", site_directory / "origin-1", dirs_exist_ok=True)
        for step in ("trust", "reissue", "finish"):
            if subprocess.run([BINARY, "rotate-ca", *config_option, step], check=False).returncode:
                assert not IS_CONTROL, f"`rotate-ca {step}` was refused"
                return
        is_rotated = len({(site_directory / name / "cluster-ca.pem").read_text() for name in (".", "origin-1")}) == 1
    assert is_rotated, f"every step exited with 0; origin-1 trusts the {'new' if is_rotated else 'old'} CA"
