package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.model.View;
import io.freshet.servers.MysqlClient;
import io.freshet.servers.MysqlServer;
import java.sql.SQLException;
import java.util.List;

/** Each round is a transaction over three tables, after one that is rolled back. It is marked once it has committed. */
final class FollowedMysql extends Followed {
    private static final int KEPT = 100;

    private static final View VIEW = new View("audit_tills", """
            SELECT c.round, coalesce(m.round, 0) AS marked, t.total, t.first, s.sales, s.rounds
            FROM tills.counter c LEFT JOIN carriers.audit_marks m ON m.source = 'tills',
                 (SELECT sum(cash) AS total, sum(cash) FILTER (WHERE id = 1) AS first FROM tills.tills) t,
                 (SELECT count(*) AS sales, coalesce(sum(round), 0) AS rounds FROM tills.sales) s""", List.of("carriers", "tills"));

    private final MysqlServer server = MysqlServer.primary(8, "--session-track-gtids=OWN_GTID");

    FollowedMysql(Context context) {
        super(context, "tills", VIEW);
        server.rows(
                "USE shop",
                "CREATE TABLE counter (id int PRIMARY KEY, round bigint)",
                "CREATE TABLE tills (id int PRIMARY KEY, cash bigint)",
                "CREATE TABLE sales (round bigint PRIMARY KEY)",
                "INSERT INTO counter VALUES (1, 0)",
                "INSERT INTO tills VALUES (1, 0), (2, 0)");
    }

    @Override
    List<String> definitions() {
        return List.of("CREATE SOURCE tills FROM MYSQL (primary '" + server.url("shop") + "')", VIEW.create());
    }

    @Override
    boolean fitsMark(long[] row) {
        return row[1] == row[0] || row[1] == row[0] - 1;
    }

    @Override
    boolean holds(long[] row) {
        long round = row[0];
        long sales = Math.min(round, KEPT);
        return row[2] == 0 && row[3] == round && row[4] == sales && row[5] == sales * (2 * round - sales + 1) / 2;
    }

    @Override
    void deliver(long round, Courier courier) {
        String gtids = commit(round);
        acknowledged(round);
        courier.mark();
        courier.readBack(gtids);
    }

    private String commit(long round) {
        while (true) {
            try (MysqlClient client = server.connect()) {
                client.rows("USE shop", "BEGIN", "UPDATE tills SET cash = cash + 1000", "ROLLBACK", "BEGIN");
                if (client.rows("SELECT round FROM counter FOR UPDATE").equals(List.of(Long.toString(round)))) {
                    return client.rows("SELECT @@global.gtid_executed").getFirst();
                }
                client.rows(
                        "UPDATE counter SET round = round + 1",
                        "UPDATE tills SET cash = cash + 1 WHERE id = 1",
                        "INSERT INTO sales VALUES (" + round + ")",
                        "DELETE FROM sales WHERE round = " + (round - KEPT),
                        "UPDATE tills SET cash = cash - 1 WHERE id = 2",
                        "COMMIT");
                return client.lastGtid();
            } catch (SQLException e) {
                context.verdict().note("MySQL answers round " + round + " with " + e);
                Pause.millis(200);
            }
        }
    }

    @Override
    void crash() {
        server.kill();
    }

    @Override
    void startAgain() {
        server.start();
    }

    @Override
    public void close() {
        server.close();
    }
}
