"""HTTP-1: `zckdl` and `cabal update` fail with the resume guard's 412, although they verify what they assemble.

Trigger: each updates its copy of a replaced file with ranges, and sends no validator.
--control switches the guard off for them with `verifies_ranges`.
"""

import base64
import gzip
import hashlib
import io
import json
import os
import tarfile

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ed25519

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content, write_files
from regressions.support.commands import apply_settings
from regressions.support.programs import run_text_program

CONTROL_SETTINGS = '[[location]]\nprefix = "/"\n[[location.client]]\nverifies_ranges = true\n'


@pytest.mark.bug("B643", xfail=True)
def test_zckdl_updates_replaced_file(deployed_cluster):
    cluster, directory = deployed_cluster, deployed_cluster.directory
    if IS_CONTROL:
        apply_settings(cluster, CONTROL_SETTINGS)
    for version in (1, 2):
        write_files(directory, {"index": create_content(0, 2_000_000) + create_content(version, 500_000)})
        run_text_program("zck", "-o", f"{version}.zck", "index", cwd=directory, check=True)
        cluster.publish_files({"index.zck": (directory / f"{version}.zck").read_bytes()})
    run_text_program("mount", "--bind", cluster.ca_certificate, "/etc/ssl/certs/ca-certificates.crt", check=True)
    url = f"https://localhost:{cluster.edges[0]['port']}/index.zck"
    result = run_text_program("zckdl", "--source", "1.zck", url, cwd=directory, env={"PATH": os.environ["PATH"]})
    assert result.returncode == 0, result.stdout
    is_current = (directory / "index.zck").read_bytes() == (directory / "2.zck").read_bytes()
    assert is_current


def encode_canonical_json(value):
    return json.dumps(value, sort_keys=True, separators=(",", ":")).encode()


def create_hackage_index(package_count):
    archive_buffer = io.BytesIO()
    with tarfile.open(fileobj=archive_buffer, mode="w", format=tarfile.USTAR_FORMAT) as archive:
        for index in range(package_count):
            text = f"name: p{index}\nversion: 1\n-- {create_content(index, 4000).hex()}\n".encode()
            member = tarfile.TarInfo(f"p{index}/1/p{index}.cabal")
            member.size = len(text)
            archive.addfile(member, io.BytesIO(text))
    return archive_buffer.getvalue()


def create_hackage_repository(private_key, version):
    """Returns the files of a signed repository, whose index grows with `version`."""
    public_bytes = private_key.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)
    key = {"keytype": "ed25519", "keyval": {"public": base64.b64encode(public_bytes).decode()}}
    key_id, index = hashlib.sha256(encode_canonical_json(key)).hexdigest(), create_hackage_index(100 * version)
    files = {"01-index.tar": index, "01-index.tar.gz": gzip.compress(index, mtime=0)}

    def add_document(name, kind, document_version, **fields):
        signed = {"_type": kind, "expires": None, "version": document_version, **fields}
        signature = base64.b64encode(private_key.sign(encode_canonical_json(signed))).decode()
        signatures = [{"keyid": key_id, "method": "ed25519", "sig": signature}]
        files[name] = encode_canonical_json({"signatures": signatures, "signed": signed})

    def describe_files(*names):
        return {
            f"<repo>/{name}": {
                "length": len(files[name]),
                "hashes": {"sha256": hashlib.sha256(files[name]).hexdigest()},
            }
            for name in names
        }

    role_names = ("root", "snapshot", "targets", "timestamp", "mirrors")
    add_document(
        "root.json",
        "Root",
        1,
        keys={key_id: key},
        roles={name: {"keyids": [key_id], "threshold": 1} for name in role_names},
    )
    add_document("mirrors.json", "Mirrorlist", 1, mirrors=[])
    add_document("snapshot.json", "Snapshot", version, meta=describe_files(*files))
    add_document("timestamp.json", "Timestamp", version, meta=describe_files("snapshot.json"))
    return files


@pytest.mark.bug("B643")
def test_cabal_updates_replaced_index(deployed_cluster):
    cluster, home, private_key = deployed_cluster, deployed_cluster.directory, ed25519.Ed25519PrivateKey.generate()
    if IS_CONTROL:
        apply_settings(cluster, CONTROL_SETTINGS)
    config = f"remote-repo-cache: {home}/cache\nrepository site\n  url: https://localhost:{cluster.edges[0]['port']}/\n  secure: True\n"
    write_files(home, {".cabal/config": config.encode()})
    environment = {"PATH": os.environ["PATH"], "HOME": str(home), "CURL_CA_BUNDLE": cluster.ca_certificate}
    for version in (1, 2):
        files = create_hackage_repository(private_key, version)
        cluster.publish_files(files)
        result = run_text_program("cabal", "v1-update", cwd=home, env=environment)
        require_condition(version == 2 or result.returncode == 0, result.stdout)
    assert result.returncode == 0, result.stdout
    is_current = (home / "cache/site/01-index.tar").read_bytes() == files["01-index.tar"]
    assert is_current
