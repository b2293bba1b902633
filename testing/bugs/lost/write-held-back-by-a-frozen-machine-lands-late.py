"""A write that stayed in its client's machine while the gateway's machine stood still overwrites a later, acknowledged one.

Promise: "A write whose connection broke can't land more than 2 s later" (P28, and promise 6 of the concepts). The assumptions excuse
    only "a cut between the client and a gateway that stayed in touch with its cluster". This gateway was out of touch for 4 s.
Steps: a machine with gateway 2 and the controller's leader stands still for 4 s, as a virtual one does for a snapshot: both processes
    are stopped, and all packets to them are dropped. Twelve clients send UPDATE ... SET v = 'old', wait 0.5 s and close. 2.2 s later
    v = 'new' is set through gateway 1. The machine goes on, and the clients' kernels send the requests again, 6.6 s after the first time.
    In the control the same packets are dropped, but the gateway keeps running.
Expected: every v stays 'new', as in the control. A client that is there can write afterwards.
Got: v is 'old' in all or nearly all rows, 6 s after the close.
Cause (read, and it fits the control): Pauses.tick takes three of its own ticks in a row without the controller for a cut. A stopped
    process has no ticks. If it hears a leader within 400 ms of waking, cutNanos is never set, although the same method has just learned of
    the pause from Liveliness.beat. Presence.isEvident then takes the input that TCP sends again for a sign of life, and the commit goes
    out with no probe. A new leader is always heard that soon. An old one is if its own resending happens to fall there.
Needs root and iptables, which it uses only in a network namespace of its own.
"""

import json
import os
import re
import subprocess
import time

from harness import Cluster, attempt, until, verdict

CLIENTS, GROUP = 12, 50002


def run(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def overwritten(gateway_stops):
    """How many abandoned writes land behind the later one."""
    assert until(lambda: all(node["ready"] for node in cluster.nodes()), 60)
    (gateway,), leader = (
        cluster.nodes(name="gateway-2"),
        until(lambda: cluster.nodes(role="controller", leader=True), 30)[0],
    )
    clients = [cluster.connect(2) for _ in range(CLIENTS)]
    for n, client in enumerate(clients, 1):
        client.execute(f"UPDATE a.t SET v = 'first' WHERE id = {n}")
    stopped = [leader, gateway] if gateway_stops else [leader]
    [cluster.pause(node) for node in stopped]
    ports = {listed["port"], listed["sql_port"]}
    ports |= {
        re.search(r":(\d+) ", line)[1] for line in run("ss -tanpH").splitlines() if f"pid={leader['pid']}," in line
    }
    rules = [f"-p tcp --{side} {port}" for port in ports for side in ("sport", "dport")] + [
        f"-m connmark --mark {GROUP}"
    ]
    text = "\n".join(["*filter", *(f"-A INPUT {rule} -j DROP" for rule in rules), "COMMIT", ""])
    subprocess.run(["iptables-restore", "-n"], input=text, text=True, check=True)
    sent = time.monotonic()
    for n, client in enumerate(clients, 1):
        client.pgconn.send_query(f"UPDATE a.t SET v = 'old' WHERE id = {n}".encode())
    time.sleep(0.5)
    [client.close() for client in clients]
    time.sleep(2.2)
    one.execute("UPDATE a.t SET v = 'new'")
    time.sleep(max(0, sent + 4 - time.monotonic()))
    run("iptables -F INPUT")
    [cluster.resume(node) for node in stopped]
    time.sleep(max(3, sent + 15 - time.monotonic()))
    with cluster.connect(2) as there:
        assert until(lambda: attempt(there, "UPDATE a.t SET v = 'there' WHERE id = 0") == [], 20), "no client can write"
    return one.execute("SELECT count(*) FROM a.t WHERE v = 'old'").fetchone()[0]


os.unshare(os.CLONE_NEWNET)
run("ip link set lo up")
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
# The gateway runs in a group of its own, by which the connections that it makes are marked.
run(f"iptables -A OUTPUT -p tcp --syn -m owner --gid-owner {GROUP} -j CONNMARK --set-mark {GROUP}")
cluster.kill(cluster.nodes(name="gateway-2")[0])
until(lambda: not cluster.nodes(name="gateway-2")[0].get("pid"), 20)
subprocess.run([cluster.launcher, "start", "gateway-2", "--dir", cluster.dir], env=cluster.env, group=GROUP, check=True)
listed = next(n for n in json.loads((cluster.dir / "cluster.json").read_text())["nodes"] if n["name"] == "gateway-2")
one = cluster.connect(1)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text)")
one.execute(f"INSERT INTO a.t SELECT g, '' FROM generate_series(0, {CLIENTS}) g")

control = overwritten(gateway_stops=False)
assert control == 0, f"{control} writes landed late in the control"
late = 0
for _ in range(3):  # On a busy machine the gateway may be slow to hear the controller again, and take that for a cut.
    late = late or overwritten(gateway_stops=True)
verdict(
    late == 0,
    f"{late} of {CLIENTS} abandoned writes overwrote a later one after the machine stood still, and none after a cut",
)
