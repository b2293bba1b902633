"""Builds once, and runs the Java linters, the tests and the losses of power side by side, and then some fixed bugs and the open ones. `./check` starts this."""

import argparse
import contextlib
import itertools
import os
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

import changes
import jobs
import project
from changes import Change, Nearness
from jobs import Job
from kinds import CLUSTER, CORES, LINT, MANY_SEEDS, MODULE, POWER_LOSS, WHOLE_POOL, kind_of
from project import ROOT, TestClass
from report import Report
from supervisor import can_own_network

QUICK_SECONDS, QUICK_CLUSTER_SECONDS = 100, 30
QUICK_SEEDS = [f"-D{name}.seeds={CORES}" for name in ("simulation", "sessions", "live")]
SECONDS_OF_QUICK_SEEDS = 40
# Of --minutes, what is left for tests after the build. A JVM also takes a while to start, and a cluster longer.
SHARE_OF_TESTS, SECONDS_TO_START, SECONDS_TO_START_A_CLUSTER = 0.6, 1, 5
MOST_CHANGED_SCRIPTS = 6
# Before it starts many workers, the launcher makes the archive of classes that lets every node start sooner.
SHARE_CLASSES = [ROOT / "freshet", "up", "--workers", "10", "--help"]
# Many of these scripts have limits on the clock, so they run last, with the machine to themselves. They may have to fetch programs.
SLICE = Job("fixed-bugs", WHOLE_POOL, 0, ["testing/bugs/run", "--slice"], isolated=False)
# These crowd the machine, and only report, so nothing runs beside them.
OPEN_BUGS = Job("open-bugs", WHOLE_POOL, -1, ["testing/bugs/run", "--open"], isolated=False, patience=40 * 60)
CHART = Job("chart", CLUSTER, 420, ["testing/kubernetes/run"], isolated=False)
SELF_TEST = Job("runner", MODULE, 20, [sys.executable, "-B", "scripts/checks/self_test.py"])


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./check", description="With no arguments, runs every check.")
    parser.add_argument(
        "names", nargs="*", help="only these tests: HttpTest, 'HttpTest#method', 'Postgres*', e2e.client"
    )
    parser.add_argument("--quick", action="store_true", help="leave out long classes, most seeds and bug scripts")
    parser.add_argument(
        "--changed",
        nargs="?",
        const="main",
        metavar="COMMIT",
        help="only what the changes since main, or that commit, can affect: the nearest tests that fit in --minutes",
    )
    parser.add_argument("--minutes", type=float, default=5, help="about how long --changed may take (default: 5)")
    parser.add_argument("--list", action="store_true", help="name the test classes that would run, and run none")
    parser.add_argument("--record", action="store_true", help="keep this run's times, to plan later runs by")
    parser.add_argument(
        "-D", dest="properties", action="append", default=[], metavar="NAME=VALUE", help="for the tests"
    )
    asked = parser.parse_intermixed_args()
    if asked.changed and (asked.names or asked.quick or asked.record):
        parser.error("--changed goes with no names, --quick or --record")
    return asked


def choose(asked: argparse.Namespace, seconds: dict[str, int], report: Report) -> list[TestClass]:
    def leave_out(why: str, some: list[TestClass]) -> list[TestClass]:
        if some:
            report.left_out.append(f"{why}: {' '.join(each.simple_name for each in some)}")
        return [each for each in classes if each not in some]

    def is_long(each: TestClass) -> bool:
        kind = kind_of(each.name)
        most = QUICK_CLUSTER_SECONDS if kind.has_cluster else QUICK_SECONDS
        return kind is not MANY_SEEDS and seconds.get(each.name, 0) > most

    classes = project.test_classes()
    if asked.names:
        found = {word: project.named(classes, word) for word in ",".join(asked.names).split(",")}
        report.failures += [f"no test class is named {word}" for word, some in found.items() if not some]
        classes = project.merged([each for some in found.values() for each in some])
    else:
        classes = leave_out("what runs only when named", [each for each in classes if each.only_by_name])
    if asked.quick:
        classes = leave_out("for --quick, most seeds, and the long classes", list(filter(is_long, classes)))
    return classes


def choose_for(change: Change, minutes: float, seconds: dict[str, int], report: Report) -> list[TestClass]:
    def seconds_of(each: TestClass) -> float:
        kind = kind_of(each.name)
        if kind is MANY_SEEDS:
            return SECONDS_OF_QUICK_SEEDS
        to_start = SECONDS_TO_START_A_CLUSTER if kind.has_cluster else SECONDS_TO_START
        return to_start + seconds.get(each.name, jobs.SECONDS_A_JVM)

    classes = [each for each in project.test_classes() if not each.only_by_name]
    affected = {each: near for each in classes if (near := change.nearness(each)) is not None}
    chosen = changes.fitting(affected, seconds_of, minutes * 60 * SHARE_OF_TESTS)
    rest = [each for each in affected if each not in chosen]
    if near := [each.name for each in rest if affected[each] < Nearness.DOWNSTREAM]:
        report.left_out.append(f"for lack of time, these classes near the change: {' '.join(near)}")
    if far := Counter(each.name.rpartition(".")[0] for each in rest if affected[each] is Nearness.DOWNSTREAM):
        packages = ", ".join(f"{count} of {package}" for package, count in far.items())
        report.left_out.append(f"for lack of time, classes that only depend on a changed module: {packages}")
    report.left_out.append(
        f"for --changed, {len(classes) - len(affected)} classes that it can't affect, most seeds, "
        "and the bug scripts that have not changed"
    )
    return chosen


