"""A transaction that creates a table, adds a NOT NULL column and inserts a valid row fails with an error that is false.

Promise: docs/guides/changing-views.md: ADD COLUMN ... NOT NULL without a default gives 23502 if the table has rows, and a transaction that
alters a table and writes to it gets 0A000. PostgreSQL commits this, and migration tools write it.
Steps: BEGIN; CREATE TABLE; ALTER TABLE ADD COLUMN x int NOT NULL; INSERT (1, 2); COMMIT.
Expected: it commits, or the INSERT is refused with 0A000.
Got: every statement succeeds, and COMMIT gives 23502: column "x" of relation "t" contains null values. No row has a null.
"""

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "a", "--workers", "2", memory_mb=4500).connect()
steps = [
    "BEGIN",
    "CREATE TABLE a.t (id int PRIMARY KEY)",
    "ALTER TABLE a.t ADD COLUMN x int NOT NULL",
    "INSERT INTO a.t VALUES (1, 2)",
    "COMMIT",
]
errors = [answer for step in steps if isinstance(answer := attempt(db, step), str)]
rows = attempt(db, "SELECT * FROM a.t")
verdict(errors[0].startswith("0A000") if errors else rows == [(1, 2)], f"errors: {errors}; the table: {rows}")
