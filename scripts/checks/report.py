"""Judges jobs as they end. A class passes only if it is known to have ended, with a test that passed and none that failed."""

import re
import time
from collections import defaultdict

from jobs import Job
from supervisor import Ending

LINES_OF_TRACES, LINES_OF_LOG = 150, 60
FRAMEWORK_FRAMES = ("at org.junit.", "at net.jqwik.", "at java.base/")


class Report:
    def __init__(self) -> None:
        self.began = time.monotonic()
        self.passed = 0
        self.failures: list[str] = []
        self.causes: list[str] = []
        self.left_out: list[str] = []
        self.seconds: dict[str, float] = {}
        self.cpu_seconds = 0.0

    def add(self, job: Job, ending: Ending, whole_log: bool = False) -> None:
        earlier = len(self.failures)
        lines = self.judge_classes(job)
        if ending.problem:
            self.failures.append(f"{'the JVM of ' if job.classes else ''}{job.name} {ending.problem}")
        elif not job.classes:
            self.passed += 1
        if not job.classes:
            self.seconds[job.name] = ending.seconds
        self.cpu_seconds += ending.cpu_seconds
        failed = len(self.failures) > earlier
        minutes, seconds = divmod(int(time.monotonic() - self.began), 60)
        print(
            f"[{minutes:2}:{seconds:02}] {'FAILED' if failed else 'ok'} {'JVM' if job.classes else job.name}: "
            f"{ending.seconds:.0f} s, {ending.cpu_seconds:.0f} s of CPU, {ending.gigabytes:.1f} GB",
            *lines,
            sep="\n",
        )
        log = lines_of(job, "log")
        if not job.classes and any(line.startswith("LEFT OUT") for line in log):
            self.left_out.append(f"some of {job.name}, as it says above")
        if failed:
            traces = [line for line in lines_of(job, "failures") if not line.lstrip().startswith(FRAMEWORK_FRAMES)]
            quote(traces[:LINES_OF_TRACES])
            self.causes += [gist(traces[1:] or log[-3:])]
            print(f"All of its output is in {job.folder}")
        if whole_log or not job.classes:
            quote(log)
        elif failed:
            quote(log[-LINES_OF_LOG * (10 if ending.problem else 1) :])

    def judge_classes(self, job: Job) -> list[str]:
        events = defaultdict(list)
        for line in lines_of(job, "events"):
            event, _, rest = line.partition(" ")
            name, _, detail = rest.partition(" ")
            events[name, event].append(detail)
        lines = []
        for each in job.classes:
            passed, failed, skipped, ended = (
                events[each.full_name, event] for event in ("passed", "failed", "skipped", "ended")
            )
            if not ended:
                failed.append("did not finish")
            elif not passed and not failed:
                failed.append("ran no test")
            self.passed += len(passed)
            self.failures += [f"{each.name} {what}" for what in failed]
            self.left_out += [f"{each.name} {what}" for what in skipped]
            if ended:
                self.seconds[each.name] = int(ended[0]) / 1000
            took = f"{self.seconds[each.name]:.1f} s" if ended else "-"
            lines.append(f"{took:>16}  {each.name}: {len(passed)} ok" + (f", {len(failed)} FAILED" if failed else ""))
        return lines

    def conclude(self) -> bool:
        print()
        for what in self.left_out:
            print("LEFT OUT:", what)
        for what in self.causes:
            print("CAUSE:", what)
        for what in self.failures:
            print("FAILED:", what)
        print(f"It took {time.monotonic() - self.began:.0f} s, and its jobs {self.cpu_seconds:.0f} s of CPU.")
        print(f"{self.passed} passed, {len(self.failures)} failed")
        return self.passed > 0 and not self.failures


def lines_of(job: Job, name: str) -> list[str]:
    file = job.folder / name
    return file.read_text(encoding="utf-8", errors="replace").splitlines() if file.exists() else []


def gist(trace: list[str]) -> str:
    """Where a job first failed and why, for those who see only the end of the output."""
    text = " ".join(" ".join(trace).split())
    return " ".join([*re.findall(r"\w+Test\.java:\d+", text)[:1], text.partition(" at io.")[0][:200]])


def quote(lines: list[str]) -> None:
    for line in lines:
        print("    |", line[:2000])
