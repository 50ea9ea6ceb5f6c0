"""CFG-3, lost files: `splitkey dev --state-dir D` replaces and deletes files in D that it did not create.

Trigger: D is the directory that `splitkey init` and `splitkey enroll` wrote for a real site, with a cluster.json of the operator's.
Expected: `dev` refuses the directory, as `init` refuses one that is not empty, or leaves those files alone.
Got: without a warning it replaces admin.toml and the configurations, certificates and private keys of the administrator,
origin-1, origin-2 and edge-1, and deletes cluster.json.
With --control, D is a new subdirectory.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, reserve_base_port


@pytest.mark.bug("L23")
def test_dev_overwrites_site_directory():
    with tempfile.TemporaryDirectory() as parent:
        directory, environment = Path(parent) / "cluster", {**os.environ, "XDG_CACHE_HOME": parent}
        origin_options = [f"--origin=origin-{index}=127.0.2.{index}" for index in (1, 2, 3)]
        subprocess.run([BINARY, "init", directory, *origin_options], check=True, capture_output=True)
        subprocess.run(
            [
                BINARY,
                "enroll",
                "--config",
                directory / "admin.toml",
                "edge-1",
                "--region",
                "europe",
                "--address",
                "127.0.1.1",
            ],
            check=True,
            capture_output=True,
        )
        (directory / "cluster.json").write_text('{"inventory": "written by the operator"}\n')
        files = {path: path.read_bytes() for path in sorted(directory.rglob("*")) if path.is_file()}

        state_directory = directory / "dev" if IS_CONTROL else directory
        process = subprocess.Popen(
            [BINARY, "dev", "--state-dir", state_directory, "--base-port", str(reserve_base_port())],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=environment,
        )
        try:
            for line in process.stdout:
                print("dev:", line.rstrip())
                if "is serving" in line:
                    break
        finally:
            process.terminate()
            process.wait()
        lost_names = [
            str(path.relative_to(directory))
            for path, content in files.items()
            if not path.exists() or path.read_bytes() != content
        ]
    assert not lost_names, f"{len(lost_names)} of {len(files)} files were replaced or deleted: {lost_names}"
