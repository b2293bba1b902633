"""Before PostgreSQL 18, a role that once owned a published table can't be dropped while the hold is installed.

Promise: none in so many words, but the hold should not be in an application's way.
Steps, with no fault, on the programs in FRESHET_PG17_BIN: old_owner owns a published table. INSTALL HOLD. Then REASSIGN OWNED and DROP ROLE.
Expected: the role is dropped. Got: 2BP01, for its privileges in the schema freshet_hold_<id>.
Cause: that version's pg_dump reads the hold's sequence by name, so each table's owner needs a grant, which does not follow a change of owner.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict

os.environ["FRESHET_PG_BIN"] = os.environ["FRESHET_PG17_BIN"]

pg = Postgres()
up = pg.connect()
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
up.execute("CREATE ROLE old_owner; CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO old_owner")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("ALTER SOURCE s INSTALL HOLD")
up.execute("REASSIGN OWNED BY old_owner TO postgres")
got = attempt(up, "DROP ROLE old_owner")
verdict(not got, f"DROP ROLE gave {got}")
