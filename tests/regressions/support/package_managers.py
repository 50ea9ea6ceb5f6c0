"""Runs of stock apt, dnf and pacman that can be observed while they download."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

from regressions.support.cluster import write_files
from regressions.support.programs import Signer, build_rpm, create_repository, run_text_program

# The line in which each program reports a failed attempt, whether or not it then retries.
RETRY_PATTERNS = {
    "apt": r"^(?:Ign|Err):\d+ .* (p\d+) ",
    "dnf": r"^\[(?:MIRROR|FAILED)\] (p\d+)-",
    "pacman": r"failed retrieving file '(p\d+)-",
}


def publish_repositories(cluster, contents, has_rpms=False):
    """Publishes packages p0, p1... for apt and pacman at /packages, and for dnf at /rpms."""
    files = create_repository("packages", contents)
    if has_rpms:
        root = cluster.directory / "rpms"
        with Signer(cluster.directory / "gnupg") as signer:
            for index, content in enumerate(contents):
                package = build_rpm(cluster.directory, signer, f"p{index}", 1, content)
                write_files(root, {f"p{index}-1-1.noarch.rpm": package})
        run_text_program("createrepo_c", root, check=True)
        files |= {f"rpms/{path.relative_to(root)}": path.read_bytes() for path in root.rglob("*") if path.is_file()}
    cluster.publish_files(files)


class PackageRun:
    """Starts one program, in a process group of its own, which updates its index and downloads every package."""

    def __init__(self, cluster, program, package_count, apt_settings="", mirror_count=1):
        self.program, self.directory = program, Path(tempfile.mkdtemp(dir=cluster.directory))
        names = " ".join(f"p{index}" for index in range(package_count))
        url, certificate = f"https://localhost:{cluster.edges[0]['port']}", cluster.ca_certificate
        if program == "apt":
            for name in ("etc/apt/apt.conf.d", "etc/apt/preferences.d", "var/lib/apt", "var/cache/apt"):
                (self.directory / name).mkdir(parents=True)
            files = {
                "etc/apt/sources.list": f"deb [trusted=yes] {url}/packages ./\n",
                "apt.conf": f'Dir "{self.directory}"; Acquire::https::CaInfo "{certificate}"; APT::Sandbox::User root;'
                f"{apt_settings}\n",
            }
            script = f"export APT_CONFIG=$PWD/apt.conf; apt-get update --error-on=any && apt-get download {names}"
        elif program == "dnf":
            files = {"dnf.conf": f"[main]\nreposdir=\n[test]\nname=test\nbaseurl={url}/rpms\nsslcacert={certificate}\n"}
            script = f"dnf --config=dnf.conf --releasever=1 -y --installroot=$PWD/root install --downloadonly {names}"
        else:
            servers = f"Server = {url}/packages\n" * mirror_count
            files = {"pacman.conf": f"[options]\nSigLevel = Never\nArchitecture = auto\n[core]\n{servers}"}
            script = (
                f"unshare -m sh -c 'mount --bind {certificate} /etc/ssl/certs/ca-certificates.crt && exec pacman -Syw "
                f"--noconfirm --config pacman.conf --dbpath . --cachedir $PWD --logfile log {names}'"
            )
        write_files(self.directory, {name: text.encode() for name, text in files.items()})
        with open(self.directory / "output", "wb") as output:
            self.process = subprocess.Popen(
                ["sh", "-c", script],
                cwd=self.directory,
                env={"PATH": os.environ["PATH"], "COLUMNS": "200"},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        cluster.children.append(self.process)

    def get_package_sizes(self):
        """Returns the bytes that have been written of each package that has any."""
        sizes = {}
        for directory, _, names in os.walk(self.directory):
            for match in filter(None, (re.match(r"(p\d+)[-_].*", name) for name in names)):
                try:
                    sizes[match[1]] = os.stat(f"{directory}/{match[0]}").st_size
                except FileNotFoundError:
                    continue
        return {name: size for name, size in sizes.items() if size}

    def read_output(self):
        return (self.directory / "output").read_text(errors="replace")

    def list_failed_attempts(self):
        """Returns the names of the packages for which the program has reported an error."""
        return set(re.findall(RETRY_PATTERNS[self.program], self.read_output(), re.MULTILINE))
