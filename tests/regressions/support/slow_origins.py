"""Faults that make one origin slow. Each is a context manager that takes the cluster and the origin."""

import contextlib
import json
import os
import signal
import subprocess
import threading


@contextlib.contextmanager
def starve_origin(cluster, origin, period=0.3):
    """Lets `origin` run for a tenth of each `period` seconds."""
    (pid,), has_ended = cluster.list_pids(origin), threading.Event()

    def alternate_signals():
        while not has_ended.wait(period * 0.1):
            os.kill(pid, signal.SIGSTOP)
            has_ended.wait(period * 0.9)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals, daemon=True)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


@contextlib.contextmanager
def filter_packets(rules):
    table = f"table inet slow {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "slow"], check=True)


def get_link_port(origin):
    return origin["link_address"].rsplit(":", 1)[1]


def lose_packets(_cluster, origin, percent=15):
    """Drops `percent` of the packets of each direction, on the connections that `origin` has accepted."""
    rules = (f"tcp {key} {get_link_port(origin)} numgen random mod 100 < {percent} drop;" for key in ("sport", "dport"))
    return filter_packets(" ".join(rules))


def drop_replies(_cluster, origin):
    """`origin` still receives requests and gets answers to its own, but none of its answers arrives."""
    return filter_packets(f"tcp sport {get_link_port(origin)} drop;")


def list_slow_members(cluster):
    problems = json.loads(cluster.run_command("status", "--json").stdout)["problems"]
    return [problem["subject"] for problem in problems if problem["kind"] == "slow_member"]
