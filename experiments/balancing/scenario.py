"""Kills or overloads origins under paced downloads. See journal/balancing.md."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

splitkey, load_generator, download_count, image_size, scenario = sys.argv[1:6]
# In "overload" three origins share one core. In "faults" each of five has its own.
has_faults = scenario == "faults"
ORIGIN_COUNT = 5 if has_faults else 3
OTHER_CORES = ["taskset", "-c", f"{2 * ORIGIN_COUNT}-{os.cpu_count() - 1}"]


def read_metric(nodes, name):
    total = 0.0
    for node in nodes:
        try:
            with urllib.request.urlopen(
                f"http://{node['metrics_address']}/metrics", timeout=2
            ) as reply:
                lines = reply.read().decode().splitlines()
        except OSError:
            continue
        total += sum(float(line.split()[-1]) for line in lines if line.startswith(name))
    return total


def run_scenario(directory, processes):
    corpus = ["--packages", "200", "--image-size", image_size]
    subprocess.run(
        [load_generator, "corpus", directory / "tree", *corpus],
        check=True,
        capture_output=True,
    )
    log = (directory / "log").open("w")
    options = f"--origins {ORIGIN_COUNT} --edges 4 --base-port 31700 --origin-set workers=1 --edge-set relay.workers=2 --edge-set cache.memory_size=5GiB"
    command = [
        splitkey,
        "dev",
        directory / "tree",
        "--state-dir",
        directory / "state",
        *options.split(),
    ]
    processes.append(subprocess.Popen(OTHER_CORES + command, stdout=log, stderr=log))
    while not (directory / "state/cluster.json").exists():
        assert processes[0].poll() is None, (directory / "log").read_text()
        time.sleep(0.1)
    cluster = json.loads((directory / "state/cluster.json").read_text())
    origins, edges = cluster["origins"], cluster["edges"]
    for index, origin in enumerate(origins):
        subprocess.run(
            ["taskset", "-acp", str(2 * index * has_faults), str(origin["pid"])],
            capture_output=True,
            check=False,
        )
    for edge in edges:
        url = f"https://localhost:{edge['https_address'].split(':')[1]}/images/image-0.iso"
        subprocess.run(
            ["curl", "-fsSo", "/dev/null", "--cacert", cluster["ca_certificate"], url],
            check=True,
        )
    options = f"--clients {download_count} --downloads {download_count} --ramp 20s --duration 90s --drain 0s --mix image --modes sha1,sha256 --random-offsets --slow 1 --slow-rate 1250kB --slow-spread 0.5 --retries 8 --rate 100 --rate-mix package --threads 14 --history {directory}/history"
    command = [
        load_generator,
        "run",
        *(edge["https_address"] for edge in edges),
        "--cacert",
        cluster["ca_certificate"],
        *corpus,
        *options.split(),
    ]
    processes.append(load := subprocess.Popen(OTHER_CORES + command))
    start_time = time.monotonic()
    for second in range(5, 90, 5):
        time.sleep(max(0, start_time + second - time.monotonic()))
        columns = [
            f"{read_metric([origin], 'splitkey_origin_open_connections'):.0f}/{read_metric([origin], 'splitkey_origin_demand_cores'):.2f}"
            for origin in origins
        ]
        if second % 10 == 0 or second in (35, 85):
            moves = read_metric(edges, "splitkey_edge_failover_moves_total")
            refusals = read_metric(origins, "splitkey_origin_refusals_total")
            print(second, *columns, f"m{moves:.0f} r{refusals:.0f}", flush=True)
        if has_faults and second in (30, 45):
            os.kill(origins[second // 45]["pid"], signal.SIGKILL)
        if has_faults and second == 60:
            command = [
                "taskset",
                "-c",
                "0",
                splitkey,
                "origin",
                "--config",
                origins[0]["config"],
            ]
            processes.append(subprocess.Popen(command, stdout=log, stderr=log))
    load.wait()
    entries = [json.loads(line) for line in (directory / "history").open()]
    # A stall that began before the first byte is a wait after a refusal.
    stalled = [
        entry
        for entry in entries
        if entry["body_time"] and entry.get("stall", [0])[0] >= entry["body_time"]
    ]
    stalls = [(entry["stall"][1] - entry["stall"][0]) / 1e6 for entry in stalled]
    refused_count = sum(
        entry.get("status") == 503 and "image" not in entry["path"] for entry in entries
    )
    print(
        f"stalls over 2 s: {sum(stall > 2 for stall in stalls)}, longest {max(stalls, default=0):.1f} s; refused packages: {refused_count}"
    )


with tempfile.TemporaryDirectory() as path:
    started_processes = []
    try:
        run_scenario(Path(path), started_processes)
    finally:
        for process in reversed(started_processes):
            process.terminate() if process is started_processes[0] else process.kill()
            process.wait()
