package io.freshet.bench.drive;

import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.measure.Acks;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Frontier;
import io.freshet.servers.MysqlClient;
import io.freshet.servers.MysqlServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A commit's id is the number of its GTID. Freshet's positions rise by two for each, so the oracle owes it only that of the load. If they
 * rose otherwise, its answers would be found wrong.
 */
public final class MysqlPrimary implements Primary {
    private static final String EXECUTED = "SELECT @@global.gtid_executed";
    private static final int STEP = 2;

    private final Source source;
    private final MysqlServer primary;
    private final MysqlServer replica;
    private long loadedNumber;
    private long loadedPosition;

    /** The servers are new, and not yet linked. */
    public MysqlPrimary(Source source, MysqlServer primary, MysqlServer replica) {
        this.source = source;
        this.primary = primary;
        this.replica = replica;
    }

    /** The last number in a GTID, or in a set of one server's. */
    static long numberIn(String gtids) {
        return Long.parseLong(gtids.substring(Math.max(gtids.lastIndexOf('-'), gtids.lastIndexOf(':')) + 1));
    }

    @Override
    public void createTables(List<String> statements) {
        primary.createDatabase(source.sqlName());
        replica.follow(primary);
        for (String statement : statements) {
            primary.rows(statement.replaceAll("\\btext\\b", "varchar(64)").replaceAll("\\btimestamp\\b", "datetime"));
        }
    }

    /** The generated values have no quotes or escapes. */
    @Override
    public void load(Table table, String lines) {
        primary.rows(lines.lines()
                .map(line -> ("('" + line.replace("\t", "','") + "')").replace("'\\N'", "NULL"))
                .collect(Collectors.joining(",", "INSERT INTO " + table.qualifiedName() + " VALUES ", "")));
    }

    @Override
    public long follow(Endpoint gateway) throws SQLException {
        String name = source.sqlName();
        String executed = primary.executed();
        replica.catchUpWith(primary);
        try (Connection connection = gateway.connect();
                Statement sql = connection.createStatement()) {
            sql.execute("CREATE SOURCE %s FROM MYSQL (primary '%s', replicas '%s')"
                    .formatted(name, primary.url(name), replica.url(name)));
            // The end of the first copy takes a position, and a read waits for that.
            sql.execute("SELECT 1 FROM "
                    + source.workload().tables().stream()
                            .filter(table -> table.source() == source)
                            .findFirst()
                            .orElseThrow()
                            .qualifiedName()
                    + " LIMIT 1");
            try (ResultSet row = sql.executeQuery("SELECT freshet.wait_for('%s', '%s')".formatted(name, executed))) {
                row.next();
                loadedPosition = Frontier.parse(row.getString(1)).position(name);
            }
        }
        loadedNumber = numberIn(executed);
        return loadedPosition;
    }

    @Override
    public void mark(Acks acks, Duration period) throws SQLException, InterruptedException {
        try (MysqlClient client = connect()) {
            while (true) {
                long acknowledged = acks.highest();
                acks.marks()
                        .add(
                                acknowledged,
                                positionOf(numberIn(client.rows(EXECUTED).getFirst())));
                Thread.sleep(period);
            }
        }
    }

    @Override
    public Commits commits() {
        return new Commits(numberIn(primary.executed()) - loadedNumber, this::positionOf);
    }

    MysqlClient connect() throws SQLException {
        return primary.connect();
    }

    private long positionOf(long number) {
        return loadedPosition + STEP * (number - loadedNumber);
    }
}
