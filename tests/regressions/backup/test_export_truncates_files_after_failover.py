"""PUB-21: `export` writes an exact, verified tree with each file's date.

Trigger: three origins, reached over links of 30 MB/s. The origin that serves an export pauses for 3 s (SIGSTOP, SIGCONT).
Expected: exit 0 with an exact tree, or another exit code.
Got: exit 0 and "exported 120 files", but several files are truncated. The downloads that the
failover abandoned continue on their blocking threads, and truncate files that the second origin had completed.
--control leaves the pause out.
"""

import os
import signal
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.tcp_proxies import ThrottledLinks

MODIFICATION_TIME = 1_700_000_000


@pytest.mark.bug("W2")
def test_export_truncates_files_after_failover():
    with Cluster(origin_count=3) as cluster:
        source_directory, output_directory = cluster.directory / "debian", cluster.directory / "export"
        files = {f"pool/{index:03}.deb": create_content(index, 2_000_003) for index in range(120)}
        write_files(source_directory, files)
        for name in files:
            os.utime(source_directory / name, (MODIFICATION_TIME,) * 2)
        run_checked(cluster, "publish", source_directory, "--prefix", "/debian")

        links = ThrottledLinks(cluster, 30e6)
        export = subprocess.Popen(
            [cluster.program, "export", "--config", links.config, output_directory, "--prefix", "/debian"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        cluster.children.append(export)
        while max(links.byte_counts) < 10 * MIB:
            require_condition(export.poll() is None, "export ended before it had received 10 MiB")
            time.sleep(0.005)
        if not IS_CONTROL:
            origin = cluster.origins[links.byte_counts.index(max(links.byte_counts))]
            log_line(f"pausing {origin['name']} for 3 s")
            (pid,) = cluster.list_pids(origin)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(3)
            os.kill(pid, signal.SIGCONT)
        output = export.communicate(timeout=150)[0].strip()
        log_line(f"export -> exit {export.returncode}: {output}")
        if export.returncode != 0:
            assert not IS_CONTROL, f"export reported its failure with exit {export.returncode}"
            return
        wrong_sizes = {
            name: (output_directory / name).stat().st_size
            for name in files
            if (output_directory / name).read_bytes() != files[name]
        }
        wrong_date_count = sum((output_directory / name).stat().st_mtime != MODIFICATION_TIME for name in files)
        assert not wrong_sizes and not wrong_date_count, (
            f"export exited 0; {len(wrong_sizes)} files of 2000003 bytes have wrong content (sizes {wrong_sizes}), {wrong_date_count} a wrong date"
        )
