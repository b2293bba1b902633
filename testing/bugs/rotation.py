"""Which scripts of fixed bugs the check runs: a slice that changes with the product's sources, and with nothing else."""

import hashlib
import os
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
RECORD = HERE / "rotation.txt"
HEADING = (
    "# Each script's seconds when `testing/bugs/run --record` last saw it ok, or else why the check must not run it.\n"
)
SECONDS_A_SLICE, MOST_SECONDS_OF_ONE = 900, 180


def name(script: Path) -> str:
    return f"{script.parent.name}/{script.name}"


def scripts() -> list[Path]:
    return sorted([*HERE.glob("*/*.py"), *HERE.glob("*/*.sql")])


def open_bugs() -> list[Path]:
    return [HERE / line for line in (HERE / "open.txt").read_text().splitlines() if line and not line.startswith("#")]


def losses_of_power() -> list[Path]:
    return [*sorted(HERE.glob("holds/*.py"), reverse=True), *sorted(HERE.glob("lost/power-loss-*.py"))]


def is_timed(script: Path) -> bool:
    return script.parent.name == "timed"


def recorded() -> dict[str, str]:
    return dict(line.split(" ", 1) for line in RECORD.read_text().splitlines() if not line.startswith("#"))


def record(notes: dict[str, str]) -> None:
    """Also forgets the scripts that are gone."""
    kept = {key: note for key, note in (recorded() | notes).items() if (HERE / key).is_file()}
    RECORD.write_text(HEADING + "".join(f"{key} {kept[key]}\n" for key in sorted(kept)))


def divide() -> tuple[dict[Path, int], dict[str, list[Path]]]:
    """The seconds of each script in the rotation, and the others by why they are not. Every check runs the losses of power."""
    notes, still_open, always = recorded(), open_bugs(), losses_of_power()
    rotation, others = {}, defaultdict(list)
    for script in scripts():
        note = notes.get(name(script), "it has not been recorded: testing/bugs/run --record SCRIPT does that")
        if script in still_open:
            others["its bug is open: testing/bugs/run --open runs those"].append(script)
        elif script in always:
            continue
        elif script.parent.name == "assumed":
            others["it breaks an assumption, so it always shows"].append(script)
        elif is_timed(script):
            others["it needs 32 cores that run nothing else"].append(script)
        elif "release(" in script.read_text():
            others["it builds an earlier release from the history"].append(script)
        elif not note.isdigit():
            others[note].append(script)
        elif int(note) > MOST_SECONDS_OF_ONE:
            others[f"it takes over {MOST_SECONDS_OF_ONE} s"].append(script)
        else:
            rotation[script] = int(note)
    return rotation, others


def seed() -> str:
    """Not the commit's hash: a rebase, or a change of a page, must not bring in scripts that nobody has run on this code."""
    if asked := os.environ.get("BUG_SLICE"):
        return asked
    digest = hashlib.sha256()
    for file in sorted(ROOT.glob("*/*/src/main/java/io/freshet/**/*.java")):
        digest.update(file.read_bytes())
    return digest.hexdigest()[:12]


def slice_of(rotation: dict[Path, int], seed: str) -> list[Path]:
    """The longest come first. Each script draws its own place, so one more or less in the rotation moves few others."""
    chosen, left = [], SECONDS_A_SLICE
    for script in sorted(rotation, key=lambda script: hashlib.sha256(f"{seed} {name(script)}".encode()).digest()):
        left -= rotation[script]
        if left < 0:
            break
        chosen.append(script)
    return sorted(chosen, key=lambda script: -rotation[script])


if __name__ == "__main__":
    print(*slice_of(divide()[0], seed()), sep="\n")
