"""Which tests a change can affect, nearest first, and how many of them fit in a given time."""

import functools
import re
import subprocess
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from fnmatch import fnmatchcase
from pathlib import Path

import project
from kinds import kind_of
from project import ROOT, TestClass

# A commit that touches more files says nothing of which belong together.
MOST_FILES_OF_A_FIX = 25
# Files outside the modules that go into a module's build. The root stands for every module.
BUILT_INTO = {"pom.xml": ".", ".mvn/*": ".", "freshet": "serve/cli", "scripts/*.sh": "serve/cli"}
BUILT_INTO |= {"bench/lumen/*": "bench/driver", "bench/chorus/*": "bench/driver"}
# The end-to-end classes depend on every module. These are the ones that are about a part, by the start of its path.
ABOUT = {
    "": ["e2e.ArchitectureTest", "e2e.FormatsTest", "e2e.ReleasedShapesTest", "e2e.VersionsTest"],
    "base/": ["e2e.simulation.ClusterSimulationTest", "e2e.simulation.MembershipSimulationTest"],
    "bench/": ["e2e.commands.LumenTest", "e2e.watch.DemoTest", "checker.*"],
    "connect/api/": ["e2e.postgres.*", "e2e.simulation.capture.*"],
    "connect/kafka/": ["e2e.kafka.*", "e2e.sinks.Kafka*"],
    "connect/mysql/": ["e2e.mysql.*"],
    "connect/postgres/": ["e2e.postgres.*"],
    "connect/source/": ["e2e.simulation.*"],
    "query/": ["e2e.differential.*"],
    "query/migrate/": ["controller.EarlierLogsTest", "sql.EarlierSwapsTest", "e2e.commands.*"],
    "query/pgcatalog/": ["e2e.client.*"],
    "serve/cli/": ["e2e.commands.*"],
    "serve/gateway/": ["e2e.client.*", "e2e.simulation.SessionsSimulationTest"],
    "serve/gateway/src/main/resources/io/freshet/gateway/console/": ["e2e.watch.Console*"],
    "serve/sinks/": ["e2e.sinks.*", "e2e.simulation.SinksSimulationTest"],
    "views/": ["e2e.simulation.*"],
    "views/capture/": ["e2e.postgres.*", "e2e.simulation.capture.*"],
}


class Nearness(IntEnum):
    CHANGED = 0
    NAMES_A_CHANGED_FILE = 1
    CHANGED_WITH_IT_BEFORE = 2
    SAME_PART = 3
    DOWNSTREAM = 4


@dataclass(frozen=True)
class Change:
    """Paths from the root, deleted ones too, and the files that earlier commits changed along with them."""

    paths: frozenset[str]
    companions: frozenset[str] = frozenset()

    @staticmethod
    def since(commit: str) -> "Change":
        """What differs from where HEAD left that commit, committed or not."""
        base = git("merge-base", commit, "HEAD").strip()
        listed = git("diff", "--name-only", "--no-renames", "-z", base) + git("ls-files", "-oz", "--exclude-standard")
        paths = frozenset(filter(None, listed.split("\0")))
        product = [path for path in paths if "/src/main/" in path]
        log = git("log", "--format=%x00", "--name-only", "--full-diff", base, "--", *product) if product else ""
        commits = [entry.split() for entry in log.split("\0")]
        return Change(paths, frozenset(path for each in commits if len(each) <= MOST_FILES_OF_A_FIX for path in each))

    @functools.cached_property
    def modules(self) -> set[Path]:
        """Those whose product or tests have changed."""
        return {module for path in self.paths for module in modules_of(path)}

    @functools.cached_property
    def reached(self) -> set[Path]:
        """Those, and the modules that depend on what has changed in them. Only the test kit lends its tests' code."""
        lent = [path for path in self.paths if "/src/test/" not in path or project.TESTKIT in modules_of(path)]
        return self.modules | project.dependents({module for path in lent for module in modules_of(path)})

    def nearness(self, test: TestClass) -> Nearness | None:
        """None if the change can't affect it."""
        own = str(test.source.relative_to(ROOT))
        if own in self.paths:
            return Nearness.CHANGED
        source, files = test.source.read_text(encoding="utf-8"), [Path(path) for path in self.paths]
        if any(file.suffix and re.search(rf'["/]{re.escape(file.name)}"', source) for file in files):
            return Nearness.NAMES_A_CHANGED_FILE
        if test.module not in self.reached:
            return None
        if any(uses(test, source, path) for path in self.paths if path.endswith(".java")):
            return Nearness.NAMES_A_CHANGED_FILE
        if own in self.companions:
            return Nearness.CHANGED_WITH_IT_BEFORE
        if test.module in self.modules and not test.name.startswith("e2e."):
            return Nearness.SAME_PART
        built = [path for path in self.paths if modules_of(path)]
        about = [
            each for start, some in ABOUT.items() if any(path.startswith(start) for path in built) for each in some
        ]
        if any(fnmatchcase(test.name, pattern) for pattern in about):
            return Nearness.SAME_PART
        return (
            Nearness.SAME_PART
            if any(ROOT / file.parent == test.source.parent for file in files)
            else Nearness.DOWNSTREAM
        )


def uses(test: TestClass, source: str, path: str) -> bool:
    """Many classes share a simple name, so that counts only in their own package."""
    full_name = path.rpartition("/java/")[2].removesuffix(".java").replace("/", ".")
    package, _, simple_name = full_name.rpartition(".")
    name = simple_name if test.full_name.rpartition(".")[0] == package else full_name
    return bool(re.search(rf"\b{re.escape(name)}\b", source))


@functools.cache
def modules_of(path: str) -> list[Path]:
    folder = next((module for pattern, module in BUILT_INTO.items() if fnmatchcase(path, pattern)), None)
    if folder:
        return [module for module in project.modules() if module.is_relative_to(ROOT / folder)]
    file = ROOT / path
    return [each for each in project.modules() if file == each / "pom.xml" or file.is_relative_to(each / "src")]


def fitting(
    affected: dict[TestClass, Nearness], seconds_of: Callable[[TestClass], float], seconds: float
) -> list[TestClass]:
    """The nearest, and among those the shortest, as far as each pool can run them in time. A changed class always runs."""
    chosen, taken = [], Counter()
    for each in sorted(affected, key=lambda each: (affected[each], seconds_of(each), each.name)):
        kind = kind_of(each.name)
        need = seconds_of(each) * kind.share
        if affected[each] is Nearness.CHANGED or max(seconds_of(each), taken[kind.pool] + need) <= seconds:
            chosen.append(each)
            taken[kind.pool] += need
    return chosen


def git(*words: str) -> str:
    return subprocess.run(["git", "-C", ROOT, *words], check=True, stdout=subprocess.PIPE, text=True).stdout
