"""Downloads Debian packages, and builds each job's repository from them.

Every repository has its own bytes, so that one job never warms a cache for another. Every machine
builds the same package files.
"""

import hashlib
import io
import os
import random
import subprocess
import tarfile
import tempfile
import zipfile
from pathlib import Path

# Each list is the closure of these packages. Only `main` was used for tuning.
PACKAGE_LISTS = {
    "main": ["build-essential", "git", "python3", "curl", "cmake"],
    "untuned": ["ffmpeg"],
}
IMAGE_SIZE = 256 << 20


def download_packages(directory: Path) -> None:
    """Fills one subdirectory per list from this machine's apt sources, unless it exists."""
    directory.mkdir(parents=True, exist_ok=True)
    for name, packages in PACKAGE_LISTS.items():
        if (directory / name).exists():
            continue
        with tempfile.TemporaryDirectory(dir=directory) as temporary:
            archives = Path(temporary, name)
            (archives / "partial").mkdir(parents=True)
            subprocess.run(
                ["apt-get", "install", "-qq", "--download-only"]
                + ["--no-install-recommends", "-oAPT::Sandbox::User=root"]
                + ["-oDir::State::status=/dev/null", "-oDebug::NoLocking=true"]
                + [f"-oDir::Cache={temporary}", f"-oDir::Cache::archives={archives}"]
                + packages,
                check=True,
            )
            archives.rename(directory / name)


def list_packages(directory: Path, list_name: str) -> list[Path]:
    return sorted((directory / list_name).glob("*.deb"))


def get_package_name(package: Path) -> str:
    return package.name.split("_")[0]


def read_variant(package: Path, root: Path) -> bytes:
    """Returns `package` with a last archive member, which dpkg ignores, that names `root`."""
    content = f"{root.name:32}"
    header = f"{'_variant':16}{0:<12}{0:<6}{0:<6}{100644:<8}{len(content):<10}`\n"
    return package.read_bytes() + (header + content).encode()


def write_files(root: Path, packages: list[Path]) -> None:
    for package in packages:
        (root / f"{get_package_name(package)}.deb").write_bytes(
            read_variant(package, root)
        )


def write_image(root: Path, _packages: list[Path]) -> None:
    generator = random.Random(root.name)
    with (root / "image.iso").open("wb") as image:
        image.writelines(generator.randbytes(1 << 20) for _ in range(IMAGE_SIZE >> 20))


def write_apt_repository(root: Path, packages: list[Path]) -> None:
    """Keeps the packages' dependencies, from which apt derives the order of its requests."""
    write_files(root, packages)
    index = b""
    for path in sorted(root.glob("*.deb")):
        content = path.read_bytes()
        index += subprocess.check_output(["dpkg-deb", "--field", path])
        index += f"Filename: {path.name}\nSize: {len(content)}\n".encode()
        index += f"SHA256: {hashlib.sha256(content).hexdigest()}\n\n".encode()
    (root / "Packages").write_bytes(index)
    (root / "Release").write_text(
        "Date: Mon, 01 Jan 2024 00:00:00 UTC\nSHA256:\n"
        f" {hashlib.sha256(index).hexdigest()} {len(index)} Packages\n"
    )


def write_dnf_repository(root: Path, packages: list[Path]) -> None:
    with tempfile.TemporaryDirectory() as temporary:
        specification = (
            "Name: all\nVersion: 1\nRelease: 1\nSummary: all\nLicense: MIT\n"
            "BuildArch: noarch\nAutoReqProv: no\n%description\n"
            f"%install\ncp -r {temporary}/opt %{{buildroot}}\n"
        )
        Path(temporary, "opt").mkdir()
        for index, package in enumerate(packages):
            Path(temporary, f"opt/p{index}").write_bytes(read_variant(package, root))
            specification += (
                f"%package -n p{index}\nSummary: p{index}\n%description -n p{index}\n"
                f"%files -n p{index}\n/opt/p{index}\n"
            )
        Path(temporary, "all.spec").write_text(specification)
        subprocess.run(
            ["rpmbuild", "-bb", "--quiet", f"{temporary}/all.spec"]
            + ["--define=_binary_payload w0.gzdio", f"--define=_topdir {temporary}"]
            + [f"--define=_rpmdir {root}", "--define=_buildhost localhost"]
            + ["--define=use_source_date_epoch_as_buildtime 1"]
            + ["--define=clamp_mtime_to_source_date_epoch 1"],
            env=os.environ | {"SOURCE_DATE_EPOCH": "1"},
            check=True,
        )
    subprocess.run(["createrepo_c", "--quiet", root], check=True)


def write_tar(path: Path, members: dict[str, bytes]) -> None:
    with tarfile.open(path, "w") as archive:
        for name, content in members.items():
            member = tarfile.TarInfo(name)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))


def write_pacman_repository(root: Path, packages: list[Path]) -> None:
    database = {}
    for index, package in enumerate(packages):
        path = root / f"p{index}-1-1-any.pkg.tar"
        information = f"pkgname = p{index}\npkgver = 1-1\narch = any\n".encode()
        write_tar(
            path, {".PKGINFO": information, f"p{index}": read_variant(package, root)}
        )
        fields = {
            "FILENAME": path.name,
            "NAME": f"p{index}",
            "VERSION": "1-1",
            "ARCH": "any",
            "CSIZE": path.stat().st_size,
            "SHA256SUM": hashlib.sha256(path.read_bytes()).hexdigest(),
        }
        database[f"p{index}-1-1/desc"] = "".join(
            f"%{key}%\n{value}\n\n" for key, value in fields.items()
        ).encode()
    write_tar(root / "main.db", database)


def write_pip_repository(root: Path, packages: list[Path]) -> None:
    for index, package in enumerate(packages):
        name = f"p{index}"
        (root / name).mkdir()
        path = root / name / f"{name}-1-py3-none-any.whl"
        metadata = f"Metadata-Version: 2.1\nName: {name}\nVersion: 1\n"
        with zipfile.ZipFile(path, "w") as wheel:
            for member, content in {
                f"{name}.bin": read_variant(package, root),
                f"{name}-1.dist-info/METADATA": metadata.encode(),
                f"{name}-1.dist-info/WHEEL": b"Wheel-Version: 1.0\nTag: py3-none-any\n",
            }.items():
                wheel.writestr(zipfile.ZipInfo(member), content)
        wheel_hash = hashlib.sha256(path.read_bytes()).hexdigest()
        (root / name / "index.html").write_text(
            f'<!DOCTYPE html><a href="{path.name}#sha256={wheel_hash}">{path.name}</a>'
        )
