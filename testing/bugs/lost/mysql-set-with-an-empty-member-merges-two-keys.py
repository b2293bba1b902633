"""Two rows of a MySQL table become one, if their keys differ only by the empty member of a SET.

Promise: P292, and P296: "What can't be so is left out or refused, with the name of its column".
Steps: a primary key has a column SET('', 'cold'). Two rows have the values 0 and 1, which MySQL shows alike and keeps apart. Two more such rows come
  by the log. In the control the first member has a name.
Expected: four rows, or the table is left out.
Got: two rows, with no error.
Cause (read): a SET is stored as its text, and an empty member adds nothing to that.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Server

MEMBERS = {"control": "dry", "loads": ""}
mysql = Server(0)
for table, member in MEMBERS.items():
    mysql.rows(
        f"CREATE TABLE shop.{table} (id int, flags SET('{member}', 'cold'), kg int, PRIMARY KEY (id, flags))",
        f"INSERT INTO shop.{table} VALUES (1, 0, 10), (1, 1, 20)",
    )
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(options="-c statement_timeout=30s")
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{mysql.url}')")
assert until(lambda: attempt(db, "SELECT count(*) FROM m.control") == [(2,)], 60)
got = {}
for table in MEMBERS:
    attempt(db, f"TABLE m.{table}")
    mysql.rows(f"INSERT INTO shop.{table} VALUES (2, 0, 30), (2, 1, 40)")
    got[table] = attempt(db, f"SELECT kg FROM m.{table} ORDER BY kg")
whole = [(10,), (20,), (30,), (40,)]
assert got["control"] == whole, got
is_left_out = "flags" in str(attempt(db, "SELECT left_out FROM freshet.sources"))
assert isinstance(got["loads"], list) or is_left_out, got
verdict(got["loads"] == whole or is_left_out, f"MySQL has {whole}, and Freshet {got['loads']}")
