"""The runner must fail whatever has not passed. These tests give it real JVMs that go wrong in each way."""

import contextlib
import importlib
import io
import os
import subprocess
import sys
import tempfile
import time
import unittest
from dataclasses import replace
from pathlib import Path

import changes
import jobs
import project
from changes import Change, Nearness
from kinds import Kind, Pool
from project import TESTKIT, TestClass
from report import Report
from supervisor import OwnTime

GOOD = "@Test void a() {}"
SAMPLES = {
    "Passes": GOOD + " @Test @Disabled void b() {}",
    "Fails": GOOD + ' @Test void b() { assert false : "as planned"; }',
    "FailsAProperty": "@net.jqwik.api.Property boolean a(@net.jqwik.api.ForAll int n) { return n < 5; }",
    "FailsAfterAll": GOOD + " @AfterAll static void b() { throw new Error(); }",
    "Empty": "",
    "AllSkipped": "@Test void a() { Assumptions.abort(); }",
    "Exits": "@Test void a() { System.exit(0); }",
    "OutOfMemory": "@Test void a() { throw new OutOfMemoryError(); }",
    "DiesLast": "@Test void a() { var r = Runtime.getRuntime(); r.addShutdownHook(new Thread(() -> r.halt(3))); }",
    "Hangs": "@Test void a() throws Exception { Thread.sleep(Long.MAX_VALUE); }",
    "LeavesAnOrphan": """@Test void a() throws Exception {
        new ProcessBuilder("sh", "-c", "setsid sleep 600 & echo $! $TMPDIR").inheritIO().start().waitFor(); }""",
}


class OwnTimeTest(unittest.TestCase):
    def start(self, *command: str) -> int:
        process = self.enterContext(subprocess.Popen(["taskset", "-c", str(min(os.sched_getaffinity(0))), *command]))
        self.addCleanup(process.kill)
        return process.pid

    def await_a_second(self, pid: int, counted) -> None:
        clock = OwnTime(pid)
        for _ in range(60):
            clock.lap()
            time.sleep(1)
            if counted(clock.lap()):
                return
        self.fail("no second was counted so")

    def test_a_process_that_sleeps_uses_up_its_time(self):
        self.await_a_second(self.start("sleep", "600"), lambda seconds: seconds >= 1)

    def test_one_that_spins_beside_others_uses_up_only_its_share(self):
        spinning = [self.start("sh", "-c", "while :; do :; done") for _ in range(4)]
        self.await_a_second(spinning[0], lambda seconds: 0 < seconds < 0.5)


class ChangesTest(unittest.TestCase):
    def affected(self, *paths: str, companions: tuple[str, ...] = ()) -> dict[str, Nearness | None]:
        change = Change(frozenset(paths), frozenset(companions))
        return {each.name: change.nearness(each) for each in project.test_classes()}

    def test_a_change_reaches_the_modules_that_depend_on_it_and_no_others(self):
        found = self.affected("views/store/src/main/java/Gone.java")
        self.assertEqual(found["store.shard.ShardTest"], Nearness.SAME_PART)
        self.assertEqual(found["e2e.simulation.ClusterSimulationTest"], Nearness.SAME_PART)
        self.assertEqual(found["e2e.client.HttpTest"], Nearness.DOWNSTREAM)
        self.assertIsNone(found["core.FrontierTest"])

    def test_a_change_of_a_test_stays_in_its_module(self):
        found = self.affected("base/core/src/test/java/io/freshet/core/FrontierTest.java")
        self.assertEqual(found["core.FrontierTest"], Nearness.CHANGED)
        self.assertIsNone(found["store.shard.ShardTest"])

    def test_names_and_history_bring_a_class_nearer(self):
        with_it = "testing/e2e/src/test/java/io/freshet/e2e/client/TlsTest.java"
        found = self.affected("base/core/src/main/java/io/freshet/core/Frontier.java", companions=(with_it,))
        self.assertEqual(found["core.FrontierTest"], Nearness.NAMES_A_CHANGED_FILE)
        self.assertEqual(found["e2e.client.TlsTest"], Nearness.CHANGED_WITH_IT_BEFORE)

    def test_the_root_pom_affects_everything_and_an_unread_page_nothing(self):
        self.assertNotIn(None, self.affected("pom.xml").values())
        self.assertEqual({None}, set(self.affected("journal/unread.md", "check").values()))

    def test_the_nearest_fill_the_time_and_a_changed_class_always_runs(self):
        changed, near, far = (TestClass(TESTKIT, name) for name in "abc")
        self.assertEqual(changes.fitting({changed: Nearness.CHANGED}, lambda _: 100, 1), [changed])
        many = {TestClass(TESTKIT, str(n)): Nearness.DOWNSTREAM for n in range(1000)}
        chosen = changes.fitting(many | {far: Nearness.DOWNSTREAM, near: Nearness.SAME_PART}, lambda _: 10, 10)
        self.assertIn(near, chosen)
        self.assertNotIn(far, chosen)


class RotationTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        sys.path.append(str(project.ROOT / "testing/bugs"))
        cls.rotation = importlib.import_module("rotation")
        cls.seconds, cls.others = cls.rotation.divide()

    def test_every_script_is_run_or_named(self):
        named = [*self.seconds, *(script for some in self.others.values() for script in some)]
        self.assertEqual({*named, *self.rotation.losses_of_power()}, set(self.rotation.scripts()))
        self.assertFalse(self.seconds.keys() & self.rotation.open_bugs())

    def test_a_slice_follows_from_its_seed_and_keeps_to_its_time(self):
        chosen = self.rotation.slice_of(self.seconds, "a")
        self.assertCountEqual(self.rotation.slice_of(dict(reversed(self.seconds.items())), "a"), chosen)
        self.assertLessEqual(sum(map(self.seconds.get, chosen)), self.rotation.SECONDS_A_SLICE)

    def test_every_script_of_the_rotation_gets_its_turn(self):
        slices = (self.rotation.slice_of(self.seconds, str(seed)) for seed in range(2000))
        self.assertEqual({script for chosen in slices for script in chosen}, self.seconds.keys())


class RunnerTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        scratch = tempfile.TemporaryDirectory()
        cls.addClassCleanup(scratch.cleanup)
        jobs.LOGS = Path(scratch.name)
        source = jobs.LOGS / "Samples.java"
        classes = (f"class {name} {{ {body} }}" for name, body in SAMPLES.items())
        source.write_text("\n".join(["import org.junit.jupiter.api.*;", *classes]))
        cls.class_path = ["-cp", f"{project.class_path(TESTKIT)}:{scratch.name}"]
        subprocess.run([f"{os.environ['JAVA_HOME']}/bin/javac", *cls.class_path, source], check=True)

    def judge(self, *names: str, methods: str = "", **fields) -> Report:
        job = jobs.test_jvm([TestClass(TESTKIT, name, methods) for name in names], 1, self.class_path)
        report = Report()
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            for ended in jobs.run([replace(job, **fields)]):
                report.add(*ended)
            self.assertEqual(report.conclude(), not report.failures)
        self.printed = printed.getvalue()
        return report

    def test_a_skipped_test_is_announced(self):
        self.judge("Passes")
        self.assertRegex(self.printed, r"(?s)LEFT OUT: Passes b\(\).*\n1 passed, 0 failed\n$")

    def test_every_class_of_a_jvm_is_judged(self):
        report = self.judge("Fails", "FailsAProperty", "FailsAfterAll", "Empty", "AllSkipped", "Passes")
        expected = ["Fails b()", "FailsAProperty a", "FailsAfterAll FailsAfterAll"]
        self.assertEqual(report.failures, [*expected, "Empty ran no test", "AllSkipped ran no test"])
        self.assertRegex(self.printed, r"(?s)as planned.*\n3 passed, 5 failed\n$")

    def test_only_the_named_methods_run(self):
        self.assertEqual(self.judge("Fails", methods="a").failures, [])
        self.assertEqual(self.judge("Fails", methods="c").failures, ["Fails ran no test"])

    def test_a_jvm_that_exits_quietly_fails_its_remaining_classes(self):
        self.assertEqual(self.judge("Exits", "Passes").failures, ["Exits did not finish", "Passes did not finish"])

    def test_a_jvm_that_crashes_fails(self):
        self.assertIn("OutOfMemory did not finish", self.judge("OutOfMemory").failures)
        self.assertEqual(self.judge("DiesLast").failures, ["the JVM of DiesLast ended with status 3"])

    def test_a_jvm_that_hangs_is_stopped_and_fails(self):
        self.assertIn("the JVM of Hangs hung: nothing ended for 2 s", self.judge("Hangs", patience=2).failures)

    def test_nothing_outlives_its_job(self):
        self.assertEqual(self.judge("LeavesAnOrphan").failures, [])
        pid, scratch = (jobs.LOGS / "LeavesAnOrphan/log").read_text().splitlines()[-1].split()
        self.assertFalse(Path("/proc", pid).exists() or Path(scratch).exists())

    def test_the_longest_goes_first_and_a_full_pool_makes_the_rest_wait(self):
        alone = Kind(Pool(2, 8, 0), cores=5, gigabytes=1)
        planned = [jobs.Job(str(length), alone, length, ["sleep", str(length)]) for length in (0, 0.4, 0.2)]
        self.assertEqual([job.name for job, _ in jobs.run(planned)], ["0.4", "0.2", "0"])


if __name__ == "__main__":
    unittest.main(warnings="ignore")
