"""BAK-4: SQLite opens no path of over 512 bytes. `restore` called such a backup damaged, and `backup` named no cause."""

import pytest

from regressions.support.commands import erase_origins, run_checked, run_logged

MAX_LENGTH = 483


def create_path(directory, length):
    parent = directory.resolve() / ("a" * 200) / ("b" * 100)
    return parent / ("c" * (length - len(str(parent)) - 1))


@pytest.mark.bug("B756")
def test_backup_in_long_path(cluster, tmp_path):
    longest_path, long_path = (create_path(tmp_path, length) for length in (MAX_LENGTH, MAX_LENGTH + 1))
    run_checked(cluster, "backup", longest_path)
    assert "shorter path" in run_logged(cluster, "backup", long_path.parent / "d" / long_path.name).stderr
    erase_origins(cluster)
    longest_path.rename(long_path)
    result = run_logged(cluster, "restore", "--replace-site", long_path, config=cluster.origins[0]["config"])
    assert result.returncode == 1 and "shorter path" in result.stderr and "damaged" not in result.stderr
    long_path.rename(longest_path)
    run_checked(cluster, "restore", "--replace-site", longest_path, config=cluster.origins[0]["config"])
