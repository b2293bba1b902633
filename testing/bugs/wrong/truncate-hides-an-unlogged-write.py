"""One long chain of DDL on a table with no TOAST table passes for a TRUNCATE, and views miss what was written while it was unlogged.

Promise: P69 (after any upstream DDL a view is right or fails); docs/reference/postgres-sources.md: "a rewrite ... copies it afresh".
Steps: between two checks (one transaction here), a table of fixed-width columns is truncated, filled, made unlogged, updated, made logged,
  and moved with its index to another tablespace and back. The controls are the same chain with no TRUNCATE, and on a table with a text column.
Expected: each view has (2, 200), as PostgreSQL. Got: the controls do. The other has (2, 2) at a later frontier, and the source is `streaming`.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict, wal_position

pg = Postgres(settings=["allow_in_place_tablespaces=on"])
up = pg.connect()
up.execute("CREATE TABLESPACE other LOCATION ''")
up.execute("""CREATE TABLE prices (id int PRIMARY KEY, cents int); CREATE TABLE deleted (LIKE prices INCLUDING ALL);
    CREATE TABLE toasted (LIKE prices INCLUDING ALL, note text); CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2", memory_mb=4000).connect()
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")


def read(view):
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    return attempt(db, f"SELECT * FROM {view} ORDER BY id")


def migrate(table, empty):
    """Gives the view's rows if they are wrong."""
    up.execute(f"INSERT INTO {table} VALUES (1, 1)")
    db.execute(f"CREATE MATERIALIZED VIEW of_{table} AS SELECT id, cents FROM shop.{table}")
    assert read(f"of_{table}") == [(1, 1)]
    up.execute(f"""{empty} {table}; INSERT INTO {table} VALUES (2, 2);
        ALTER TABLE {table} SET UNLOGGED; UPDATE {table} SET cents = cents * 100; ALTER TABLE {table} SET LOGGED;
        ALTER TABLE {table} SET TABLESPACE other; ALTER INDEX {table}_pkey SET TABLESPACE other;
        ALTER TABLE {table} SET TABLESPACE pg_default; ALTER INDEX {table}_pkey SET TABLESPACE pg_default""")
    up.execute(f"INSERT INTO {table} VALUES (3, 300)")
    expected = up.execute(f"SELECT id, cents FROM {table} ORDER BY id").fetchall()
    if until(lambda: read(f"of_{table}") == expected, 15):
        return None
    return f"the view of {table} has {read(f'of_{table}')}, and PostgreSQL {expected}"


for control in (migrate("deleted", "DELETE FROM"), migrate("toasted", "TRUNCATE")):
    assert not control, control
wrong = migrate("prices", "TRUNCATE")
verdict(
    not wrong,
    f"{wrong or 'every view is right'}; the source is {attempt(db, 'SELECT state, left_out FROM freshet.sources')}",
)
