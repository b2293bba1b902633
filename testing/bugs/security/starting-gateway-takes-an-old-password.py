"""A gateway that was down while a password was changed takes the old one as it starts, though the controller is well.

Promise: a login needs a valid password (P74), and DDL that was answered survives any fault (P50). Only a gateway that is
cut off from the controller may go by what it last heard.
Steps: kill gateway 2. Change a user's password through gateway 1. Start gateway 2 while a program keeps trying the old password.
The login races with the gateway's first word from the controller, so there are twelve rounds.
Expected: no login succeeds.
Got: the gateway opens its ports on the catalog that it saved, before it has asked the controller. The sessions that get in
stay open, and read and write with all the user's privileges.
"""

import threading
import time

import psycopg
from harness import Cluster, attempt, verdict

ROUNDS = 12
cluster = Cluster("--sources", "a", "--workers", "2")
admin = cluster.connect(1)
admin.execute("CREATE TABLE a.pay (id int PRIMARY KEY, amount int)")
admin.execute("INSERT INTO a.pay VALUES (1, 90000)")
admin.execute("CREATE USER ana PASSWORD 'secret 0'; GRANT ALL ON a.pay TO ana")


def keep_trying(password, sessions, stop):
    while not stop.is_set():
        try:
            sessions.append(cluster.connect(2, "ana", password, connect_timeout=10))
        except psycopg.Error:
            time.sleep(0.005)


starts = writes = 0
for turn in range(ROUNDS):
    time.sleep(1.5)
    cluster.kill(cluster.nodes(name="gateway-2")[0])
    answer = attempt(admin, f"ALTER USER ana PASSWORD 'secret {turn + 1}'")
    assert answer == [] or answer.startswith("40003 the transaction was committed"), answer
    sessions, stop = [], threading.Event()
    threads = [threading.Thread(target=keep_trying, args=(f"secret {turn}", sessions, stop)) for _ in range(3)]
    for thread in threads:
        thread.start()
    cluster.freshet("start", "gateway-2")
    time.sleep(2)
    stop.set()
    for thread in threads:
        thread.join()
    starts += bool(sessions)
    writes += sum(attempt(session, "UPDATE a.pay SET amount = amount + 1") == [] for session in sessions)
verdict(
    not starts,
    f"the old password got in at {starts} of {ROUNDS} starts, and {writes} of those sessions wrote 2 s later",
)
