"""A prepared statement about one source's enum gives 0A000 for good once another source that has the same enum is dropped.

Promise: P71, P72; docs/guides/postgres.md gives 0A000 only for an enum "which no column has any more".
Steps: sources a and b follow two databases with one schema. psycopg registers the enum, and runs a query of b.t until it prepares it. DROP SOURCE a.
Expected: the same count. Got: 0A000 at each execution, though nothing that the statement names has changed.
Cause: the OID resolves to a's enum. DeclaredEnums.latest finds no heir of it, and throws before Preparer.current reaches its areInUse fallback.
Control: CONTROL=1 leaves a in place. LAUNCHER names another build to run.
"""

import enum
import os

from harness import Cluster, Postgres, attempt, verdict
from psycopg.types.enum import EnumInfo, register_enum

pg = Postgres()
db = Cluster(
    "--sources", "", "--workers", "1", memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet")
).connect()
for name in "a", "b":
    pg.connect().execute(f"CREATE DATABASE {name}")
    pg.connect(
        name
    ).execute("""CREATE TYPE state AS ENUM ('new', 'sent'); CREATE TABLE t (id int PRIMARY KEY, state state);
        INSERT INTO t VALUES (1, 'sent'); CREATE PUBLICATION p FOR TABLE t""")
    db.execute(
        f"CREATE SOURCE {name} FROM POSTGRES (primary '{pg.url.removesuffix('postgres')}{name}', publication 'p')"
    )
    db.execute(f"TABLE {name}.t")
State = enum.Enum("State", "new sent")
register_enum(EnumInfo.fetch(db, "state"), db, State)


def counts():
    return [attempt(db, "SELECT count(*) FROM b.t WHERE state = %s", [State.sent]) for _ in range(8)]


assert (before := counts()) == [[(1,)]] * 8, before
if not os.environ.get("CONTROL"):
    # In another session, since psycopg forgets its prepared statements at a DROP of its own.
    type(db).connect(db.info.dsn, password=db.info.password, autocommit=True).execute("DROP SOURCE a CASCADE")
after = counts()
verdict(after == before, f"the first gives {after[0]}, and the last {after[-1]}")
