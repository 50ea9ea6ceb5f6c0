"""PUB-11, PUB-26: in a busy archive, a large `--delete-after` removal never commits, and blocks every later archive's.

Past about 2,000 paths, their directories stand for them, so each unrelated change list conflicts with the leader's
removal. That takes no claim, and the leader always repeats the first due archive.
"""

import itertools
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line, require_condition
from regressions.support.cluster import write_files
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import measure_wait_time

FILE_COUNT, PUBLISH_INTERVAL = get_option("--files", 50_000), get_option("--interval", 0.2)
DELAY, TIMEOUT = 3, 45
SETTINGS = ["concentrate_load=true", "admission.uplink_megabits_per_second=2500"]


@pytest.mark.bug("H701")
def test_busy_archive_starves_large_expiry():
    with ConsensusCluster(origin_count=3, origin_settings=SETTINGS) as cluster:
        source, is_stopping, exit_codes = cluster.directory / "source", threading.Event(), []

        def publish_list(archive, option, names, *arguments):
            list_path = cluster.directory / f"list-{threading.get_ident()}"
            list_path.write_text("".join(f"{name}\n" for name in names))
            prefix = f"/{archive}"
            return cluster.run_command("publish", source / archive, "--prefix", prefix, option, list_path, *arguments)

        def add_files():
            # In the control run, the same job publishes in an archive of its own.
            archive = "other" if IS_CONTROL else "pypi"
            for index in itertools.count():
                name = f"packages/{index % 16:x}/new-{index}.whl"
                write_files(source / archive, {name: b"%d" % index})
                exit_codes.append(publish_list(archive, "--files-from", [name]).returncode)
                if is_stopping.wait(PUBLISH_INTERVAL):
                    return

        old_names = [f"packages/{index % 16:x}/old-{index}.whl" for index in range(FILE_COUNT)]
        removals = {"pypi": old_names, "ubuntu": ["old.deb"]}
        for archive, names in removals.items():
            write_files(source / archive, dict.fromkeys([*names, "index"], b"content"))
            result = cluster.run_command("publish", source / archive, "--prefix", f"/{archive}")
            require_condition(result.returncode == 0, result.output)
        (job := threading.Thread(target=add_files, daemon=True)).start()
        for archive, names in removals.items():
            for name in names:
                (source / archive / name).unlink()
            options = [f"--delete-after={DELAY}s", f"--max-delete={len(names)}"]
            result = publish_list(archive, "--remove-from", names, *options)
            require_condition(result.returncode == 0, result.output)

        def list_served_paths():
            paths = [f"/{archive}/{names[0]}" for archive, names in removals.items()]
            return [path for path in paths if cluster.fetch_path(path)[0] != 404]

        start_time, start_count = time.monotonic(), len(exit_codes)
        wait_time = measure_wait_time(lambda: not list_served_paths(), TIMEOUT, 0.5)
        served_paths, rate = list_served_paths(), (len(exit_codes) - start_count) / (time.monotonic() - start_time)
        is_stopping.set()
        job.join()
        log_line(f"{rate:.1f} publishes a second; removed after {wait_time} s")
        require_condition(set(exit_codes) == {0}, f"the job's exit codes are {set(exit_codes)}")
        require_condition(measure_wait_time(lambda: not list_served_paths(), 30), "an idle site removes nothing")
        assert not served_paths, f"{TIMEOUT} s after --delete-after {DELAY}s, the site still serves {served_paths}"
