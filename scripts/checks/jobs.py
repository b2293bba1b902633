"""Jobs, each a test JVM or another command, and the order in which they get the machine."""

import multiprocessing
import os
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection, wait
from pathlib import Path

import project
from kinds import CLUSTER, CORES, SPARE, Kind, kind_of
from project import ROOT, TestClass
from supervisor import SCRATCH, Ending, in_own_network, supervise

LOGS = ROOT / "target/check"
SECONDS_A_JVM = 60
# A JVM's default on the smallest machine that must pass, which has 24 GB.
HEAP_GIGABYTES = 6
# How long a job may go without any of its tests ending.
PATIENCE = 60 * (20 if CORES >= 16 else 60)
# These JVMs end too soon to repay all their compiling. Clusters under load keep the defaults. See journal/quick-check.md.
LESS_INLINING = ["-XX:FreqInlineSize=100", "-XX:MaxInlineLevel=6", "-XX:InlineSmallCode=1000"]
FIRST_COMPILER_IN_NODES = "-Dnodes.java_options=-XX:TieredStopAtLevel=1"


@dataclass(frozen=True)
class Job:
    name: str
    kind: Kind
    expected_seconds: float
    command: list[str]
    cwd: Path = ROOT
    classes: tuple[TestClass, ...] = ()
    patience: float = PATIENCE
    isolated: bool = True

    @property
    def folder(self) -> Path:
        return LOGS / self.name


def test_jobs(classes: list[TestClass], seconds: dict[str, int], options: list[str]) -> list[Job]:
    """Short neighbours share a JVM, and so its warm code and its cluster. A class of unknown length has its own.

    The groups are the same on every machine and in every run, so a clash between two classes is never a matter of luck.
    """

    def length(group: list[TestClass]) -> int:
        return sum(seconds.get(each.name, SECONDS_A_JVM) for each in group)

    groups, latest = [], {}
    for each in sorted(classes, key=lambda each: each.name):
        kind = kind_of(each.name)
        key = (each.module, kind, each.name.rpartition(".")[0] if kind.has_cluster else None)
        if length([each]) > SECONDS_A_JVM / 2:
            groups.append([each])
        elif key in latest and length([*latest[key], each]) <= SECONDS_A_JVM:
            latest[key].append(each)
        else:
            latest[key] = [each]
            groups.append(latest[key])
    return [test_jvm(group, length(group), options) for group in groups]


def test_jvm(classes: list[TestClass], expected_seconds: float, options: list[str]) -> Job:
    name, module = classes[0].name, classes[0].module
    kind = kind_of(name)
    size = [f"-Xmx{HEAP_GIGABYTES}g"]
    if kind.pool is SPARE:
        threads = min(CORES, kind.cores)
        size = [
            f"-Xmx{kind.gigabytes}g",
            f"-Xmn{kind.gigabytes // 4}g",
            "-XX:+UseParallelGC",
            "-XX:+UseTransparentHugePages",
            f"-XX:ParallelGCThreads={threads}",
            f"-Djava.util.concurrent.ForkJoinPool.common.parallelism={max(1, threads - 1)}",
        ]
    command = [
        f"{os.environ['JAVA_HOME']}/bin/java",
        *size,
        *LESS_INLINING,
        *([FIRST_COMPILER_IN_NODES] if kind is CLUSTER else []),
        "-XX:+UseCompactObjectHeaders",
        f"-Djava.io.tmpdir={SCRATCH}",
        *project.java_options(module),
        *options,
        "io.freshet.testkit.ClassRunner",
        str(LOGS / name),
        *(f"{each.full_name}#{each.methods}".rstrip("#") for each in classes),
    ]
    return Job(name, kind, expected_seconds, command, module, tuple(classes))


def run(jobs: list[Job]) -> Iterator[tuple[Job, Ending]]:
    """Yields each job as it ends. In each pool the longest starts first, and none overtakes one that waits for room."""
    forking = multiprocessing.get_context("fork")
    waiting = sorted(jobs, key=lambda job: -job.expected_seconds)
    running: dict[Connection, Job] = {}
    while waiting or running:
        full = set()
        for job in list(waiting):
            pool = job.kind.pool
            taken = sum(other.kind.share for other in running.values() if other.kind.pool is pool)
            if pool in full or round(taken + job.kind.share, 6) > 1:
                full.add(pool)
                continue
            reader, writer = forking.Pipe(duplex=False)
            forking.Process(target=run_one, args=(job, writer), daemon=True).start()
            writer.close()
            waiting.remove(job)
            running[reader] = job
        for reader in wait(running):
            with reader:
                yield running.pop(reader), reader.recv()


def run_one(job: Job, parent: Connection) -> None:
    shutil.rmtree(job.folder, ignore_errors=True)
    job.folder.mkdir(parents=True)
    command = in_own_network(job.command) if job.isolated else job.command
    parent.send(supervise(command, job.cwd, job.folder, job.kind.pool.niceness, job.patience))
