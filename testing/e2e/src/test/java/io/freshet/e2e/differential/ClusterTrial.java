package io.freshet.e2e.differential;

import io.freshet.e2e.TestCluster;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;
import org.postgresql.PGResultSetMetaData;
import org.postgresql.PGStatement;

/**
 * Runs one case on a running cluster and on PostgreSQL, through JDBC. Both run the writes, whose outcomes must agree too. Views are read by prepared statements, which the driver switches to binary
 * results on their sixth run.
 */
final class ClusterTrial implements AutoCloseable {
    private static final String TABLES = "orders.random";

    private static final Pattern KEY = Pattern.compile("(?<=WHERE id = )\\d+");
    private static final Pattern TIME = Pattern.compile("time:(\\d+)");

    private final Oracle oracle;
    private final Connection writer;
    private final Connection reader;
    private final Map<Integer, String> alterations;
    private long binaryReads;

    /** @param alterations the statements to run before some of the transactions, by their places */
    ClusterTrial(TestCluster cluster, Oracle oracle, Map<Integer, String> alterations) throws SQLException {
        this.alterations = alterations;
        this.oracle = oracle;
        this.writer = cluster.connect(1);
        this.reader = cluster.connect(2);
        execute(reader, "SET statement_timeout = '2min'");
    }

    /** How many results so far had a column in binary form. */
    long binaryReads() {
        return binaryReads;
    }

    Outcome run(Case subject) {
        try {
            oracle.reset();
            for (String table : subject.tables()) {
                oracle.execute(table);
            }
            for (Case.View view : subject.views()) {
                for (int variant : view.variants()) {
                    oracle.defineView(view.name(variant), view.query().render(variant));
                }
            }
            oracle.setTime(Instant.now());
            oracle.read(subject.types());
        } catch (SQLException refusal) {
            return Outcome.Skipped.byPostgres(refusal);
        }
        try {
            return replay(subject);
        } catch (SQLException failure) {
            return new Outcome.Failed("refused with " + failure.getSQLState(), failure.getMessage());
        }
    }

    private Outcome replay(Case subject) throws SQLException {
        define(subject);
        Map<String, PreparedStatement> reads = new HashMap<>();
        int nonEmpty = 0;
        for (int step = 0; step < subject.transactions().size(); step++) {
            if (alterations.containsKey(step)) {
                oracle.execute(alterations.get(step));
                execute(writer, alterations.get(step));
            }
            List<String> statements = subject.transactions().get(step);
            List<Object> expected = transaction(oracle.connection(), statements, UnaryOperator.identity());
            List<Object> actual = transaction(writer, statements, ClusterTrial::onCluster);
            if (!actual.equals(expected)) {
                return new Outcome.Failed(
                        "writes", "transaction " + (step + 1) + " gave " + actual + ", not " + expected);
            }
            execute(reader, "SET freshet.min_frontier = '" + setting(writer, "freshet.last_commit") + "'");
            for (Map.Entry<String, List<Type>> view : subject.types().entrySet()) {
                if (!reads.containsKey(view.getKey())) {
                    reads.put(view.getKey(), reader.prepareStatement("SELECT * FROM " + view.getKey()));
                }
                Answer shown = read(reads.get(view.getKey()), view.getValue());
                Answer right = oracle.read(view.getKey(), view.getValue());
                if (!shown.agreesWith(right)) {
                    return Outcome.Failed.of(view.getKey(), step, shown, right);
                }
                nonEmpty += right.isEmpty() ? 0 : 1;
            }
        }
        for (PreparedStatement read : reads.values()) {
            read.close();
        }
        return askOnce(subject).orElse(new Outcome.Agreed(subject.transactions().size() * reads.size(), nonEmpty));
    }

    private void define(Case subject) throws SQLException {
        execute(writer, "DROP TABLE IF EXISTS s.t0, s.t1, s.t2 CASCADE");
        for (String table : subject.tables()) {
            execute(writer, table);
        }
        for (Case.View view : subject.views()) {
            for (int variant : view.variants()) {
                execute(writer, "DROP MATERIALIZED VIEW IF EXISTS " + view.name(variant) + " CASCADE");
                execute(writer, view.definition(variant));
            }
        }
    }

