"""A role that once owned a published table can't be dropped while the hold is installed, even after REASSIGN OWNED.

Promise: none in so many words, but the hold should not be in an application's way. It worked at 521853ec.
Steps, with no fault: old_owner owns a published table. INSTALL HOLD. Then REASSIGN OWNED BY old_owner TO postgres, and DROP ROLE old_owner.
Expected: the role is dropped. Got: 2BP01, for its privileges on the schema freshet_hold_<id> and its gate.
Cause: Hold.DUMP_GRANTS granted to each table's owner by name, and a grant does not follow a change of owner. Before PostgreSQL 18 it still must.
Ways out, which the script prints: INSTALL HOLD again, or DROP OWNED BY as a superuser.
Control: CONTROL=1 installs no hold, and passes.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
ROLES = ("old_owner", "second", "third")
for role in ROLES:
    up.execute(f"CREATE ROLE {role}; CREATE TABLE t_{role} (id int PRIMARY KEY); ALTER TABLE t_{role} OWNER TO {role}")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
if not os.environ.get("CONTROL"):
    db.execute("ALTER SOURCE s INSTALL HOLD")
up.execute(f"REASSIGN OWNED BY {', '.join(ROLES)} TO postgres")
got = attempt(up, "DROP ROLE old_owner")
print("after DROP OWNED:", attempt(up, "DROP OWNED BY second; DROP ROLE second"))
db.execute("ALTER SOURCE s INSTALL HOLD")
print("after INSTALL HOLD again:", attempt(up, "DROP ROLE third"))
verdict(not got, f"DROP ROLE gave {got}")
