"""A SeaweedFS server on the inventory's `store` machine, and the origins' settings for it."""

import contextlib
import json
import subprocess
import time
import urllib.request
from pathlib import Path

from inventory import Inventory

BASE_PORT = 2780
S3_PORT = BASE_PORT + 6
BUCKET, ACCESS_KEY_ID, SECRET_ACCESS_KEY = "mirror", "scale-test", "scale-test-secret"
SECRET_FILE_NAME = "bucket.key"
START_TIMEOUT_SECONDS = 90


def format_store_settings(inventory: Inventory, credentials: Path) -> list[str]:
    """Returns no settings if `inventory` has no `store` machine."""
    return [
        line
        for machine in inventory.get_machines("store")
        for line in (
            f'store.url = "s3://{BUCKET}/content"',
            f'store.endpoint = "http://{machine.host}:{S3_PORT}"',
            f'store.access_key_id = "{ACCESS_KEY_ID}"',
            f'store.secret_access_key_file = "{credentials / SECRET_FILE_NAME}"',
        )
    ]


def start_store(host: str, data_directory: Path) -> None:
    """Returns once the bucket accepts writes. Anyone who reaches `host` can write to it."""
    directory = data_directory / "store"
    directory.mkdir(exist_ok=True)
    actions = ["Admin", "Read", "Write", "List"]
    keys = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
    identities = [
        {"name": "origin", "credentials": keys, "actions": actions},
        {"name": "anonymous", "actions": actions},
    ]
    (directory / "s3.json").write_text(json.dumps({"identities": identities}))
    options = f"-dir=. -ip={host} -master.telemetry=false -master.peers=none -s3 -s3.config=s3.json -s3.port.iceberg=0"
    options += (
        " -master.volumeSizeLimitMB=2048 -volume.max=64 -volume.minFreeSpace=1MiB"
    )
    for index, service in enumerate(("master", "volume", "filer", "s3")):
        port = BASE_PORT + 2 * index
        options += f" -{service}.port={port} -{service}.port.grpc={port + 1}"
    with (data_directory / "store.log").open("a") as log:
        process = subprocess.Popen(
            ["weed", "server", *options.split()],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd=directory,
        )
    (data_directory / "store.pid").write_text(str(process.pid))
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        put_object(host, "")
        if put_object(host, "/ready"):
            return
        time.sleep(0.5)
    raise TimeoutError(f"the store accepts no write after {START_TIMEOUT_SECONDS} s")


def put_object(host: str, path: str) -> bool:
    """An empty `path` creates the bucket."""
    url = f"http://{host}:{S3_PORT}/{BUCKET}{path}"
    request = urllib.request.Request(url, path.encode(), method="PUT")
    request.add_header("Content-Type", "application/octet-stream")
    with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=30):
        return True
    return False
