"""DROP SOURCE while the primary is down leaves the hold's triggers on the application's tables, and its notice doesn't name them.

Promise: P70, "DROP SOURCE leaves no slot or hold. If a server doesn't answer, a notice gives the command to run there."
Steps: INSTALL HOLD. The server is shut down. DROP SOURCE. The server starts, and every command of the notices is run there.
Expected: nothing of Freshet's is left. Got: the slot is gone, but the hold's schema and its trigger on each table stay. No statement removes
them any more, and if the hold was armed, it stays so.
Cause: PostgresSources.clean tries the hold, and so names its removal, only if dropping the slot on that server has worked.
"""

import os
import re

from harness import Cluster, Postgres, attempt, follow, verdict

server = Postgres()
server.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
follow(db, "a", server)
db.execute("ALTER SOURCE a INSTALL HOLD")
db.execute("TABLE a.t")
notices = []
db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
if os.environ.get("BUG_CONTROL"):
    db.execute("DROP SOURCE a")
else:
    server.stop()
    db.execute("DROP SOURCE a")
    server.start()
app = server.connect()
for command in re.findall(r"run (.*) there", "\n".join(notices)):
    attempt(app, command)
left = attempt(
    app,
    "SELECT tgname FROM pg_trigger UNION ALL SELECT slot_name FROM pg_replication_slots"
    " UNION ALL SELECT nspname FROM pg_namespace WHERE nspname ~ '^freshet'",
)
verdict(not left, f"after the commands of {notices}, the server has {left}")
