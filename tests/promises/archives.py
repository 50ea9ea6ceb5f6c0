"""Concurrent commands on nested archives act as if run in the order of their generations, and lose no retained file."""

import concurrent.futures
import dataclasses
import json
import random
import re
import shutil
import tempfile
from collections.abc import Callable

from promises.history import History
from promises.site import Site
from promises.writers import Tree, read_tree
from regressions.support.cluster import KIB, create_content, write_files

# Histories are thinned and files are collected all the time.
ORIGIN_SETTINGS = ["publishing.audit_interval=200ms", "publishing.minimum_retention=5s"]
ORIGIN_SETTINGS += ["publishing.retained_generations=2", "publishing.max_generations=8"]
DIRECTORIES = ["x/", "x/inner/", "x/inner/inner/", "y/", "y/inner/"]
PATHS = [f"{directory}file-{index}" for directory in DIRECTORIES for index in range(3)]
# Few enough that paths share them, and that they return after their deletion.
CONTENTS = [create_content(index, [20, 4 * KIB, 300 * KIB][index % 3]) for index in range(90)]
RESTART_INTERVAL = 25


@dataclasses.dataclass
class Command:
    arguments: list[object]
    apply_to: Callable[[Tree], Tree]


def select_subtree(tree: Tree, prefix: str) -> Tree:
    return {path: content for path, content in tree.items() if path.startswith(prefix)}


def replace_subtree(tree: Tree, prefix: str, subtree: Tree) -> Tree:
    return {path: content for path, content in tree.items() if not path.startswith(prefix)} | subtree


def draw_command(site: Site, generator: random.Random, trees: dict[int, Tree]) -> Command:
    prefix, choice = generator.choice(DIRECTORIES), generator.random()
    if choice < 0.1:
        return Command(["remove", prefix], lambda tree: replace_subtree(tree, prefix, {}))
    if choice < 0.3:
        generation = generator.choice(list(trees)[-12:])
        arguments = ["rollback", generation, "--prefix", prefix, "--nested-archives=revert"]
        return Command(arguments, lambda tree: replace_subtree(tree, prefix, select_subtree(trees[generation], prefix)))
    latest_tree, source = trees[max(trees)], tempfile.mkdtemp(dir=site.directory / "sources")
    paths = [path for path in PATHS if path.startswith(prefix) and generator.random() < 0.6] or [f"{prefix}file-0"]
    files = {path: generator.choice([latest_tree.get(path), None]) or generator.choice(CONTENTS) for path in paths}
    write_files(source, {path.removeprefix(prefix): content for path, content in files.items()})
    arguments = ["publish", source, "--prefix", prefix]
    if choice < 0.6:
        return Command(arguments, lambda tree: tree | files)
    arguments += ["--delete", "--max-delete=100"]
    if choice < 0.75:
        return Command(arguments, lambda tree: replace_subtree(tree, prefix, files))
    inner = f"{prefix}inner/"
    return Command(
        [*arguments, "--exclude=/inner"],
        lambda tree: replace_subtree(replace_subtree(tree, prefix, files), inner, select_subtree(tree, inner)),
    )


def check_export(site: Site, history: History, trees: dict[int, Tree], generation: int, prefix: str) -> None:
    directory, expected = site.directory / "export", select_subtree(trees[generation], prefix)
    shutil.rmtree(directory, ignore_errors=True)
    arguments = ["--generation", generation, "--prefix", f"/{prefix}"]
    result = site.run_command("export", directory, *arguments)
    # The generation can also expire during the export.
    if (
        result.returncode
        and generation != max(trees)
        and "not retained" in site.run_command("ls -R", *arguments[:2], f"/{prefix}").output
    ):
        history.record_event("export of an expired generation")
        return
    actual = {prefix + name: content for name, content in read_tree(directory).items()}
    differences = sorted({path for path, _ in actual.items() ^ expected.items()})
    history.record_event("export --generation")
    history.check_condition(not differences, "archives", f"{arguments} differs in {differences}: {result.output}")


def check_archives(site: Site, history: History, seed: int, step_count: int) -> None:
    generator = random.Random(seed)
    trees = {site.read_json("status")["generation"]: {"hello.txt": b"hello\n"}}
    for step in range(step_count):
        (site.directory / "sources").mkdir()
        commands = [draw_command(site, generator, trees) for _ in range(generator.randint(1, 4))]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            if generator.random() < 0.3:
                pool.submit(
                    site.run_command, f"archives {generator.choice(['add', 'remove'])}", generator.choice(DIRECTORIES)
                )
            results = list(pool.map(lambda command: site.run_command(*command.arguments, "--json"), commands))
        shutil.rmtree(site.directory / "sources")
        confirmed = []
        for command, result in zip(commands, results, strict=True):
            description = f"{command.arguments}: {result.output}"
            history.record_event(f"{command.arguments[0]} exited with {result.returncode}", description=description)
            assert result.returncode != 4, description
            if result.returncode == 0:
                spared = tuple(f"{name}/" for name in re.findall(r"/(\S+) is another job's archive", result.stderr))
                confirmed.append((json.loads(result.stdout)["generation"], command, spared))
        for generation, command, spared in sorted(confirmed, key=lambda item: item[0]):
            history.check_condition(generation > max(trees), "archives", f"generation {generation} is confirmed twice")
            # Each publish has a source of its own, so an inner archive is another job's while its history shows that.
            kept = {path: content for path, content in trees[max(trees)].items() if path.startswith(spared)}
            trees[generation] = kept | command.apply_to(trees[max(trees)])
        if step % RESTART_INTERVAL == 0:
            origin = generator.choice(site.origins)
            site.kill_node(origin)
            site.start_nodes([origin])
        check_export(site, history, trees, max(trees), "")
        for generation in generator.choices(list(trees)[-30:], k=2):
            check_export(site, history, trees, generation, generator.choice(DIRECTORIES))
