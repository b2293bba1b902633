"""An export fails for a view whose unused subquery names a dropped column, if the outer table has dropped one of that name too.

Promise: P107. PostgreSQL refuses the first DROP COLUMN with 2BP01.
Steps: ExportTest's seed 91,001,538, cut down. The subquery is beside a constant NULL, so it is never computed.
Expected: the drop is refused, or the export works. Got: the export names the view and fails.
Cause: a column that only an unused subquery names may be dropped, though the view's text still has it.
Control: BUG_CONTROL=1 leaves the outer table's column.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE s.u (id int PRIMARY KEY, c boolean); CREATE TABLE s.t (id int PRIMARY KEY, c int)")
db.execute("""CREATE MATERIALIZED VIEW v AS SELECT t.id FROM s.t
    WHERE t.id BETWEEN (SELECT max(u.id) FROM s.u WHERE u.c BETWEEN false AND u.c) AND NULL""")
dropped = attempt(db, "ALTER TABLE s.u DROP c")
if not os.environ.get("BUG_CONTROL"):
    db.execute("ALTER TABLE s.t DROP c")
export = cluster.freshet("export", check=False)
verdict(
    export.returncode == 0,
    f"the drop gave {dropped or 'no error'}, and the export: {export.stderr.strip() or 'worked'}",
)
