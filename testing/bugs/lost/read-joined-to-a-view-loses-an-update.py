"""A repeatable transaction overwrites an acknowledged update, if it read the row in a join with a view or with another source.

Promise: "Writes are serializable: a conflict is 40001". docs/guides/transactions.md, "Transactions": "reads of the source that a
transaction writes to take part in its conflicts".
Steps, with default settings and no fault: in BEGIN ISOLATION LEVEL REPEATABLE READ, read an account's balance of 100 with a statement that
also names a view (or a table of another source). Another session deposits 50, and is acknowledged. The first writes back the balance
that it read less 10, and commits.
Expected: 40001, as in PostgreSQL and as here when the statement names only the table. The balance stays 150.
Got: the commit succeeds, the balance is 90, and the deposit is gone. A read that comes before the first write goes to a replica, and is never checked.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "2")
teller, other = cluster.connect(), cluster.connect()
other.execute(
    "CREATE TABLE a.accounts (id int PRIMARY KEY, balance int); CREATE TABLE b.fees (id int PRIMARY KEY, fee int)"
)
other.execute("INSERT INTO b.fees VALUES (1, 10)")
other.execute("CREATE MATERIALIZED VIEW fees AS SELECT * FROM b.fees")
reads = {
    "the table alone": "SELECT balance - 10 FROM a.accounts WHERE id = {}",
    "with a view": "SELECT balance - fee FROM a.accounts, fees WHERE accounts.id = {}",
    "with another source": "SELECT balance - fee FROM a.accounts, b.fees WHERE accounts.id = {}",
}
balances = {}
for account, (name, read) in enumerate(reads.items()):
    other.execute(f"INSERT INTO a.accounts VALUES ({account}, 100)")
    teller.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    rows = attempt(teller, read.format(account))
    other.execute(f"UPDATE a.accounts SET balance = balance + 50 WHERE id = {account}")
    if not isinstance(rows, str):
        attempt(teller, f"UPDATE a.accounts SET balance = {rows[0][0]} WHERE id = {account}")
    attempt(teller, "COMMIT")
    balances[name] = other.execute(f"SELECT balance FROM a.accounts WHERE id = {account}").fetchone()[0]
verdict(90 not in balances.values(), f"balances after 100 + 50, and a withdrawal of 10 that may be refused: {balances}")
