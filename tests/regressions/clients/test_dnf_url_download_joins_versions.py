"""P1, P4, and http.md's statement that the default `resume_guard_exempt_agents` "verify what they assemble" (EXC-4).

Trigger: dnf is interrupted with SIGINT while it fetches a signed package by URL, the URL gets another version, and the command is
repeated. dnf has no checksum for a URL. `--control` leaves the second publish out.
Expected: the new package, or a non-zero exit code.
Got: exit code 0 with the old version's start joined to the new version's end (206), or, if the new version is shorter than the
partial file, with the new version followed by old bytes (416). `dnf download URL` from dnf-plugins-core does the same.

`--shorter` selects the second case. The temporary directory must support extended attributes, in which librepo marks a partial file.
"""

import signal
import subprocess
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.programs import Signer, build_rpm, run_text_program
from regressions.support.tcp_proxies import CuttingProxy


@pytest.mark.bug("W11")
@pytest.mark.bug("W11", "--shorter", xfail=True, strict=False)
def test_dnf_url_download_joins_versions():
    failures = []
    with Cluster() as cluster, Signer(cluster.directory / "gpg") as signer:
        old_package, *new_packages = (
            build_rpm(cluster.directory, signer, "demo", version, create_content(version, size))
            for version, size in enumerate((4 * MIB, 200_000 if "--shorter" in ARGUMENTS else 4 * MIB), 1)
        )
        proxy = CuttingProxy(cluster.edges[0]["port"])
        for index, new_package in enumerate(new_packages):
            name, root = f"demo-latest-{index}.noarch.rpm", cluster.directory / f"root-{index}"
            write_files(
                root,
                {
                    "etc/dnf/dnf.conf": f"[main]\ngpgcheck=True\nproxy=\nsslcacert={cluster.ca_certificate}\n".encode(),
                    "etc/yum.repos.d/empty.repo": b"",
                },
            )
            command = [
                "unshare",
                "--map-root-user",
                "dnf",
                "--assumeyes",
                "--releasever=1",
                "--installroot",
                root,
                "install",
                "--downloadonly",
                "--downloaddir",
                root / "output",
                f"https://localhost:{proxy.port}/{name}",
            ]
            cluster.publish_files({name: old_package})
            proxy.set_fault(bytes_per_second=MIB // 2)
            process = subprocess.Popen(
                command,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
            )
            while proxy.forwarded_bytes < MIB and process.poll() is None:
                time.sleep(0.02)
            process.send_signal(signal.SIGINT)
            require_condition(process.wait() != 0 and any(root.rglob(name)), "the first dnf left no partial file")
            expected = old_package if IS_CONTROL else new_package
            cluster.publish_files({name: expected})
            proxy.set_fault()
            result = run_text_program(*command)
            for content in (path.read_bytes() for path in root.rglob(name)):
                if result.returncode == 0 and content != expected:
                    failures.append(
                        f"a file of {len(content)} bytes that differs from the package of {len(expected)} bytes"
                    )
    assert not failures, (
        f"dnf exited with 0 and saved {' and '.join(failures)}"
        if failures
        else "dnf saved the current package or failed"
    )
