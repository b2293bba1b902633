"""A tenth of Lumen beside the trial. It checks its own answers, and calls the gateways' pods by their names."""

import re
import subprocess
from pathlib import Path

from control import wait_for

MEASURED_SECOND = re.compile(r"^ *\d+ s .* worst +(\d+) ms", re.MULTILINE)


class Lumen:
    def __init__(self, release: Path, cluster: Path, seconds: int, log: Path):
        """Returns once its warm-up is over, so that it measures every step."""
        self.log, self.seconds_taken = log, 0
        words = ["bench", f"--on={cluster}", "--scale=0.1", f"--seconds={seconds}", "--check-every=20"]
        with open(log, "w") as out:
            self.process = subprocess.Popen([release / "freshet", *words], stdout=out, stderr=out)
        wait_for("Lumen's traffic", lambda: self.ages() or self.process.poll() is not None)

    def ages(self) -> list[float]:
        """That of the oldest view, for each second so far."""
        return [int(millis) / 1000 for millis in MEASURED_SECOND.findall(self.log.read_text())]

    def take_worst_age(self) -> float:
        seconds = len(self.ages()) + 1
        wait_for("Lumen's next second", lambda: len(self.ages()) >= seconds or self.process.poll() is not None)
        ages = self.ages()
        assert len(ages) >= seconds, "Lumen has ended before the steps: " + self.log.read_text()
        worst, self.seconds_taken = max(ages[self.seconds_taken :]), len(ages)
        return worst

    def finish(self) -> None:
        self.process.wait()
        print(self.log.read_text())
        assert self.process.returncode == 0, "Lumen has failed"
