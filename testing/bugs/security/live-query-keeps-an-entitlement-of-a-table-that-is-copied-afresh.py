"""A gateway that can't hear the controller goes on with the old copy of a PostgreSQL table, and shows rows under an entitlement that has ended.

Promise: P330, "A live query has exactly the rows of its SELECT at each frontier, which is a real moment of all that it reads ...
A change of a subquery's rows comes at the same frontier as its effect", and P332. "Under faults, refreshes may stall ... but they are never wrong."
Steps: `loads` and `staff` are in one PostgreSQL source, and a plain view gives each person the loads of their depots. Ana watches it on
gateway-2, whose links to the controllers are cut. In PostgreSQL a column of `staff` is widened to bigint, Ana is taken off the staff, and a
new load comes. The control does the same under the same cut, but for the ALTER TABLE.
Expected: her rows go, as in the control, or her stream stalls or ends.
Got: her stream goes on at fresh frontiers, past her removal, and gives her the new load, for as long as the cut lasts.
Cause (read): a table that is copied afresh gets another id, and the log has no more changes of the old one. Views of it are frozen in their
stores before the log goes on. A live query is stopped only by TableTrack.whyGone, which goes by the gateway's own catalog. If its view has
the table's source too, its Clock needs no controller, TableTrack.reach reads "no changes" for the retired id from a replica, and no moment's
namesVersion says that a later catalog is needed.
"""

import json
import os
import re
import subprocess
import sys
import threading
import time

import psycopg
from harness import Cluster, Postgres, attempt, follow, until, verdict, wal_position

if not os.environ.get("BUG_OWN_NETWORK"):
    os.environ["BUG_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

DDL = "ALTER TABLE staff ALTER badge TYPE bigint"

server = Postgres()
upstream = server.connect()
upstream.execute("""
    CREATE TABLE loads (id int PRIMARY KEY, depot int);
    CREATE TABLE staff (login text PRIMARY KEY, depot int, badge int);
    INSERT INTO loads VALUES (1, 7), (2, 8);
    INSERT INTO staff VALUES ('ana', 7, 1), ('ben', 7, 2);
    CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4500)
admin = cluster.connect()
follow(admin, "shop", server)
assert until(lambda: attempt(admin, "SELECT count(*) FROM shop.staff") == [(2,)], 60), "no snapshot"
admin.execute("CREATE MATERIALIZED VIEW loads AS TABLE shop.loads")
admin.execute("""
    CREATE VIEW my_loads AS SELECT * FROM loads WHERE depot IN (SELECT depot FROM shop.staff WHERE login = current_user);
    CREATE USER ana PASSWORD 'x'; CREATE USER ben PASSWORD 'x'; GRANT SELECT ON my_loads TO ana, ben""")


class Watcher:
    """The rows at each closed frontier."""

    def __init__(self, user):
        self.pages, self.end = [], None
        threading.Thread(target=self.read, args=[cluster.connect(2, user, "x")], daemon=True).start()
        assert until(lambda: self.pages or self.end, 30) and self.pages[0][1] == {1}, f"no first page: {self.end}"

    def read(self, db):
        rows = set()
        try:
            with db.cursor().copy("COPY (SUBSCRIBE (SELECT id FROM my_loads ORDER BY id LIMIT 50)) TO STDOUT") as lines:
                for frontier, diff, load in lines.rows():
                    if diff == "0":
                        self.pages.append((int(frontier.split("shop:")[1].split(",")[0]), set(rows)))
                    else:
                        rows ^= {int(load)}
        except psycopg.Error as error:
            self.end = error.sqlstate

    def since(self, position):
        return [page for page in self.pages if page[0] >= position]


def cut_gateway_from_controllers():
    """Its present links go silent, and no new ones can be made. The other nodes keep theirs."""
    nodes = json.loads((cluster.dir / "cluster.json").read_text())["nodes"]
    ports = [str(node["port"]) for node in nodes if node["name"].startswith("controller")]
    pid = cluster.nodes(name="gateway-2")[0]["pid"]

    def drop(*words):
        subprocess.run(["iptables", "-A", "INPUT", "-p", "tcp", *words, "-j", "DROP"], check=True)

    for port in ports:
        drop("--syn", "--dport", port)
    for line in subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines():
        own, peer = re.findall(r":(\d+)\s", line)[:2]
        if f"pid={pid}," in line and peer in ports:
            drop("--sport", own)
            drop("--dport", own)


def dismiss(user, load):
    """Gives a position that is past the removal, and before the new load's commit."""
    upstream.execute("DELETE FROM staff WHERE login = %s", [user])
    position = wal_position(upstream) + 1
    upstream.execute("INSERT INTO loads VALUES (%s, 7)", [load])
    return position


ana, ben = Watcher("ana"), Watcher("ben")
cut_gateway_from_controllers()
time.sleep(3)

position = dismiss("ben", 3)
until(lambda: ben.since(position) or ben.end, 15)
assert not any(rows for _, rows in ben.since(position)), f"the control fails: {ben.since(position)}"
print("control:", ben.since(position)[:1], ben.end)

upstream.execute(DDL)
position = dismiss("ana", 4)
there = cluster.connect(1, "ana", "x")
assert until(lambda: attempt(there, "SELECT id FROM my_loads") == [], 40), "gateway-1 never shows the removal"
time.sleep(8)
wrong = [page for page in ana.since(position) if page[1]]
verdict(
    not wrong,
    f"Ana was removed before {position}; gateway-1 shows her nothing, and gateway-2 gave {len(wrong)} later pages with rows: {wrong[-1:]}",
)