    /** The views' queries as one-off SELECTs, but for those whose time can't be known. */
    private Optional<Outcome> askOnce(Case subject) throws SQLException {
        for (Case.View view : subject.views()) {
            int variant = view.variants().getFirst();
            String query = view.query().render(variant);
            if (query.contains("now()") || query.matches("(?s).*\\bv\\d+_\\d.*")) {
                continue;
            }
            try (PreparedStatement select = reader.prepareStatement(onCluster(query))) {
                Answer shown = read(select, view.types());
                Answer right = oracle.read(view.name(variant), view.types());
                if (!shown.equals(right)
                        && (shown.errors().isEmpty() || right.errors().isEmpty())) {
                    return Optional.of(new Outcome.Failed("one-off rows", query + " gave " + shown + ", not " + right));
                }
            }
        }
        return Optional.empty();
    }

    /** Each statement's rows or count, up to the SQLSTATE of one that fails. Parameters and results are binary from the start. */
    private List<Object> transaction(Connection connection, List<String> statements, UnaryOperator<String> dialect)
            throws SQLException {
        List<Object> outcomes = new ArrayList<>();
        execute(connection, "BEGIN");
        for (String sql : statements) {
            Matcher key = KEY.matcher(sql);
            try (PreparedStatement write = connection.prepareStatement(dialect.apply(key.replaceFirst("?")))) {
                write.unwrap(PGStatement.class).setPrepareThreshold(-1);
                if (key.reset().find()) {
                    write.setInt(1, Integer.parseInt(key.group()));
                }
                outcomes.add(
                        write.execute() ? Answer.of(rows(write.getResultSet()), List.of()) : write.getUpdateCount());
            } catch (SQLException refusal) {
                outcomes.add(refusal.getSQLState());
                execute(connection, "ROLLBACK");
                return outcomes;
            }
        }
        execute(connection, "COMMIT");
        return outcomes;
    }

    /** It also sets the oracle's time to that of the answer. */
    private Answer read(PreparedStatement select, List<Type> types) throws SQLException {
        try (ResultSet result = select.executeQuery()) {
            PGResultSetMetaData columns = result.getMetaData().unwrap(PGResultSetMetaData.class);
            binaryReads += columns.getFormat(1);
            Matcher time = TIME.matcher(setting(reader, "freshet.frontier"));
            if (time.find()) {
                oracle.setTime(Instant.EPOCH.plus(Long.parseLong(time.group(1)), ChronoUnit.MICROS));
            }
            return Answer.of(rows(result), types);
        } catch (SQLException failure) {
            if (!failure.getSQLState().startsWith("2")) {
                throw failure;
            }
            return new Answer(List.of(), Set.of(failure.getSQLState()));
        }
    }

    /** The driver writes a value that came in binary in a way of its own, so each is put back in PostgreSQL's. */
    private static List<List<String>> rows(ResultSet result) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                String name = result.getMetaData().getColumnTypeName(i);
                SqlType element = SqlType.named(name.replaceFirst("^_", ""), List.of());
                ValueType type = ValueType.of(name.startsWith("_") ? element.array() : element);
                row.add(
                        result.getObject(i) == null
                                ? null
                                : type.format(
                                        name.equals("bytea")
                                                ? Datum.of(result.getBytes(i))
                                                : type.parse(result.getString(i))));
            }
            rows.add(row);
        }
        return rows;
    }

    private static String setting(Connection connection, String name) throws SQLException {
        return connection.unwrap(PGConnection.class).getParameterStatus(name);
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(onCluster(sql));
        }
    }

    private static String onCluster(String sql) {
        return sql.replaceAll("\\bs\\.t(?=\\d)", TABLES);
    }

    @Override
    public void close() throws SQLException {
        try (writer;
                reader) {
            execute(writer, "DROP TABLE IF EXISTS s.t0, s.t1, s.t2 CASCADE");
        }
    }
}
