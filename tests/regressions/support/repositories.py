"""Minimal repositories for clients without a CBC suite, as dictionaries of paths and contents."""

import hashlib
import io
import json
import os
import sys
import tarfile
import zipfile

from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program

WHEEL_PATH = "simple/demo/demo-1.0-py3-none-any.whl"


def create_wheel(seed, size=MIB):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as wheel:
        wheel.writestr("demo/data", create_content(seed, size))
        wheel.writestr("demo-1.0.dist-info/METADATA", "Metadata-Version: 2.1\nName: demo\nVersion: 1.0\n")
        wheel.writestr("demo-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        wheel.writestr("demo-1.0.dist-info/RECORD", "")
    return output.getvalue()


def install_wheel(cluster, site_url, target_directory):
    """Installs the package `demo` with uv."""
    environment = {
        "PATH": os.environ["PATH"],
        "TMPDIR": str(cluster.directory),
        "SSL_CERT_FILE": cluster.ca_certificate,
        "UV_DEFAULT_INDEX": f"{site_url}/simple",
    }
    options = ["--no-config", "--no-cache", "--python", sys.executable, "--target", target_directory]
    return run_program("uv", "pip", "install", "demo", *options, env=environment)


def compute_sha256(content):
    return hashlib.sha256(content).hexdigest()


def create_tar(files, mode="w"):
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode=mode) as archive:
        for name, content in files.items():
            member = tarfile.TarInfo(name)
            member.size, member.mode = len(content), 0o755
            archive.addfile(member, io.BytesIO(content))
    return output.getvalue()


def create_rust_distribution(target, content):
    """Returns a `stable` toolchain below `rustup/`, whose `bin/rustc` has `content`."""
    files = {"rust-installer-version": b"3\n", "components": b"rustc\n", "rustc/manifest.in": b"file:bin/rustc\n"}
    files["rustc/bin/rustc"] = content
    archive = create_tar({f"rustc/{name}": value for name, value in files.items()}, "w:gz")
    # rustup replaces this host name with RUSTUP_DIST_SERVER.
    source = f'url = "https://static.rust-lang.org/dist/rustc.tar.gz"\nhash = "{compute_sha256(archive)}"'
    manifest = 'manifest-version = "2"\ndate = "2025-01-01"\n'
    for name in ("rust", "rustc"):
        manifest += f'[pkg.{name}]\nversion = "1.0.0"\n[pkg.{name}.target.{target}]\navailable = true\n{source}\n'
    manifest += f'[[pkg.rust.target.{target}.components]]\npkg = "rustc"\ntarget = "{target}"\n'
    manifest += '[profiles]\nminimal = ["rustc"]\n'
    return {
        "rustup/dist/rustc.tar.gz": archive,
        "rustup/dist/channel-rust-stable.toml": manifest.encode(),
        "rustup/dist/channel-rust-stable.toml.sha256": f"{compute_sha256(manifest.encode())}  -\n".encode(),
    }


def create_conda_channel(content):
    """Returns a channel below `conda-forge/` with the package `demo`, which installs `content` as `data`."""
    index = {"name": "demo", "version": "1.0", "build": "0", "build_number": 0, "depends": [], "subdir": "noarch"}
    entry = {"_path": "data", "path_type": "hardlink", "sha256": compute_sha256(content), "size_in_bytes": len(content)}
    files = {"info/index.json": index, "info/paths.json": {"paths_version": 1, "paths": [entry]}}
    archive = create_tar(
        {name: json.dumps(value).encode() for name, value in files.items()} | {"data": content}, "w:bz2"
    )
    packages = {"demo-1.0-0.tar.bz2": index | {"sha256": compute_sha256(archive), "size": len(archive)}}
    channel = {"conda-forge/noarch/demo-1.0-0.tar.bz2": archive}
    for platform, records in {"noarch": packages, "linux-64": {}, "linux-aarch64": {}}.items():
        repodata = {"info": {"subdir": platform}, "packages": records, "packages.conda": {}}
        channel[f"conda-forge/{platform}/repodata.json"] = json.dumps(repodata).encode()
    return channel


def create_registry(layer):
    """Returns a static registry with the image `demo:latest`, whose only layer is the tar archive `layer`."""
    files = {}

    def add_blob(media_type, content):
        digest = f"sha256:{compute_sha256(content)}"
        files[f"v2/demo/blobs/{digest}"] = content
        return {"mediaType": f"application/vnd.oci.image.{media_type}", "digest": digest, "size": len(content)}

    descriptor = add_blob("layer.v1.tar", layer)
    config = {"architecture": "amd64", "os": "linux", "rootfs": {"type": "layers", "diff_ids": [descriptor["digest"]]}}
    config_descriptor = add_blob("config.v1+json", json.dumps(config).encode())
    manifest = {"schemaVersion": 2, "config": config_descriptor, "layers": [descriptor]}
    return files | {"v2/demo/manifests/latest": json.dumps(manifest).encode()}
