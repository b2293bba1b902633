"""While MySQL commits under two series of GTIDs at once, Freshet takes it for a server that doesn't answer, and drops its stream.

Promise: a view over one busy MySQL advances (P293), and a fresh read has every acknowledged commit. Only faults make a source wait.
Steps: sixteen sessions insert rows for 25 s, and a reader takes fresh reads. Half of the writers have SET gtid_next = 'AUTOMATIC:batch', as
  MySQL 8.4 offers to tell jobs apart. In the control all have that tag. Two UUIDs at once do the same.
Expected: the stream lasts, as in the control.
Got: the source kept going to "waiting: ... does not answer (this is no set of GTIDs)", and connected again and again. Reads waited or
  failed meanwhile. Each new connection also forgets prepared XA transactions, whose commits then have every table copied afresh.
Cause (the text was seen): @@gtid_owned has no comma between series: "UUID:7#12UUID:batch:3#13". Gtids.parse refuses that. Lookout.watch
  then ends its session, which ends the route and voids the readings; Session.begun and Chunks.allThatIsVisible fail alike.
"""

import threading
import time

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql, Session

server = Mysql()
server.rows("CREATE TABLE t (id int AUTO_INCREMENT PRIMARY KEY)", "SET GLOBAL binlog_group_commit_sync_delay = 2000")
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=10s")
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
assert until(lambda: attempt(db, "TABLE m.t") == [], 60)


def write(tag, end):
    session = Session(server.port)
    session.rows(f"SET gtid_next = 'AUTOMATIC{tag}'")
    while time.monotonic() < end:
        session.rows("INSERT INTO shop.t VALUES ()")


def streams():
    return sum(log.read_text().count("Decoding source m") for log in (cluster.dir / "logs").glob("capture*.log"))


def run(tags):
    end, before, reads, reasons = time.monotonic() + 25, streams(), 0, set()
    writers = [threading.Thread(target=write, args=[tag, end]) for tag in tags * 8]
    for writer in writers:
        writer.start()
    while time.monotonic() < end:
        reads += isinstance(attempt(db, "SELECT 1 FROM m.t WHERE id = 1"), list)
        reasons.add(attempt(db, "SELECT waiting_for FROM freshet.sources")[0][0])
    for writer in writers:
        writer.join()
    return {"new streams": streams() - before, "reads": reads, "reasons": reasons - {None}}


control = run([":batch", ":batch"])
assert control["new streams"] <= 1, f"the control: {control}"
mixed = run([":batch", ""])
verdict(
    mixed["new streams"] <= 1 and mixed["reads"] > control["reads"] / 10,
    f"with two series {mixed}, and with one {control}",
)
