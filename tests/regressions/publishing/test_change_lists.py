"""Change lists, `diff`, `export --update` and the batched scan give the same trees as a full comparison."""

import json
import os
import random
import shutil
import subprocess
from pathlib import Path

from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


def read_tree(directory):
    """Maps each path to a file's content, a symlink's target, or None for a directory."""
    tree = {}
    for parent, directories, files in os.walk(directory):
        for path in (Path(parent, name) for name in directories + files if name != ".splitkey-export"):
            content = os.readlink(path) if path.is_symlink() else None if path.is_dir() else path.read_bytes()
            tree[str(path.relative_to(directory))] = content
    return tree


def change_tree(generator, directory):
    """Few names and one file size, so that paths change their type and keep their size."""
    for _ in range(generator.randint(1, 8)):
        path = directory
        for name in generator.choices(["a", "b c", "é\n"], k=generator.randint(1, 3)):
            if path.is_symlink() or path.is_file():
                path.unlink()
            path.mkdir(exist_ok=True)
            path /= name
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        path.unlink(missing_ok=True)
        match generator.choice(["file", "file", "symlink", "directory", "absent"]):
            case "file":
                path.write_bytes(generator.randbytes(8))
                os.utime(path, (1e9, 1e9))
            case "symlink":
                path.symlink_to("absent")
            case "directory":
                path.mkdir()


def run_rsync(source, destination, *options):
    command = ["rsync", "-a", "--delete", *options, f"{source}/", destination]
    return subprocess.run(command, check=True, capture_output=True).stdout


def list_files(cluster):
    lines = run_checked(cluster, "ls", "-R", "--json").stdout.splitlines()
    return {entry["path"]: entry for entry in map(json.loads, lines) if entry["type"] == "file"}


def test_tree_survives_rsync_change_list_export_and_rsync(cluster):
    generator, changes, previous_tree, previous_generation = random.Random(1), cluster.directory / "changes", {}, None
    upstream, mirror, export, downstream = (cluster.directory / name for name in ("up", "mirror", "export", "down"))
    upstream.mkdir()
    for _ in range(40):
        output = b""
        for _ in range(generator.randint(1, 2)):
            change_tree(generator, upstream)
            items = run_rsync(upstream, mirror, "--checksum", "--itemize-changes", "--verbose", "--stats")
            output += b"# begin\n" + items + b"# end\n"
        changes.write_bytes(output)
        options = ["--prefix=/p", "--itemized-from", changes, "--max-delete=1000", "--json"]
        result = run_checked(cluster, "publish", mirror, *options)
        generation, tree = json.loads(result.stdout)["generation"], read_tree(upstream)
        run_checked(cluster, "export", export, "--prefix=/p", "--update")
        assert read_tree(export) == tree
        run_rsync(export, downstream)
        assert read_tree(downstream) == tree
        if previous_generation:
            lines = run_checked(cluster, "diff", previous_generation, generation, "--json").stdout.splitlines()
            expected = {
                "/p/" + path.replace("\n", "\\n"): ("changed" if path in tree else "removed")
                if path in previous_tree
                else "added"
                for path in tree | previous_tree
                if tree.get(path, 0) != previous_tree.get(path, 0)
            }
            assert {change["path"]: change["change"] for change in map(json.loads, lines)} == expected
        previous_tree, previous_generation = tree, generation


def test_list_changes_only_its_paths_or_nothing(cluster):
    source, written, removed = (cluster.directory / name for name in ("source", "written", "removed"))
    cluster.publish_files(
        {"index": b"1", "kept": b"1", "old/a": b"1", "old/excluded": b"1", "private": b"1"}, "--delete"
    )
    write_files(source, {"index": b"2", "kept": b"2", "pool/new": b"2", ".git/config": b"2", "private": b"2"})
    (source / "private").chmod(0o600)
    (source / "link").symlink_to("pool")
    removed.write_text("old\nnever-published\n")
    arguments = [source, "--files-from", written, "--remove-from", removed, "--exclude=excluded"]
    files = list_files(cluster)
    for line, options, expected in [
        ("absent", [], "lacks it"),
        ("link/new", [], "symlinks"),
        ("../source/kept", [], "line 2"),
        ("pool/new", ["--max-delete=0"], "--max-delete"),
    ]:
        written.write_text(f"index\n{line}\n")
        result = cluster.run_command("publish", *arguments, *options)
        assert result.returncode == 1 and expected in result.output, result.output
    assert list_files(cluster) == files
    written.write_text(f"\ufeff./index\r\n{source}/pool/new\r\n.git/config\r\nprivate\r\n")
    result = run_checked(cluster, "publish", *arguments, "--delete-after=1h")
    assert "/never-published is listed for removal" in result.stderr
    expiries = {path: bool(entry["expires_at"]) for path, entry in list_files(cluster).items()}
    assert expiries == {"/index": False, "/kept": False, "/old/a": True, "/old/excluded": False, "/pool/new": False}
    assert [get_response(cluster, path)[2] for path in ("/index", "/kept")] == [b"2", b"1"]


def test_update_deletes_only_in_its_own_directory_and_follows_takedowns(cluster):
    export = cluster.directory / "export"
    cluster.publish_files({"a/file": b"a", "b/file": b"b"}, "--delete")
    write_files(export, {"notes": b"mine"})
    assert "not empty" in cluster.run_command("export", export, "--update").output
    assert read_tree(export) == {"notes": b"mine"}
    (export / ".splitkey-export").touch()
    run_checked(cluster, "export", export, "--update")
    assert "an export of /," in cluster.run_command("export", export, "--update", "--prefix=/a").output
    run_checked(cluster, "takedown", "/a/file")
    (export / "b/file").write_bytes(b"x")
    run_checked(cluster, "export", export, "--update")
    assert read_tree(export) == {"a": None, "b": None, "b/file": b"b"}


def test_source_of_several_batches_is_compared_in_full():
    """The scan forgets unchanged subtrees. Their files must still count against a deletion."""
    with Cluster() as cluster:
        source = cluster.directory / "source"
        write_files(
            source, {f"{a}/{b}/{c}/{d}": b"" for a in range(150) for b in "xy" for c in "xy" for d in range(300)}
        )
        assert json.loads(run_checked(cluster, "publish", source, "--delete", "--json").stdout)["written"] == 181_050
        write_files(source, {"99/y/y/0": b"changed", "98/x/new/file": b"new", "97/y/x/.env": b"secret"})
        shutil.rmtree(source / "96/x/x")
        result = json.loads(run_checked(cluster, "publish", source, "--delete", "--json").stdout)
        assert (result["written"], result["removed"]) == (3, 301)
        for path in (source / "95/y/x").iterdir():
            path.unlink()
        result = cluster.run_command("publish", source, "--delete")
        assert result.returncode == 1 and "/95/y/x is now an empty directory" in result.output, result.output
