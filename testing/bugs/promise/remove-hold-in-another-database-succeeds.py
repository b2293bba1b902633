"""REMOVE HOLD USING a URL that leads to another database is acknowledged, and the hold stays on the application's tables.

Promise: P50, DDL that was answered takes effect; the manual's "Installs or removes the hold. Each takes USING 'url'."
Steps: the source follows the database `shop`, and has the hold. The administrator's URL in USING ends in /postgres, as such URLs often do.
Expected: an error, or no trigger. Got: ALTER SOURCE, with no notice, and every trigger is still there.
Cause: PostgresSources.setHold never compares the USING URL's server and database with the source's, and Hold.remove takes finding nothing for success.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

server = Postgres()
server.connect().execute("CREATE DATABASE shop")
app, shop = server.connect("shop"), server.url.removesuffix("postgres") + "shop"
app.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute(f"CREATE SOURCE a FROM POSTGRES (primary '{shop}', publication 'p')")
db.execute(f"ALTER SOURCE a INSTALL HOLD USING '{shop}'")
answer = attempt(db, f"ALTER SOURCE a REMOVE HOLD USING '{shop if os.environ.get('BUG_CONTROL') else server.url}'")
triggers = attempt(app, "SELECT tgname FROM pg_trigger")
verdict(bool(answer) or not triggers, f"REMOVE HOLD gave {answer or 'no error'}, and the triggers are {triggers}")
