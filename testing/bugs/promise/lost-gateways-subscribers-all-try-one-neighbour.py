"""All the subscribers of a lost gateway go to the same other one.

Promise (P42, docs/guides/subscriptions.md): they pick another at random, so that they spread out, and the examples follow that rule.
Steps: three gateways. Sixteen copies of the Python example follow gateway-1, which is killed.
Expected: both other gateways get some. Got: gateway-2 gets all.
Cause: the examples, like the benchmark's subscribers, took the gateways in the order given.
"""

import subprocess
import sys
from pathlib import Path

from harness import Cluster, until, verdict

cluster = Cluster("--sources", "orders", "--workers", "1", memory_mb=4500)
cluster.freshet("apply", "--gateways", "3")
db = cluster.connect(2)
db.execute(Path("examples/setup.sql").read_text())
urls = [
    f"postgresql://127.0.0.1:{cluster.sql_port(n)}/freshet?user=freshet&password={cluster.password}&application_name=via-{n}"
    for n in (1, 2, 3)
]
subscribers = [
    subprocess.Popen(
        [sys.executable, "examples/python/subscribe.py", *urls], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    for _ in range(16)
]


def counts(*gateways):
    names = [name for (name,) in db.execute("SELECT application_name FROM pg_stat_activity")]
    return [names.count(f"via-{n}") for n in gateways]


try:
    assert until(lambda: sum(counts(1, 2, 3)) == len(subscribers), 60), "not all have subscribed"
    cluster.kill(*cluster.nodes(name="gateway-1"))
    assert until(lambda: sum(counts(2, 3)) == len(subscribers), 60), "not all have come back"
    spread = counts(2, 3)
finally:
    for subscriber in subscribers:
        subscriber.kill()
verdict(all(spread), f"the other two gateways got {spread} subscribers")
