"""MySQL's Group Replication elects a new primary while the old one is cut off. Freshet stays with the old one, and calls its views fresh.

Promise: "Several listed servers take writes: Follows the one that has commits of its own which the others lack." Fencing is asked for only
  if the promoted server is one "that Freshet doesn't list or can't reach". A SELECT from the source's tables "takes a fresh moment" (P293).
Steps: a group of three with default settings, all listed. The primary is cut off from the other two, and Freshet still reaches all three.
  The two elect one of them, which commits a row. The old primary can commit nothing, but keeps read_only off, as is the default.
  In the control, the primary is killed instead, and later joins again.
Expected: fresh reads and the view have the row, or wait and say why.
Got: they lack it for as long as the cut lasts. The source says "streaming", and the view's lag is a fraction of a second.
Cause (read): a group's GTIDs carry the group's name, and no server's UUID. So Survey.primary finds no server with "commits of its own",
  and keeps the last primary, whose readings say that nothing has happened. Needs root, for a network namespace of its own.
"""

import os
import subprocess
import time

from harness import PORT, SCRATCH, Cluster, _cleanups, attempt, until, verdict
from mysqls import Session

GROUP, FIRST_GROUP_PORT = "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa", PORT + 1045


def ip(words):
    subprocess.run(["ip", *words.split()], check=True)


class Member:
    """Each runs as a user of its own, by which its packets are told apart."""

    def __init__(self, number):
        self.port, self.group_port, self.user = PORT + 1040 + number, FIRST_GROUP_PORT + number, 61000 + number
        home = SCRATCH / f"mysql-{number}"
        home.mkdir()
        os.chown(home, self.user, self.user)
        self.dir = home / "data"
        self.url = f"mysql://freshet:secret@127.0.0.1:{self.port}/shop?sslmode=verify-ca&sslrootcert={self.dir}/ca.pem"
        self.command = [os.environ["FRESHET_MYSQLD_8"], "--no-defaults", f"--datadir={self.dir}", f"--tmpdir={home}"]
        subprocess.run([*self.command, "--initialize-insecure"], check=True, capture_output=True, user=self.user)
        self.command += f"""--bind-address=127.0.0.1 --port={self.port} --server-id={self.port} --socket= --mysqlx=OFF --gtid-mode=ON
            --enforce-gtid-consistency=ON --report-host=127.0.0.1 --plugin-load-add=group_replication.so --group-replication-start-on-boot=OFF
            --group-replication-group-name={GROUP} --group-replication-local-address=127.0.0.1:{self.group_port}
            --group-replication-group-seeds={",".join(f"127.0.0.1:{FIRST_GROUP_PORT + n}" for n in range(3))}""".split()
        self.start(founds=number == 0)

    def start(self, founds=False):
        self.process = subprocess.Popen(self.command, stderr=subprocess.DEVNULL, user=self.user)
        _cleanups.append(self.process.kill)
        assert until(lambda: self.try_rows("SELECT 1"), 120), "MySQL did not start"
        self.rows(
            f"SET GLOBAL group_replication_bootstrap_group = {int(founds)}",
            "START GROUP_REPLICATION USER = 'root'",
            "SET GLOBAL group_replication_bootstrap_group = 0",
        )
        state = "SELECT member_state FROM performance_schema.replication_group_members WHERE member_id = @@server_uuid"
        assert until(lambda: self.rows(state) == [("ONLINE",)], 120), "a member did not join"

    def rows(self, *statements):
        return Session(self.port).rows(*statements)

    def try_rows(self, *statements):
        try:
            return self.rows(*statements)
        except OSError:
            return None


def elected(among):
    found = until(lambda: [each for each in among if each.try_rows("SELECT @@read_only") == [("0",)]], 90)
    assert found, "no primary was elected"
    return found[0]


def cut_off(member):
    ip(f"rule add pref 1 dport {member.group_port} blackhole")
    ip(
        f"rule add pref 2 uidrange {member.user}-{member.user} dport {FIRST_GROUP_PORT}-{FIRST_GROUP_PORT + 2} blackhole"
    )


os.unshare(os.CLONE_NEWNET)
for step in ("link set lo up", "rule add pref 100 lookup local", "rule del pref 0"):
    ip(step)
members = [Member(number) for number in range(3)]
elected(members).rows(
    "CREATE DATABASE shop",
    "CREATE TABLE shop.t (id int PRIMARY KEY)",
    "INSERT INTO shop.t VALUES (1)",
    "CREATE USER freshet IDENTIFIED BY 'secret'",
    "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet",
    "GRANT SELECT ON shop.* TO freshet",
)
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{members[0].url}', replicas '{members[1].url}, {members[2].url}')")
assert until(lambda: attempt(db, "TABLE m.t") == [(1,)], 60), "the first copy differs"
db.execute("CREATE MATERIALIZED VIEW latest AS SELECT max(id) FROM m.t")
FRESH = "SELECT max(id) FROM m.t"

members[0].process.kill()
members[0].process.wait()
old = elected(members[1:])
old.rows("INSERT INTO shop.t VALUES (2)")
assert until(lambda: attempt(db, FRESH) == [(2,)], 60), f"the control: {attempt(db, FRESH)}"
members[0].start()
time.sleep(5)

cut_off(old)
elected([each for each in members if each is not old]).rows("INSERT INTO shop.t VALUES (3)")
until(lambda: attempt(db, FRESH) != [(2,)], 30)
fresh, view = attempt(db, FRESH), attempt(db, "TABLE latest")
state = attempt(db, "SELECT s.state, s.waiting_for, v.lag_ms FROM freshet.sources s, freshet.views v")
verdict(
    fresh != [(2,)], f"the group has committed 3; a fresh read gives {fresh}, the view {view}, and Freshet says {state}"
)
