"""Builds once, and runs the Java linters, the tests and the losses of power side by side. `./check` starts this."""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys

import jobs
import project
from jobs import Job
from kinds import CORES, LINT, MANY_SEEDS, MODULE, POWER_LOSS, WHOLE_POOL, kind_of
from project import ROOT, TestClass
from report import Report
from supervisor import can_own_network

QUICK_SECONDS, QUICK_CLUSTER_SECONDS = 100, 30
QUICK_SEEDS = [f"-D{name}.seeds={CORES}" for name in ("simulation", "sessions", "live")]
# Before it starts many workers, the launcher makes the archive of classes that lets every node start sooner.
SHARE_CLASSES = [ROOT / "freshet", "up", "--workers", "10", "--help"]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./check", description="With no arguments, runs every check.")
    parser.add_argument(
        "names", nargs="*", help="only these tests: HttpTest, 'HttpTest#method', 'Postgres*', e2e.client"
    )
    parser.add_argument("--quick", action="store_true", help="leave out long classes, most seeds and losses of power")
    parser.add_argument("--record", action="store_true", help="keep this run's times, to plan later runs by")
    parser.add_argument(
        "-D", dest="properties", action="append", default=[], metavar="NAME=VALUE", help="for the tests"
    )
    return parser.parse_intermixed_args()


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


def build(classes: list[TestClass], afresh: bool, properties: list[str]) -> None:
    if afresh:
        for folder in [jobs.LOGS, ROOT / "target/lint", *(module / "target" for module in project.modules())]:
            shutil.rmtree(folder, ignore_errors=True)
    with contextlib.ExitStack() as meanwhile:
        if any(kind_of(each.name).has_cluster for each in classes):
            # Left to the first test that calls it, the launcher would compile under the JVMs that are running.
            subprocess.run([ROOT / "freshet", "--version"], check=True)
            meanwhile.enter_context(subprocess.Popen(SHARE_CLASSES, stdout=subprocess.DEVNULL))
        # Maven takes a class path of folders in place of the launcher's jars for a reason to compile everything again.
        project.compile_tests(classes, properties + ["-Dmaven.compiler.useIncrementalCompilation=false"] * afresh)


def other_jobs(quick: bool, seconds: dict[str, int], report: Report) -> list[Job]:
    heap = f"MAVEN_OPTS={os.environ.get('MAVEN_OPTS', '')} -Xmx{LINT.gigabytes - 1}g {' '.join(jobs.LESS_INLINING)}"
    lint = ["env", heap, *project.MAVEN, "--threads", str(min(CORES, LINT.cores)), "-Plint"]
    # It goes first, since it is the likeliest to fail. Maven may have to fetch the linters.
    others = [
        Job("lint", LINT, float("inf"), [*lint, "spotless:check", "test-compile"], isolated=False),
        Job("runner", MODULE, 20, [sys.executable, "-B", "scripts/checks/self_test.py"]),
    ]
    if quick or os.environ.get("FRESHET_CHECK_BUGS") == "no":
        report.left_out.append("as asked, the losses of power: testing/bugs/run --check")
    else:
        # The scripts name their ports, and reserve none.
        kind = POWER_LOSS if can_own_network() else WHOLE_POOL
        expected = seconds.get("power-loss", 300) if can_own_network() else 0
        others.append(Job("power-loss", kind, expected, ["testing/bugs/run", "--check"]))
    return others


def check(asked: argparse.Namespace, report: Report) -> None:
    seconds = project.recorded_seconds()
    classes = choose(asked, seconds, report)
    if report.failures:
        return
    properties = [f"-D{each}" for each in asked.properties]
    try:
        build(classes, not asked.names, properties)
    except subprocess.CalledProcessError:
        report.failures.append("the build")
        return
    planned = jobs.test_jobs(classes, seconds, QUICK_SEEDS * asked.quick + properties)
    if not asked.names:
        planned += other_jobs(asked.quick, seconds, report)
    print(f"Running {len(classes)} classes in {len(planned)} jobs on {CORES} cores.")
    for job, ending in jobs.run(planned):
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
