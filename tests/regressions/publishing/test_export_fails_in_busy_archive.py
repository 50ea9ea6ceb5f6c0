"""PUB-21, PUB-33, ARC-3: `export --update` of the current generation never completes in a busy archive.

Trigger: the archive is thinned, and its index files change while the export downloads. The generation that the export
reads expires, and an audit deletes those index files. The case shortens `max_generations` and `audit_interval`.
Expected: the export completes, in its first run or by keeping what earlier runs have downloaded.
Got: each run fails with "no reachable origin holds blob", and deletes all that it has downloaded.
It is a race: thinning can keep that generation, above all if a busy machine slows the publishes.
--control publishes nothing during the exports.
"""

import itertools
import threading

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.tcp_proxies import ThrottledLinks

SETTINGS = ("publishing.max_generations=32", "publishing.audit_interval=200ms")
# More packs than an export requests at once.
PACKAGE_COUNT, PACKAGE_SIZE, INDEX_COUNT = 20, 33 * MIB, 20


def publish_indexes(cluster, version):
    cluster.publish_files({f"simple/{index}": f"{index} {version}".encode() for index in range(INDEX_COUNT)})


@pytest.mark.bug("H608", xfail=True, strict=False)
def test_export_fails_in_busy_archive(tmp_path):
    with Cluster(origin_settings=SETTINGS) as cluster:
        for index in range(PACKAGE_COUNT):
            cluster.publish_files({f"packages/{index}": create_content(index, PACKAGE_SIZE)})
        publish_indexes(cluster, "initial")
        links, is_stopped = ThrottledLinks(cluster, 60 * MIB), threading.Event()

        def publish_continuously():
            for version in itertools.count():
                if IS_CONTROL or is_stopped.wait(0.05):
                    return
                publish_indexes(cluster, version)

        publisher = threading.Thread(target=publish_continuously)
        publisher.start()
        try:
            for _ in range(2):
                arguments = [tmp_path / "export", "--update", "--timeout", "2s"]
                result = cluster.run_command("export", *arguments, config=links.config)
                log_line(f"exit {result.returncode}, {sum(links.byte_counts) // MIB} MiB: {result.output[-400:]}")
                if result.returncode == 0:
                    break
        finally:
            is_stopped.set()
            publisher.join()
        assert result.returncode == 0, result.output