def build(classes: list[TestClass], also: set[Path], afresh: bool, properties: list[str]) -> None:
    if afresh:
        for folder in [jobs.LOGS, ROOT / "target/lint", *(module / "target" for module in project.modules())]:
            shutil.rmtree(folder, ignore_errors=True)
    with contextlib.ExitStack() as meanwhile:
        if any(kind_of(each.name).has_cluster for each in classes):
            # Left to the first test that calls it, the launcher would compile under the JVMs that are running.
            subprocess.run([ROOT / "freshet", "--version"], check=True)
            meanwhile.enter_context(subprocess.Popen(SHARE_CLASSES, stdout=subprocess.DEVNULL))
        # Maven takes a class path of folders in place of the launcher's jars for a reason to compile everything again.
        options = properties + ["-Dmaven.compiler.useIncrementalCompilation=false"] * afresh
        project.compile_tests(also | {each.module for each in classes}, options)


def lint(modules: set[Path]) -> Job:
    heap = f"MAVEN_OPTS={os.environ.get('MAVEN_OPTS', '')} -Xmx{LINT.gigabytes - 1}g {' '.join(jobs.LESS_INLINING)}"
    maven = ["env", heap, *project.MAVEN, "--threads", str(min(CORES, LINT.cores)), "-Plint", *project.only(modules)]
    # It goes first, since it is the likeliest to fail. Maven may have to fetch the linters.
    return Job("lint", LINT, float("inf"), [*maven, "spotless:check", "test-compile"], isolated=False)


def jobs_for(change: Change, report: Report) -> list[Job]:
    others = [lint(change.modules)] if change.modules else []
    if any(path.startswith("scripts/checks/") for path in change.paths):
        others.append(SELF_TEST)
    still_open = (ROOT / "testing/bugs/open.txt").read_text().split()
    scripts = [
        f"testing/bugs/{name}"
        for name in sorted(path.removeprefix("testing/bugs/") for path in change.paths)
        if "/" in name and (ROOT / "testing/bugs" / name).is_file()
        if name not in still_open and not name.startswith("timed/")
    ]
    if len(scripts) > MOST_CHANGED_SCRIPTS:
        report.left_out.append(f"for lack of time, the changed bug scripts: testing/bugs/run {' '.join(scripts)}")
    elif scripts:
        command = ["env", "BUG_LANES=2", "testing/bugs/run", *scripts]
        others.append(Job("bugs", CLUSTER if can_own_network() else WHOLE_POOL, 300, command, isolated=False))
    return others


def other_jobs(with_bugs: bool, seconds: dict[str, int]) -> list[Job]:
    others = [lint(set(project.modules())), SELF_TEST]
    if with_bugs:
        # The scripts name their ports, and reserve none.
        kind = POWER_LOSS if can_own_network() else WHOLE_POOL
        expected = seconds.get("power-loss", 300) if can_own_network() else 0
        others.append(Job("power-loss", kind, expected, ["testing/bugs/run", "--check"]))
    return others


def check(asked: argparse.Namespace, report: Report) -> None:
    seconds = project.recorded_seconds()
    try:
        change = Change.since(asked.changed) if asked.changed else None
    except subprocess.CalledProcessError:
        report.failures.append(f"git can't tell what has changed since {asked.changed}")
        return
    classes = choose_for(change, asked.minutes, seconds, report) if change else choose(asked, seconds, report)
    if report.failures:
        return
    if asked.list:
        print(*sorted(each.name for each in classes), *(f"LEFT OUT: {what}" for what in report.left_out), sep="\n")
        sys.exit(0)
    properties = [f"-D{each}" for each in asked.properties]
    try:
        build(classes, change.reached if change else set(), not (asked.names or change), properties)
    except subprocess.CalledProcessError:
        report.failures.append("the build")
        return
    planned = jobs.test_jobs(classes, seconds, QUICK_SEEDS * bool(asked.quick or change) + properties)
    afterwards = []
    if change:
        planned += jobs_for(change, report)
        report.passed += 1  # The build and the linters of scripts, which are all that a change of a page needs.
    elif not asked.names:
        with_bugs = not asked.quick and os.environ.get("FRESHET_CHECK_BUGS") != "no"
        planned += other_jobs(with_bugs, seconds)
        if with_bugs:
            afterwards += [SLICE, OPEN_BUGS]
            if can_own_network():
                planned.append(CHART)
            else:
                report.left_out.append("for lack of root, the trial of the Helm chart: testing/kubernetes/run")
        else:
            report.left_out.append(
                "as asked, the bug scripts: testing/bugs/run --check, --slice and --open; and the Helm chart"
            )
    print(f"Running {len(classes)} classes in {len(planned)} jobs on {CORES} cores.")
    for job, ending in itertools.chain(jobs.run(planned), jobs.run(afterwards)):
        report.add(job, ending, whole_log=len(planned) == 1)
    if asked.record:
        present = {"power-loss", *(each.name for each in project.test_classes())}
        project.record_seconds({name: took for name, took in (seconds | report.seconds).items() if name in present})


if __name__ == "__main__":
    outcome = Report()
    try:
        check(arguments(), outcome)
    except KeyboardInterrupt:
        outcome.failures.append("the check was interrupted")
    sys.exit(0 if outcome.conclude() else 1)
