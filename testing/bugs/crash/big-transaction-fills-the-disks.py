"""One transaction that is too big for the disks stops the source's voters, and is not refused.

Promise: docs/reference/limits.md: the limit of "a transaction's writes" is "the disk". "Past a limit the error is 54000, unless another is named.
Nothing is half done, and the session goes on." "While most of a source's disks are nearly full, writes get 53100."
Steps: each voter gets a file system of 450 MB, of which 256 MB are the default reserve. (Mounting them needs root.) One UPDATE grows a
small table by 640 MB that can't be compressed.
Expected: 53100 or 54000, with no node stopped.
Got: the room is looked at only when a statement has ended. The primary fills its disk and stops with status 70. The gateway sends the
statement to the next primary, which does the same.
"""

import os
import subprocess
import threading

import harness
from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
voters = cluster.nodes(role="source")
cluster.down()
harness._cleanups.pop()
for voter in voters:
    os.rename(voter["dir"], voter["dir"] + ".moved")
    os.mkdir(voter["dir"])
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=450m", "tmpfs", voter["dir"]], check=True)
    harness._cleanups.append(lambda folder=voter["dir"]: subprocess.run(["umount", "-l", folder]))
    subprocess.run(["cp", "-a", voter["dir"] + ".moved/.", voter["dir"]], check=True)
harness._cleanups.append(cluster.down)
cluster.up()

db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, body bytea)")
db.execute("INSERT INTO a.t SELECT g, '' FROM generate_series(1, 80000) g")
answer = []


def grow():
    return answer.append(attempt(db, "UPDATE a.t SET body = %s", [os.urandom(8000)]))


threading.Thread(target=grow, daemon=True).start()
until(lambda: answer, 240)
stopped = cluster.logs_with("Stopping")
rows = until(lambda: attempt(cluster.connect(), "SELECT count(*) FROM a.t") == [(80000,)], 90)
verdict(
    not stopped and bool(answer),
    f"nodes that stopped: {stopped}; the UPDATE: {(answer[0] or 'success') if answer else 'no answer'}; "
    f"the earlier rows can be read: {rows}",
)
