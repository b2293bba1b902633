"""Random histories of DDL, grants and writes that every release understands, over the sources a and b and a followed PostgreSQL."""

import random
import threading
import time

from harness import Postgres, attempt

RELEASES = {"0.1.0": "1a5ff213", "0.2.0": "6086a119", "0.3.0": "24e90e26", "0.4.0": "c3e0c946"}
TABLES = [f"{source}.t{number}" for source in "ab" for number in range(3)]
FOLLOWED = [f"p{number}" for number in range(3)]
VIEWS = [f"v{number}" for number in range(8)]
USERS, PASSWORD = ["ana", "bob"], "a long secret"
RELATIONS = [*TABLES, *(f"pg.{table}" for table in FOLLOWED), *VIEWS]
INDEXES = [f"i{number}" for number in range(5)]


class History:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        server = Postgres()
        self.upstream = server.connect()
        for table in FOLLOWED:
            self.upstream.execute(self.creation(table))
        self.upstream.execute("CREATE PUBLICATION pub FOR ALL TABLES")
        db = cluster.connect()
        db.execute(f"CREATE SOURCE pg FROM POSTGRES (primary '{server.url}', publication 'pub')")
        for table in TABLES:
            for statement in self.creation(table).split(";"):
                db.execute(statement)
        for user in USERS:
            db.execute(f"CREATE USER {user} PASSWORD '{PASSWORD}'")

    def run(self, seconds, alters_postgres):
        """Three sessions race, and a lagging replica now and then makes their replacements overlap."""
        end = time.monotonic() + seconds
        sessions = [threading.Thread(target=self.session, args=(end,)) for _ in range(3)]
        for session in sessions:
            session.start()
        while time.monotonic() < end:
            for lag in 2, 0:
                for replica in "b-r1", "b-r2":
                    self.cluster.freshet("fault", "lag", replica, str(lag), check=False)
                time.sleep(2)
            if alters_postgres:
                attempt(self.upstream, self.upstream_change())
        for session in sessions:
            session.join()

    def session(self, end):
        db = self.cluster.connect(options="-c statement_timeout=4s")
        while time.monotonic() < end:
            attempt(db, "; ".join(self.change() for _ in range(self.random.choice([1, 1, 1, 2, 3]))))

    def state(self):
        """What each role can read, once it has stopped changing."""
        last = None
        while (now := self.read()) != last:
            last = now
            time.sleep(2)
        return now

    def read(self):
        def brief(answer):
            return answer[:5] if isinstance(answer, str) else answer

        db = self.cluster.connect(options="-c statement_timeout=90s")
        state = {name: brief(attempt(db, f"SELECT * FROM {name} ORDER BY 1")) for name in RELATIONS}
        for user in USERS:
            own = self.cluster.connect(user=user, password=PASSWORD, options="-c statement_timeout=90s")
            state |= {
                (user, name): brief(attempt(own, f"SELECT 1 FROM {name} LIMIT 0")) == "42501" for name in RELATIONS
            }
        for index in INDEXES:
            state[index] = attempt(db, f"BEGIN; DROP INDEX {index}") == attempt(db, "ROLLBACK")
        return state

    def creation(self, table):
        first, second = self.random.sample(range(999), 2)
        return f"CREATE TABLE {table} (id int PRIMARY KEY, n int, x text); INSERT INTO {table} VALUES (1, {first}, 'a'), (2, {second}, 'b')"

    def query(self, view):
        inputs = TABLES[::2] + [f"pg.{table}" for table in FOLLOWED] + VIEWS[: VIEWS.index(view)] * 2
        left, right = self.random.choices(inputs, k=2)
        number = self.random.randrange(999)
        return self.random.choice(
            [
                f"SELECT id, n + {number} AS n FROM {left}",
                f"SELECT * FROM {left}",
                f"SELECT l.id, l.n + r.n + {number} AS n FROM {left} l JOIN {right} r USING (id)",
                f"SELECT id, max(n) + {number} AS n FROM {left} GROUP BY id",
                f"SELECT id, n, 'k{number}'::text AS x FROM {left}",
            ]
        )

    def change(self):
        pick = self.random.choice
        table, view, user, relation, index = pick(TABLES), pick(VIEWS), pick(USERS), pick(RELATIONS), pick(INDEXES)
        again = (
            f"DROP MATERIALIZED VIEW IF EXISTS {view} CASCADE; CREATE MATERIALIZED VIEW {view} AS {self.query(view)}"
        )
        return pick(
            [
                *[f"CREATE OR REPLACE MATERIALIZED VIEW {view} AS {self.query(view)}"] * 8,
                *[f"CREATE MATERIALIZED VIEW IF NOT EXISTS {view} AS {self.query(view)}"] * 3,
                again,
                f"{again}; CREATE INDEX {index} ON {view} (n)",
                f"DROP TABLE IF EXISTS {table} {pick(['', '', 'CASCADE'])}; {self.creation(table)}",
                f"ALTER TABLE {table} ADD COLUMN c{pick(range(3))} int DEFAULT {pick(range(9))}",
                f"ALTER TABLE {table} DROP COLUMN {pick(['x', 'c0', 'c1'])}",
                *[f"GRANT SELECT ON {relation} TO {user}"] * 3,
                f"REVOKE SELECT ON {relation} FROM {user}",
                *[f"CREATE INDEX {index} ON {view} (n)"] * 2,
                f"DROP INDEX IF EXISTS {index}",
                f"UPDATE {table} SET n = n + 1",
            ]
        )

    def upstream_change(self):
        pick = self.random.choice
        table, other = self.random.sample(FOLLOWED, 2)
        return pick(
            [
                f"ALTER TABLE {table} ADD COLUMN c{pick(range(3))} int DEFAULT 4",
                f"ALTER TABLE {table} DROP COLUMN {pick(['x', 'c0', 'c1'])}",
                f"ALTER TABLE {table} ALTER n TYPE {pick(['int', 'bigint'])} USING n + 1",
                f"DROP TABLE {table}; {self.creation(table)}",
                f"ALTER TABLE {table} RENAME TO tmp; ALTER TABLE {other} RENAME TO {table}; ALTER TABLE tmp RENAME TO {other}",
            ]
        )
