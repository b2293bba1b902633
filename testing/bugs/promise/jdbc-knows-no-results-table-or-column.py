"""JDBC can't update or refresh a row of an updatable result set, and says that a serial key is not numbered automatically.

Promise: P165, "any PostgreSQL driver works", with JDBC named. The manual lists no such limit, and the error is not 0A000 (P72).
Steps: select a table's rows with CONCUR_UPDATABLE, ask for the metadata, and call updateRow. BUG_CONTROL=1 does it on PostgreSQL.
Expected: the table's name, isAutoIncrement true, no nulls, and the update. Got: "", false, nullable, and 42601 for UPDATE a.t SET "" = $1.
Release 0.4.0 has this bug too.
Cause: Backend.rowDescription sends zeros for each column's table and number, by which drivers look a column up in the catalogs.
"""

import os
import subprocess
from pathlib import Path

from harness import SCRATCH, Cluster, Postgres, verdict

PROGRAM = """
import java.sql.*;

class Edit {
    public static void main(String[] url) throws SQLException {
        ResultSet rows = DriverManager.getConnection(url[0], url[1], url[2])
                .createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
                .executeQuery("SELECT id, n FROM a.t");
        ResultSetMetaData about = rows.getMetaData();
        System.out.print(about.getTableName(1) + "," + about.isAutoIncrement(1) + "," + about.isNullable(1));
        rows.next();
        try {
            rows.updateInt("n", 2);
            rows.updateRow();
        } catch (SQLException e) {
            System.out.print("," + e.getSQLState());
        }
    }
}"""

if os.environ.get("BUG_CONTROL"):
    db = Postgres(settings=["fsync=off"]).connect()
    db.execute("CREATE SCHEMA a")
else:
    db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE a.t (id serial PRIMARY KEY, n int)")
db.execute("INSERT INTO a.t (n) VALUES (1)")
(SCRATCH / "Edit.java").write_text(PROGRAM)
driver = next(Path(".tools/builds").glob("*/postgresql-*.jar"))
login = f"jdbc:postgresql://127.0.0.1:{db.info.port}/{db.info.dbname}", db.info.user, db.info.password
said = subprocess.check_output(
    [f"{os.environ['JAVA_HOME']}/bin/java", "-cp", driver, SCRATCH / "Edit.java", *login], text=True
)
[stored] = db.execute("SELECT n FROM a.t").fetchone()
verdict((said, stored) == ("t,true,0", 2), f"the driver said {said!r}, and the row has {stored}")
