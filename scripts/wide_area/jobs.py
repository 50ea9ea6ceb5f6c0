"""The jobs: what each one publishes, and the client command that it times."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from . import corpus

SMALL_PACKAGE_COUNT = 50
ONE_PACKAGE_SIZE = 59_000
PROXY_ADDRESS = "127.0.0.1:7780"


@dataclass(frozen=True)
class Client:
    """One run's parameters. Commands run in `directory` and save files below `downloads`."""

    repository_url: str
    packages: list[Path]
    ca_certificate: Path
    splitkey: Path
    directory: Path

    @property
    def downloads(self) -> Path:
        return self.directory / "downloads"

    @property
    def numbered_packages(self) -> list[str]:
        return [f"p{index}" for index in range(len(self.packages))]


# The last command is timed. Those before it fetch metadata.
Commands = list[list[str]]


def configure_apt(client: Client) -> Commands:
    for path in ["etc/apt/apt.conf.d", "etc/apt/preferences.d", "var/lib/apt"]:
        (client.directory / path).mkdir(parents=True)
    (client.directory / "etc/apt/sources.list").write_text(
        f"deb [trusted=yes] {client.repository_url} ./\n"
    )
    (client.directory / "status").touch()
    # The job's environment names this file in APT_CONFIG.
    (client.directory / "apt.conf").write_text(
        f'Dir "{client.directory}";\nDir::Cache "{client.directory}";\n'
        f'Dir::Cache::archives "{client.downloads}";\n'
        f'Dir::State::status "{client.directory}/status";\n'
        f'Acquire::https::CaInfo "{client.ca_certificate}";\nAPT::Sandbox::User root;\n'
    )
    names = [corpus.get_package_name(package) for package in client.packages]
    return [
        ["apt-get", "update", "--error-on=any"],
        ["apt-get", "install", "--download-only", "--yes", *names],
    ]


def configure_dnf(client: Client) -> Commands:
    (client.directory / "dnf.conf").write_text(
        f"[main]\nreposdir=\nplugins=0\n[main-repository]\nname=main\n"
        f"baseurl={client.repository_url}\nsslcacert={client.ca_certificate}\n"
    )
    dnf = ["dnf", "--config=dnf.conf", "--releasever=1", "--assumeyes"]
    dnf += [f"--installroot={client.directory}/root"]
    download = ["install", "--downloadonly", f"--downloaddir={client.downloads}"]
    return [[*dnf, "makecache"], [*dnf, *download, *client.numbered_packages]]


def configure_pacman(client: Client) -> Commands:
    (client.directory / "pacman.conf").write_text(
        f"[options]\nDBPath = {client.directory}\nCacheDir = {client.downloads}\n"
        f"LogFile = /dev/null\nSigLevel = Never\n"
        f"[main]\nServer = {client.repository_url}\n"
    )
    pacman = ["pacman", "--config=pacman.conf", "--noconfirm", "--sync"]
    return [
        [*pacman, "--refresh"],
        [*pacman, "--downloadonly", *client.numbered_packages],
    ]


def configure_pip(client: Client) -> Commands:
    return [
        ["python3", "-m", "pip", "download", "--isolated", "--no-cache-dir"]
        + ["--disable-pip-version-check", f"--cert={client.ca_certificate}"]
        + [f"--index-url={client.repository_url}", f"--dest={client.downloads}"]
        + client.numbered_packages
    ]


def list_urls(client: Client) -> list[str]:
    names = [f"{corpus.get_package_name(package)}.deb" for package in client.packages]
    return [f"{client.repository_url}/{name}" for name in names or ["image.iso"]]


def configure_curl(client: Client) -> Commands:
    return [
        ["curl", "--fail", "--fail-early", "--no-progress-meter", "--remote-name-all"]
        + ["--cacert", str(client.ca_certificate), "--capath", str(client.directory)]
        + ["--output-dir", str(client.downloads), *list_urls(client)]
    ]


def configure_get(client: Client) -> Commands:
    (url,) = list_urls(client)
    output = client.downloads / os.path.basename(url)
    return [
        [str(client.splitkey), "get", f"--cacert={client.ca_certificate}"]
        + [f"--output={output}", url]
    ]


def select_all(packages: list[Path]) -> list[Path]:
    return packages


def select_every_third(packages: list[Path]) -> list[Path]:
    return packages[::3]


def select_small(packages: list[Path]) -> list[Path]:
    return sorted(packages, key=os.path.getsize)[:SMALL_PACKAGE_COUNT]


def select_one(packages: list[Path]) -> list[Path]:
    return [min(packages, key=lambda path: abs(path.stat().st_size - ONE_PACKAGE_SIZE))]


def select_none(_packages: list[Path]) -> list[Path]:
    return []


@dataclass(frozen=True)
class Job:
    write_repository: Callable[[Path, list[Path]], None]
    configure_client: Callable[[Client], Commands]
    select_packages: Callable[[list[Path]], list[Path]]
    # Requests that the client keeps outstanding, for the floor.
    depth: int = 1
    requests_per_file: int = 1
    list_name: str = "main"
    uses_proxy: bool = False
    # Before the cold run, an edge in eu downloads the files.
    is_cached_remotely: bool = False
    # Warm runs in each round.
    warm_run_count: int = 1

    @property
    def is_digest(self) -> bool:
        return self.uses_proxy or self.configure_client is configure_get

    def list_packages(self, package_directory: Path) -> list[Path]:
        return self.select_packages(
            corpus.list_packages(package_directory, self.list_name)
        )


APT = corpus.write_apt_repository, configure_apt, select_all
SERIAL = corpus.write_files, configure_curl, select_small
JOBS = {
    "apt": Job(*APT, depth=10),
    "apt-untuned": Job(*APT, depth=10, list_name="untuned"),
    "apt-remote": Job(*APT, depth=10, is_cached_remotely=True, warm_run_count=0),
    "serial": Job(*SERIAL),
    "one": Job(corpus.write_files, configure_curl, select_one, warm_run_count=5),
    "image": Job(corpus.write_image, configure_curl, select_none),
    "dnf": Job(corpus.write_dnf_repository, configure_dnf, select_every_third, depth=3),
    "pacman": Job(corpus.write_pacman_repository, configure_pacman, select_every_third),
    "pip": Job(
        corpus.write_pip_repository,
        configure_pip,
        select_every_third,
        requests_per_file=2,
    ),
    "get-one": Job(corpus.write_files, configure_get, select_one, warm_run_count=5),
    "get-image": Job(corpus.write_image, configure_get, select_none),
    "proxy-apt": Job(*APT, depth=10, uses_proxy=True),
    "proxy-serial": Job(*SERIAL, uses_proxy=True),
}
