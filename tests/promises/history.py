"""A record of writes and reads, and the rules that compare them. It shares no code with `splitkey-checker`."""

import bisect
import collections
import dataclasses
import itertools
import json
import math
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Generic, TypeVar

State = TypeVar("State")
MAX_PRINTED_VIOLATIONS = 30


@dataclasses.dataclass
class Version(Generic[State]):
    state: State
    start_time: float
    confirmation_time: float = math.inf


class Register(Generic[State]):
    """A part of the site that one writer changes atomically. It repeats each write until that is confirmed."""

    def __init__(self, name: str, state: State) -> None:
        self.name, self.versions = name, [Version(state, -math.inf, -math.inf)]

    def get_latest_state(self) -> State:
        return self.versions[-1].state

    def find_confirmed_index(self, moment: float) -> int:
        return bisect.bisect_left(self.versions, moment, key=lambda version: version.confirmation_time) - 1


class History:
    def __init__(self, output_directory: Path) -> None:
        self.file, self.lock = (output_directory / "history.jsonl").open("w"), threading.Lock()
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []
        # For each register: the start time, end time, matching version indexes and description of each read.
        self.reads: dict[str, list[tuple[float, float, list[int], str]]] = collections.defaultdict(list)

    def record_event(self, kind: str, **fields: Any) -> None:
        with self.lock:
            self.counts[kind] += 1
            self.file.write(json.dumps({"kind": kind, "time": round(time.time(), 4), **fields}) + "\n")

    def check_condition(self, condition: object, rule: str, description: str) -> None:
        """Records a violation of `rule` if `condition` is false."""
        if not condition:
            self.record_event(f"VIOLATED {rule}", description=description)
            self.violations.append(f"{time.strftime('%T')} {rule}: {description}")

    def record_write(self, register: Register[State], state: State, kind: str, commit: Callable[[], object]) -> None:
        """`commit` returns once the site has confirmed `state`."""
        version = Version(state, time.monotonic())
        register.versions.append(version)
        commit()
        version.confirmation_time = time.monotonic()
        self.record_event(f"write {kind}", register=register.name, index=len(register.versions) - 1)

    def record_read(
        self, register: Register[State], start_time: float, explains: Callable[[State], bool], description: str
    ) -> list[int]:
        """Returns the indexes of the versions that explain a read and are fresh enough for it."""
        end_time, first_index = time.monotonic(), register.find_confirmed_index(start_time)
        versions = register.versions[:]
        indexes = [index for index in range(first_index, len(versions)) if explains(versions[index].state)]
        description = f"{description}; {register.name} had confirmed version {first_index}"
        if indexes:
            self.reads[register.name].append((start_time, end_time, indexes, description))
        else:
            is_stale = any(explains(version.state) for version in versions[:first_index])
            self.check_condition(False, "freshness" if is_stale else "integrity", description)
        return indexes

    def check_atomicity(self) -> None:
        """No read is older than one that had ended before its start. The oldest explanation constrains others least."""
        for reads in self.reads.values():
            end_times: list[float] = []
            seen_indexes = [0]
            for start_time, end_time, indexes, description in sorted(reads, key=lambda read: read[1]):
                seen_index = seen_indexes[bisect.bisect_left(end_times, start_time)]
                index = next(itertools.dropwhile(lambda index: index < seen_index, indexes), None)
                self.check_condition(index is not None, "atomicity", f"{description}, and served {seen_index}")
                end_times.append(end_time)
                seen_indexes.append(max(seen_indexes[-1], index or 0))

    def print_verdict(self) -> bool:
        """Returns whether no rule was violated."""
        self.check_atomicity()
        self.file.flush()
        for kind, count in sorted(self.counts.items()):
            print(f"{count:9} {kind}")
        print(f"{sum(map(len, self.reads.values())):9} reads checked")
        for violation in self.violations[:MAX_PRINTED_VIOLATIONS]:
            print("VIOLATED", violation)
        return not self.violations
