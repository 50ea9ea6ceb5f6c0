"""BAK-1, BAK-5: step 2 of "Restore" fails on a machine where the package is installed and the unit has never started.

The package's sysusers.conf and tmpfiles.conf are applied to a temporary root.
Expected: `restore` works as splitkey-origin. Got: it cannot create /var/lib/splitkey/origin.
--control creates that directory, as the unit's first start would.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, Cluster
from regressions.support.commands import run_checked


@pytest.mark.bug("H38")
def test_packaged_restore_fails_on_new_machine():
    packaging_directory = Path(__file__).resolve().parents[3] / "packaging"
    with Cluster() as cluster, tempfile.TemporaryDirectory() as root_name:
        root, origin = Path(root_name), cluster.origins[0]
        root.chmod(0o755)
        for name in ("etc", "var/lib"):
            (root / name).mkdir(parents=True)
        for name in ("sysusers", "tmpfiles"):
            options = ["--create"] if name == "tmpfiles" else []
            subprocess.run(
                [f"systemd-{name}", f"--root={root}", *options, "-"],
                input=(packaging_directory / f"{name}.conf").read_bytes(),
                check=True,
            )
        config_directory, data_directory = root / "etc/splitkey/origin", root / "var/lib/splitkey/origin"
        owner = config_directory.stat()
        run_checked(cluster, "backup", root / "backup")
        run_checked(cluster, "enroll", origin["name"], "--role", "origin", "--output", config_directory)
        config = config_directory / "origin.toml"
        config.write_text(config.read_text().replace('"/var/', f'"{root}/var/'))
        if IS_CONTROL:
            data_directory.mkdir(parents=True, exist_ok=True)
        subprocess.run(
            [
                "chown",
                "-R",
                f"{owner.st_uid}:{owner.st_gid}",
                root / "backup",
                config_directory,
                *[data_directory] * IS_CONTROL,
            ],
            check=True,
        )
        result = subprocess.run(
            [shutil.copy(BINARY, root), "restore", "--replace-site", "--config", config, root / "backup"],
            user=owner.st_uid,
            group=owner.st_gid,
            extra_groups=[],
            check=False,
            capture_output=True,
            text=True,
        )
    assert result.returncode == 0, f"`restore` exited with {result.returncode}: {result.stderr.strip()}"
