"""Random changes of a tree that rsync copies."""

import os
import random
import shutil
from pathlib import Path

NAMES = ["a", "b", "c d", "e\n", "\\#012", ".env"]
RSYNC_OPTIONS = [["--delete"], ["--delete-delay", "--delay-updates"], ["--delete-after", "--inplace"]]


def remove_path(path: Path) -> None:
    shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink(missing_ok=True)


def change_tree(root: Path, generator: random.Random, step: int) -> None:
    paths = [Path(directory) / name for directory, *names in os.walk(root) for name in sorted(names[0] + names[1])]
    files = [path for path in paths if path.is_file() and not path.is_symlink()]
    directories = [root, *(path for path in paths if path.is_dir() and not path.is_symlink())]
    path, action = generator.choice(directories) / generator.choice(NAMES), generator.randrange(10)
    if action == 0 and (candidates := files + directories[1:]):
        path = generator.choice(candidates)
        path.chmod(path.stat().st_mode ^ generator.choice([0o004, 0o004, 0o040]))
    elif action == 1 and files:
        path = generator.choice(files)
        path.write_bytes(generator.randbytes(generator.randrange(3)))
        os.utime(path, (step, step))
    elif action in (2, 3) and (source := generator.choice(files if action == 2 else paths) if files else None):
        if not source.is_relative_to(path) and not path.is_relative_to(source):
            remove_path(path)
            path.hardlink_to(source) if action == 2 else source.rename(path)
    else:
        remove_path(path)
        if action == 4:
            path.symlink_to(generator.choice([*NAMES, "a/b"]))
        elif action in (5, 6):
            path.mkdir()
        elif action in (7, 8):
            path.write_bytes(generator.randbytes(8))
            os.utime(path, (step, step))


def describe_tree(root: Path) -> dict[str, object]:
    paths = [Path(directory) / name for directory, *names in os.walk(root) for name in names[0] + names[1]]
    read_path = lambda path: os.readlink(path) if path.is_symlink() else path.is_dir() or path.read_bytes()
    return {str(path.relative_to(root)): read_path(path) for path in paths if path.name != ".splitkey-export"}
