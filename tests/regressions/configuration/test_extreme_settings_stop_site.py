"""OPS-1, CFG-2: `restart` accepts a limit that allows no client, or a duration that panics.

Trigger: one extreme value at a time, then `restart`.
Expected: a refusal that names the key, or a node that serves. The most extreme valid values serve.
Got: exit 0 and no service, or no origin process.
--control tries only the valid values.
"""

import json
import tomllib
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.http_client import fetch_when_available

MAX_SECONDS = f"{2**64 - 1}s"
INVALID_CASES = [
    ("origin", {"admission.connection_memory": "4KiB"}),
    ("origin", {"admission.max_connections": 1}),
    ("origin", {"admission.handshakes_per_second": 1}),
    ("origin", {"http.request_timeout": "0s"}),
    ("origin", {"input_interval": MAX_SECONDS}),
    ("origin", {"drain_timeout": MAX_SECONDS}),
    ("origin", {"tagging.memory_cache_size": "1000 PiB"}),
    ("edge", {"relay.failover_timeout": MAX_SECONDS}),
    ("edge", {"relay.batch_delay": MAX_SECONDS}),
    ("edge", {"cache.memory_size": "1000 PiB"}),
]
ORIGIN_DURATIONS = """drain_timeout consensus.voter_replacement_timeout http.idle_timeout http.request_timeout http.send_timeout
publishing.audit_interval publishing.minimum_retention publishing.publication_timeout tagging.outage_reserve"""
EDGE_DURATIONS = """drain_delay drain_timeout fill.hedge_delay relay.failover_timeout relay.handshake_timeout
relay.link_timeout relay.send_timeout relay.silence_timeout"""


def format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    return "[" + ", ".join(map(format_value, value)) + "]" if isinstance(value, list) else json.dumps(value)


def find_problem(cluster, role, settings, is_valid):
    node = (cluster.origins if role == "origin" else cluster.edges)[0]
    path = Path(node["config"])
    original_text = path.read_text()
    config = tomllib.loads(original_text)
    for key, value in settings.items():
        table, _, name = key.rpartition(".")
        (config.setdefault(table, {}) if table else config)[name] = value
    path.write_text("".join(f"{key} = {format_value(value)}\n" for key, value in config.items()))
    result = cluster.restart_node(node)
    path.write_text(original_text)
    log_line(settings, result.returncode, result.output[-150:])
    if result.returncode != 0:
        is_refused = not is_valid and all(key in result.output for key in settings)
        return None if is_refused else f"{settings}: {result.output}"
    content = create_content(settings, 3 * MIB)
    cluster.publish_files({"/file": content})
    status, _, body = fetch_when_available(cluster, "/file", timeout=20)
    if (status, body) != (200, content):
        return f"{settings} passes `restart`, and the site does not serve"
    return None


@pytest.mark.bug("L29")
def test_extreme_settings_stop_site(cluster):
    VALID_CASES = [
        ("origin", {"admission.connection_memory": "1MiB", "admission.max_connections": 2}),
        ("origin", {"admission.handshakes_per_second": 2}),
        ("origin", dict.fromkeys(ORIGIN_DURATIONS.split(), "1000years")),
        ("edge", dict.fromkeys(EDGE_DURATIONS.split(), "1000years")),
    ]

    cases = [(*case, False) for case in INVALID_CASES if not IS_CONTROL] + [(*case, True) for case in VALID_CASES]
    problem = next(filter(None, (find_problem(cluster, *case) for case in cases)), None)
    assert not problem, problem or "each value is refused or serves"
