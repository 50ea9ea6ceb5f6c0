"""Usage: staging.py DIRECTORY STORE_COUNT

Times ways to move 20,000 new 4 KiB files into each store's shards, in five processes per store.
"""

import multiprocessing
import os
import subprocess
import sys
import tempfile
import time


def write_pack(store: str, method: str) -> None:
    moves = []
    for _ in range(4000):
        name = os.urandom(32).hex()
        shard = f"{store}/{name[:2]}"
        source = f"{shard if method == 'rename in shard' else store + '/staging'}/.tmp{name[-12:]}"
        with open(source, "wb", buffering=0) as file:
            file.write(bytes(4096))
        moves.append((source, f"{shard}/{name}"))
    subprocess.run(["sync", "-f", store], check=True)
    for source, target in moves:
        if method == "link":
            os.link(source, target)
            os.unlink(source)
        else:
            os.rename(source, target)
    subprocess.run(["sync", "-f", store], check=True)


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as root:
    for method in ["rename", "link", "rename in shard"] * 3:
        stores = [tempfile.mkdtemp(dir=root) for _ in range(int(sys.argv[2]))]
        for store in stores:
            for name in ["staging", *(f"{prefix:02x}" for prefix in range(256))]:
                os.mkdir(f"{store}/{name}")
        with multiprocessing.Pool(5 * len(stores)) as pool:
            start = time.monotonic()
            pool.starmap(write_pack, [(store, method) for store in stores] * 5)
            print(f"{method}: {time.monotonic() - start:.2f} s")
