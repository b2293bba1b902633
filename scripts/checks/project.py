"""The Maven project: its modules, their test classes, and how long those took when times were last recorded."""

import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, replace
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[2]
TIMES = Path(__file__).with_name("times.txt")
PACKAGE = "io.freshet."
# Not --quiet, which hides the warnings that fail the linters.
MAVEN = ["mvn", "--batch-mode", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "--file", str(ROOT / "pom.xml")]
HAS_TESTS = re.compile(r"^\s*@(Test|ParameterizedTest|RepeatedTest|TestFactory|TestTemplate|Property|Example)\b", re.M)


@dataclass(frozen=True)
class TestClass:
    module: Path
    full_name: str
    methods: str = ""

    @property
    def name(self) -> str:
        return self.full_name.removeprefix(PACKAGE)

    @property
    def simple_name(self) -> str:
        return self.full_name.rpartition(".")[2]

    @property
    def source(self) -> Path:
        return self.module / "src/test/java" / f"{self.full_name.replace('.', '/')}.java"

    @property
    def only_by_name(self) -> bool:
        return self.name.endswith(("Suite", "Benchmark", "Study"))


def modules(parent: Path = ROOT) -> Iterator[Path]:
    for module in ElementTree.parse(parent / "pom.xml").iterfind("{*}modules/{*}module"):
        yield parent / module.text
        yield from modules(parent / module.text)


TESTKIT = next(module for module in modules() if module.name == "testkit")


def dependents(some: set[Path]) -> set[Path]:
    """These modules, and those whose product or tests depend on one of them, however indirectly."""
    poms = {module: ElementTree.parse(module / "pom.xml") for module in modules()}
    names = {poms[module].findtext("{*}artifactId") for module in some}
    direct = {
        module
        for module, pom in poms.items()
        if any(each.text in names for each in pom.iterfind("{*}dependencies/{*}dependency/{*}artifactId"))
    }
    return some if direct <= some else dependents(some | direct)


def only(some: set[Path]) -> list[str]:
    """Maven's options for these modules and what they need."""
    return ["--projects", ",".join(sorted(str(module.relative_to(ROOT)) for module in some)), "--also-make"]


def test_classes() -> list[TestClass]:
    return [
        TestClass(module, ".".join(file.relative_to(module / "src/test/java").with_suffix("").parts))
        for module in modules()
        for file in sorted(module.glob("src/test/java/**/*.java"))
        if holds_tests(file)
    ]


def holds_tests(file: Path) -> bool:
    source = file.read_text(encoding="utf-8")
    if re.search(rf"(abstract class|interface) {file.stem}\b", source):
        return False
    return file.stem.endswith("Test") or bool(HAS_TESTS.search(source))


def named(classes: list[TestClass], word: str) -> list[TestClass]:
    """The classes that a name, a package or a pattern stands for."""
    pattern, _, methods = word.partition("#")
    exact = [each for each in classes if pattern in (each.simple_name, each.name, each.full_name)]
    matching = [
        each
        for each in classes
        if not each.only_by_name
        and (fnmatchcase(each.simple_name, pattern) or fnmatchcase(f"{each.name}.", f"{pattern}.*"))
    ]
    return [replace(each, methods=methods) for each in exact or matching]


def merged(classes: list[TestClass]) -> list[TestClass]:
    """Each class once, with every method that was named for it."""
    methods: dict[TestClass, list[str]] = {}
    for each in classes:
        methods.setdefault(replace(each, methods=""), []).append(each.methods)
    return [replace(each, methods="+".join(some) if all(some) else "") for each, some in methods.items()]


def compile_tests(some: set[Path], options: list[str]) -> None:
    """Also writes each module's class path into its `target`."""
    goals = ["test-compile", "dependency:build-classpath", "-Dmdep.outputFile=target/classpath"]
    subprocess.run([*MAVEN, "--threads", "0.5C", *only({TESTKIT, *some}), *goals, *options], check=True)


def java_options(module: Path) -> list[str]:
    """What Surefire gives a JVM that tests this module, so that a test runs alike under both."""
    surefire = ElementTree.parse(ROOT / "pom.xml").find(".//{*}configuration[{*}argLine]")
    options = ["-ea", *surefire.findtext("{*}argLine").split()]
    for variable in surefire.find("{*}systemPropertyVariables"):
        value = variable.text.replace("${maven.multiModuleProjectDirectory}", str(ROOT))
        value = value.replace("${project.build.directory}", str(module / "target"))
        options.append(f"-D{variable.tag.partition('}')[2]}={value}")
    return [*options, "-cp", class_path(module)]


def class_path(module: Path) -> str:
    target = module / "target"
    own = [target / "test-classes", target / "classes"]
    return ":".join(map(str, [*own, (target / "classpath").read_text(), TESTKIT / "target/test-classes"]))


def recorded_seconds() -> dict[str, int]:
    rows = (line.split() for line in TIMES.read_text().splitlines() if not line.startswith("#"))
    return {name: int(seconds) for name, seconds in rows}


def record_seconds(seconds: dict[str, float]) -> None:
    heading = "# Seconds on 32 cores, written by ./check --record. They decide order, which classes share a JVM, and --quick.\n"
    TIMES.write_text(heading + "".join(f"{name} {max(1, round(seconds[name]))}\n" for name in sorted(seconds)))
