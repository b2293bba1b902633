"""A backup that was taken and verified without complaint can never be restored, if the source was near its quota or has another write limit.

Promise: P59, P61; P55, "whatever a cluster has accepted, it can start again with". The backup is all there is when the disks are gone.
Steps, by CASE, each with plain SQL and no fault; then `backup`, and `restore --new-history`:
  quota (default)  source.data_bytes=20MB. Insert until 53200, and delete 2,000 rows, so that the source is within its quota.
  transaction      source.transaction_bytes=200kB, and 30,000 small rows in small transactions.
  row              no setting. A row just under 16 MiB, and then ADD COLUMN with a default of 200 characters.
Expected: the new cluster has the rows.
Got: "loading a failed: the source has no room for this transaction"; "the transaction writes more than the limit of 0 MB"; "row is too big".
Nothing at all is restored. CONTROL=1 leaves out the setting, or the ADD COLUMN.
"""

import os

from harness import SCRATCH, Cluster, attempt, verdict

case, control = os.environ.get("CASE", "quota"), os.environ.get("CONTROL")
setting = {"quota": "source.data_bytes=20MB", "transaction": "source.transaction_bytes=200kB"}.get(case)
cluster = Cluster("--sources", "a", "--workers", "2", *(["--set", setting] if setting and not control else []))
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text)")
for i in range({"quota": 1100, "transaction": 60, "row": 0}[case]):
    if attempt(db, f"INSERT INTO a.t SELECT g, md5(g::text) FROM generate_series({i * 500}, {i * 500 + 499}) g"):
        break
db.execute("DELETE FROM a.t WHERE id < 2000")
if case == "row":
    db.execute("INSERT INTO a.t VALUES (1, repeat('x', 16777100))")
    if not control:
        db.execute(f"ALTER TABLE a.t ADD note text DEFAULT '{'y' * 200}'")


def contents():
    """From a replica, where the limit on a transaction doesn't apply."""
    reader = cluster.connect()
    reader.execute("BEGIN READ ONLY")
    note = ", sum(length(note))" if case == "row" and not control else ""
    return attempt(reader, f"SELECT count(*), sum(length(v)){note} FROM a.t")


before = contents()
saved = cluster.freshet("backup", "--to", str(SCRATCH / "backup")).strip()
cluster.down()
cluster.dir = SCRATCH / "new"
done = cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history", check=False)
after = contents() if done.returncode == 0 else done.stderr.strip()
verdict(isinstance(after, list) and after == before, f"{saved}; it had {before}, and the restore gives {after}")
