"""While the controller is away, a write that a cut of the gateway's machine held back overwrites a later, acknowledged one.

Promise: "A write whose connection broke can't land more than 2 s later" (P28), through any number of overlapping faults. "Writes go on
    without the controller" (P89). The assumptions excuse only "a cut between the client and a gateway that stayed in touch with its
    cluster". This gateway was out of touch with every node.
Steps: two of the controller's three voters are killed, and clients go on writing through gateway 2. Then gateway 2 is cut off from its
    cluster and its clients for 4 s. Twelve clients send UPDATE ... SET v = 'old', wait 1 s and close. 2.2 s later v = 'new' is set
    through gateway 1. The cut ends, and the clients' kernels send the requests again. The control is the same with the controller there.
Expected: every v stays 'new', as in the control. A client that is still there can write.
Got: v is 'old' in nearly every row, over 5 s after the close.
Cause (read, and it fits the control): Pauses.tick sets cutNanos only when ControllerClient.isConnected changes. It was false before
    the cut and after it, so Presence.isEvident asks for no probe. The gateway did know: its LeaderWriter had lost the source's
    primary for over a lease (Silences). Needs root.
"""

import fcntl
import os
import struct
import subprocess
import threading
import time
from pathlib import Path

import psycopg
from harness import Cluster, attempt, until, verdict

FAR, CLIENTS = "127.9.0.2", 12
losing = threading.Event()


def make_network():
    """A network namespace in which FAR leads back to 127.0.0.1, unless packets are being lost."""
    os.unshare(os.CLONE_NEWNET)
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH22x", b"far", 0x1001))
    steps = ["link set lo up", "addr del 127.0.0.1/8 dev lo", "addr add 127.0.0.1/32 dev lo", "link set far up"]
    for step in [*steps, f"route add {FAR} dev far src 127.0.0.1"]:
        subprocess.run(["ip", *step.split()], check=True)
    Path("/proc/sys/net/ipv4/conf/far/route_localnet").write_text("1")

    def carry():
        while packet := os.read(device, 65536):
            if not losing.is_set():
                os.write(device, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])

    threading.Thread(target=carry, daemon=True).start()


def connect():
    return psycopg.connect(
        host=FAR, port=cluster.sql_port(2), dbname="freshet", user="freshet", password=cluster.password, autocommit=True
    )


def overwritten(begin, end):
    """How many abandoned writes land behind the later one, if the gateway is away between these two calls."""
    one.execute("UPDATE a.t SET v = 'first'")
    there, *gone = [connect() for _ in range(CLIENTS + 1)]
    for n, client in enumerate(gone, 1):
        client.execute(f"UPDATE a.t SET v = 'second' WHERE id = {n}")
    begin()
    losing.set()
    sent = time.monotonic()
    for n, client in enumerate(gone, 1):
        client.pgconn.send_query(f"UPDATE a.t SET v = 'old' WHERE id = {n}".encode())
    time.sleep(1)
    [client.close() for client in gone]
    time.sleep(2.2)
    one.execute("UPDATE a.t SET v = 'new'")
    time.sleep(max(0, sent + 4 - time.monotonic()))
    end()
    losing.clear()
    time.sleep(max(3, sent + 16 - time.monotonic()))
    there_now = there if attempt(there, "SELECT 1") == [(1,)] else connect()
    assert until(lambda: attempt(there_now, "UPDATE a.t SET v = 'there' WHERE id = 0") == [], 20), "no client can write"
    return one.execute("SELECT count(*) FROM a.t WHERE v = 'old'").fetchone()[0]


make_network()
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
one, controllers = cluster.connect(1), cluster.nodes(role="controller")
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text)")
one.execute(f"INSERT INTO a.t SELECT g, '' FROM generate_series(0, {CLIENTS}) g")
cut = lambda: cluster.freshet("fault", "isolate", "gateway-2"), lambda: cluster.freshet("fault", "heal")
control = overwritten(*cut)
assert control == 0, f"{control} writes landed late in the control"
[cluster.kill(node) for node in controllers[:2]]
time.sleep(3)
late = overwritten(*cut)
verdict(
    late == 0, f"{late} of {CLIENTS} abandoned writes overwrote a later one without the controller, and none with it"
)
