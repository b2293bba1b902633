"""What each kind of job needs of the machine, and which kind a test class is."""

import os
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path


def machine_gigabytes() -> float:
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    cap = Path("/sys/fs/cgroup/memory.max")
    if cap.exists() and (limit := cap.read_text().strip()).isdigit():
        memory = min(memory, int(limit))
    return memory / 2**30


CORES = int(os.environ.get("FRESHET_CHECK_CORES") or len(os.sched_getaffinity(0)))


@dataclass(frozen=True)
class Pool:
    """A part of the machine. Its jobs run side by side as far as their needs fit, and one always does."""

    cores: float
    gigabytes: float
    niceness: int


# Whatever has limits on the wall clock is promised more cores than it uses on average.
TIMED = Pool(CORES, 0.55 * machine_gigabytes(), niceness=0)
# Simulations have none, and get the cycles that are left over.
SPARE = Pool(CORES, 0.35 * machine_gigabytes(), niceness=19)


@dataclass(frozen=True)
class Kind:
    pool: Pool
    cores: int
    gigabytes: int
    has_cluster: bool = False

    @property
    def share(self) -> float:
        return min(1, max(self.cores / self.pool.cores, self.gigabytes / self.pool.gigabytes))


MODULE = Kind(TIMED, cores=3 if CORES > 2 else 1, gigabytes=4)
CLUSTER = Kind(TIMED, cores=5, gigabytes=10, has_cluster=True)
LOADED_CLUSTER = Kind(TIMED, cores=8, gigabytes=14, has_cluster=True)
POWER_LOSS = Kind(TIMED, cores=9, gigabytes=15)
WHOLE_POOL = Kind(TIMED, cores=CORES, gigabytes=0)
LINT = Kind(TIMED if CORES >= 16 else SPARE, cores=4, gigabytes=6)
SIMULATION = Kind(SPARE, cores=4, gigabytes=6)
MANY_SEEDS = Kind(SPARE, cores=max(2, CORES // 2), gigabytes=max(6, CORES // 2))

# The first pattern that matches decides.
BY_CLASS = (
    ("e2e.simulation.HeldLoopsSimulationTest", MODULE),
    ("e2e.simulation.ClusterSimulationTest", MANY_SEEDS),
    ("e2e.simulation.LiveChangesSimulationTest", MANY_SEEDS),
    ("e2e.simulation.LiveQueriesSimulationTest", MANY_SEEDS),
    ("e2e.simulation.MembershipSimulationTest", MANY_SEEDS),
    ("e2e.simulation.RebalancingSimulationTest", MANY_SEEDS),
    ("e2e.simulation.SessionsSimulationTest", MANY_SEEDS),
    ("e2e.*SimulationTest", SIMULATION),
    ("e2e.manual.LinksTest", MODULE),
    ("e2e.client.MemoryTest", LOADED_CLUSTER),
    ("e2e.client.PausedGatewayTest", LOADED_CLUSTER),
    ("e2e.commands.LumenTest", LOADED_CLUSTER),
    ("e2e.postgres.PostgresSequencesTest", LOADED_CLUSTER),
    ("e2e.watch.DemoTest", LOADED_CLUSTER),
    ("checker.*RunTest", LOADED_CLUSTER),
    ("e2e.*", CLUSTER),
    ("*", MODULE),
)


def kind_of(class_name: str) -> Kind:
    return next(kind for pattern, kind in BY_CLASS if fnmatchcase(class_name, pattern))
