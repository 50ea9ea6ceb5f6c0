"""Times apt directly and through `splitkey proxy`, in turn.

    SPLITKEY=target/release/splitkey PYTHONPATH=tests python3 experiments/proxy-pipeline/measure.py EARLIER_BINARY

The delay is added by a relay in front of the edge, so it does not apply to TCP's handshake or slow start.
"""

import hashlib
import random
import shutil
import subprocess
import sys
import time

from regressions.support.cluster import BINARY, Cluster, create_content, find_free_port
from regressions.support.tcp_proxies import start_delay_proxy
from regressions.support.traffic import UplinkMeter

PACKAGE_COUNT = 200


def start_proxy(cluster: Cluster, binary: str, edge_port: int) -> str:
    address = f"127.0.0.1:{find_free_port()}"
    command = [
        binary,
        "proxy",
        f"--listen={address}",
        f"--cacert={cluster.ca_certificate}",
    ]
    command += [f"--edge=127.0.0.1:{edge_port}", "localhost"]
    process = subprocess.Popen(command, stderr=subprocess.PIPE)
    cluster.children.append(process)
    process.stderr.readline()
    return f"http://{address}"


def time_apt(cluster: Cluster, url: str, depth: int, files: dict[str, bytes]) -> float:
    directory = cluster.directory / "downloads"
    directory.mkdir()
    command = ["/usr/lib/apt/apt-helper", "-oAPT::Sandbox::User=root"]
    command += [
        f"-oAcquire::https::CaInfo={cluster.ca_certificate}",
        "-oAcquire::Retries=0",
    ]
    command += [f"-oAcquire::{scheme}::Proxy=DIRECT" for scheme in ("http", "https")]
    command += [
        f"-oAcquire::http::Pipeline-Depth={depth}",
        f"-oAcquire::Max-Pipeline-Depth={depth}",
    ]
    command.append("download-file")
    for name, content in files.items():
        command += [
            f"{url}/{name}",
            directory / name,
            f"SHA256:{hashlib.sha256(content).hexdigest()}",
        ]
    start_time = time.monotonic()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    duration = time.monotonic() - start_time
    shutil.rmtree(directory)
    return duration


def main() -> None:
    generator = random.Random(1)
    sizes = [int(generator.lognormvariate(10.8, 1.3)) for _ in range(PACKAGE_COUNT)]
    files = {
        f"{index}.deb": create_content(index, size) for index, size in enumerate(sizes)
    }
    print(f"{sum(sizes) / 1e6:.1f} MB")
    with Cluster() as cluster:
        cluster.publish_files(files)
        meter = UplinkMeter(cluster.origins[0])
        time_apt(cluster, f"https://localhost:{cluster.edges[0]['port']}", 10, files)
        for round_trip_ms in (0, 30, 150):
            port = cluster.edges[0]["port"]
            if round_trip_ms:
                port = find_free_port()
                start_delay_proxy(port, cluster.edges[0]["port"], round_trip_ms / 2000)
            systems = [
                ("direct", 10),
                ("direct", 32),
                ("proxy", 10),
                ("proxy", 32),
                ("earlier proxy", 10),
            ]
            results = {system: [] for system in systems}
            for _ in range(3):
                for name, depth in systems:
                    binary = {"proxy": BINARY, "earlier proxy": sys.argv[1]}.get(name)
                    url = (
                        start_proxy(cluster, binary, port)
                        if binary
                        else f"https://localhost:{port}"
                    )
                    initial_length = meter.get_sent_bytes()
                    duration = time_apt(cluster, url, depth, files)
                    share = (meter.get_sent_bytes() - initial_length) / sum(sizes)
                    results[name, depth].append(f"{duration:.2f} s ({share:.1%})")
            for (name, depth), values in results.items():
                print(
                    f"{round_trip_ms} ms, {name}, depth {depth}:", *values, flush=True
                )


main()
