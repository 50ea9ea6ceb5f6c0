"""Real apt and dnf, with default settings, downloading from generated repositories."""

import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

PREFIX = "repositories"
PACKAGE_NAMES = [f"package{index}" for index in range(30)]


def run_quietly(command: str, directory: Path) -> bytes:
    return subprocess.run(
        command.split(), cwd=directory, check=True, capture_output=True
    ).stdout


def write_repositories(root: Path) -> None:
    """Writes `root`/apt and `root`/dnf, each with packages of 20 kB to 4 MB."""
    apt_root, dnf_root, generator = root / "apt", root / "dnf", random.Random(1)
    apt_root.mkdir(parents=True)
    for name in PACKAGE_NAMES:
        with tempfile.TemporaryDirectory() as build_directory:
            build = Path(build_directory)
            (build / "tree/DEBIAN").mkdir(parents=True)
            size = int(20_000 * 200 ** generator.random())
            (build / "tree" / name).write_bytes(generator.randbytes(size))
            (build / "tree/DEBIAN/control").write_text(
                f"Package: {name}\nVersion: 1\nArchitecture: all\n"
                "Maintainer: Test <test@example.org>\nDescription: test\n"
            )
            run_quietly(f"dpkg-deb -Znone --build tree {apt_root}/{name}.deb", build)
            (build / "package.spec").write_text(
                f"%define _rpmdir {dnf_root}\n%define _topdir {build}\n"
                f"Name: {name}\nVersion: 1\nRelease: 1\nSummary: test\nLicense: MIT\n"
                "BuildArch: noarch\n%description\ntest\n%install\n"
                f"install -D {build}/tree/{name} %{{buildroot}}/{name}\n%files\n/{name}\n"
            )
            run_quietly("rpmbuild -bb package.spec", build)
    index = run_quietly("apt-ftparchive packages .", apt_root)
    (apt_root / "Packages").write_bytes(index)
    release = run_quietly("apt-ftparchive release .", apt_root)
    (apt_root / "Release").write_bytes(release)
    run_quietly("createrepo_c .", dnf_root)


def configure_apt(url: str, ca_certificate: Path, directory: Path) -> list[str]:
    for path in (
        "etc/apt/apt.conf.d",
        "etc/apt/preferences.d",
        "var/lib/apt",
        "var/cache/apt",
    ):
        (directory / path).mkdir(parents=True)
    (directory / "etc/apt/sources.list").write_text(f"deb [trusted=yes] {url}/apt ./\n")
    (directory / "apt.conf").write_text(
        f'Dir "{directory}";\nAcquire::https::CaInfo "{ca_certificate}";\nAPT::Sandbox::User root;\n'
    )
    return [
        "apt-get update --error-on=any",
        f"apt-get download {' '.join(PACKAGE_NAMES)}",
    ]


def configure_dnf(url: str, ca_certificate: Path, directory: Path) -> list[str]:
    (directory / "dnf.conf").write_text(
        f"[main]\nreposdir=\n[test]\nname=test\nbaseurl={url}/dnf\nsslcacert={ca_certificate}\n"
    )
    options = (
        f"--config=dnf.conf --releasever=1 --assumeyes --installroot={directory}/root"
    )
    return [
        f"unshare --map-root-user dnf {options} install --downloadonly {' '.join(PACKAGE_NAMES)}"
    ]


CONFIGURE_FUNCTIONS = {"apt": configure_apt, "dnf": configure_dnf}


def run_jobs(
    program: str,
    address: str,
    ca_certificate: Path,
    directory: Path,
    output: Path,
    end_time: float,
) -> None:
    """Repeats a download of every package from a new state, and appends each result to `output`."""
    environment = {
        "PATH": os.environ["PATH"],
        "APT_CONFIG": str(directory / "apt.conf"),
    }
    while (start_time := time.time()) < end_time:
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        url = f"https://{address}/{PREFIX}"
        commands = CONFIGURE_FUNCTIONS[program](url, ca_certificate, directory)
        result = subprocess.run(
            " && ".join(commands),
            shell=True,
            check=False,
            cwd=directory,
            env=environment,
            capture_output=True,
            text=True,
        )
        file_count = sum(
            path.suffix in (".deb", ".rpm") for path in directory.rglob("package*")
        )
        is_complete = result.returncode == 0 and file_count == len(PACKAGE_NAMES)
        job = {
            "kind": program,
            "start": start_time,
            "end": time.time(),
            "error": None
            if is_complete
            else f"exit {result.returncode}: {result.stderr[-300:]}",
        }
        with output.open("a") as file:
            print(json.dumps(job), file=file)
        time.sleep(0 if is_complete else 1)
