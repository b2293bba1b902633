package io.freshet.bench.verify;

import io.freshet.bench.data.Column;
import io.freshet.bench.data.Copy;
import io.freshet.bench.data.Firm;
import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB with every version of every row. Each table is a view of the versions that were current at a position
 * held in a session variable, so the workload's views run unchanged at any frontier. It keeps them in a file beside the
 * history, so its memory doesn't grow with the rows.
 */
public final class Oracle implements AutoCloseable {
    /** DuckDB's own average is a float. This one is cut after 10 places, so rounding it to fewer is exact. */
    private static final String EXACT_AVERAGE = """
            CREATE MACRO avg(x) AS
              CAST(CAST(sum(x) * 100 AS HUGEINT) * 100000000 // count(x) AS DECIMAL(27, 0)) * 0.0000000001""";

    private static final String TEXT_FORMAT =
            " (FORMAT csv, DELIMITER '\t', NULLSTR '\\N', HEADER false, AUTO_DETECT false)";

    private final Path file;
    private final DuckDBConnection database;

    /** Queries share the memory. One that runs out of it is tried again alone. */
    private final ReadWriteLock memory = new ReentrantReadWriteLock(true);

    public Oracle(Workload workload, History history) throws SQLException {
        this(workload, workload.views(), List.of(history));
    }

    /** The tables of a firm have the rows of these histories, and no others. */
    public Oracle(Workload workload, List<Workload.View> views, List<History> histories) throws SQLException {
        file = histories.getFirst().directory().resolve("oracle-" + UUID.randomUUID() + ".db");
        database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:" + file);
        try (Statement sql = database.createStatement()) {
            sql.execute("SET memory_limit = '3GB'");
            // Each thread needs some memory that can't be spilled.
            sql.execute("SET threads = " + Math.min(12, Runtime.getRuntime().availableProcessors()));
            sql.execute("SET GLOBAL integer_division = true");
            sql.execute(EXACT_AVERAGE);
            for (History history : histories) {
                load(sql, workload, history);
            }
            List<Copy> copies = histories.stream().map(History::copy).toList();
            List<Workload.View> unions = copies.getFirst().ofOneFirm() ? Firm.unions(copies) : List.of();
            for (Workload.View view :
                    Stream.concat(unions.stream(), views.stream()).toList()) {
                sql.execute("CREATE VIEW " + view.name() + " AS " + view.query());
            }
        }
    }

    /** Says how a sample differs from the recomputation, if it does. */
    public Optional<String> judge(Sample sample) throws SQLException {
        String from = sample.view() + Filter.where(sample.filter());
        Bag difference = switch (sample.rows()) {
            case Bag seen -> {
                Bag rest = seen.copy();
                rest.addAll(recompute(from, sample.frontier()), -1);
                yield rest;
            }
            case Seen.InFile(Path seen) -> differences(seen, from, sample.frontier());
        };
        return difference.distinctRows() == 0
                ? Optional.empty()
                : Optional.of("%s: %d rows are extra (+) or missing (-), such as %s"
                        .formatted(sample, difference.distinctRows(), difference.examples(4)));
    }

    @Override
    public void close() throws SQLException {
        database.close();
        try {
            Files.delete(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A source that the frontier lacks has no position, so its tables are empty. */
    public Bag recompute(String from, Frontier frontier) throws SQLException {
        return query("SELECT CAST(COLUMNS(*) AS VARCHAR) FROM " + from, frontier);
    }

    /** Up to 10,000 of the rows that a file has too often (positive) or too seldom. */
    private Bag differences(Path seen, String from, Frontier frontier) throws SQLException {
        Bag difference = new Bag();
        query("""
                SELECT sum(copies), line FROM (
                  SELECT line, 1 AS copies FROM read_csv(%s, columns = {line: 'VARCHAR'}, delim = '\1', quote = '',
                                                         header = false, auto_detect = false)
                  UNION ALL
                  SELECT concat_ws('\t', *COLUMNS(*)), -1
                  FROM (SELECT coalesce(CAST(COLUMNS(*) AS VARCHAR), '\\N') FROM %s))
                GROUP BY line HAVING sum(copies) <> 0 LIMIT 10000""".formatted(literal(seen), from), frontier)
                .forEach((row, _) -> difference.add(row.split("\t", 2)[1], Long.parseLong(row.split("\t", 2)[0])));
        return difference;
    }

    private Bag query(String query, Frontier frontier) throws SQLException {
        try {
            return query(query, frontier, memory.readLock());
        } catch (SQLException e) {
            if (!String.valueOf(e.getMessage()).contains("Out of Memory")) {
                throw e;
            }
            return query(query, frontier, memory.writeLock());
        }
    }

    private Bag query(String query, Frontier frontier, Lock share) throws SQLException {
        share.lock();
        try (Connection session = database.duplicate();
                Statement sql = session.createStatement()) {
            for (String source : frontier.sources()) {
                sql.execute("SET VARIABLE " + source + " = " + frontier.position(source) + "::BIGINT");
            }
            try (ResultSet rows = sql.executeQuery(query)) {
                return Bag.of(rows);
            }
        } finally {
            share.unlock();
        }
    }

    private static void load(Statement sql, Workload workload, History history) throws SQLException {
        history.flush();
        Copy copy = history.copy();
        createTables(sql, workload, copy);
        for (Table table : workload.tables()) {
            loadWrites(sql, table, copy, history.loadedFile(table), history.changedFile(table));
            if (table == Table.SHIPMENTS && !history.batchEdits().isEmpty()) {
                addBatch(sql, history);
            }
            makeVersions(sql, table, copy);
        }
        if (copy.borrows()) {
            createTables(sql, workload, copy.next());
            loadWrites(sql, Copy.BORROWED, copy.next(), null, history.borrowedFile());
            makeVersions(sql, Copy.BORROWED, copy.next());
        }
    }

    private static void createTables(Statement sql, Workload workload, Copy copy) throws SQLException {
        for (Source source : workload.sources()) {
            sql.execute("CREATE SCHEMA " + copy.source(source));
        }
        for (String table : workload.createTables()) {
            sql.execute(copy.sql(table));
        }
    }

    private static void loadWrites(Statement sql, Table table, Copy copy, @Nullable Path loaded, Path changed)
            throws SQLException {
        String name = copy.table(table);
        sql.execute("CREATE TABLE loaded AS FROM " + name);
        sql.execute("CREATE TABLE writes AS SELECT 0::BIGINT AS since, false AS deleted, * FROM " + name);
        if (loaded != null) {
            copy(sql, "loaded", loaded);
        }
        copy(sql, "writes", changed);
    }

    private static void addBatch(Statement sql, History history) throws SQLException {
        sql.execute("CREATE TABLE batch AS FROM loaded LIMIT 0");
        sql.execute("COPY batch FROM " + literal(history.batchFiles()) + TEXT_FORMAT);
        for (History.BatchEdit edit : history.batchEdits()) {
            sql.execute("INSERT INTO writes SELECT %d, %b, * REPLACE (weight_kg + %d AS weight_kg) FROM batch WHERE %s"
                    .formatted(edit.position(), edit.isDelete(), edit.addedKg(), edit.condition()));
        }
        sql.execute("DROP TABLE batch");
    }

    /** Turns what {@link #loadWrites} has loaded into the table's versions. */
    private static void makeVersions(Statement sql, Table table, Copy copy) throws SQLException {
        String name = copy.table(table);
        String versions = name.replace('.', '_');
        String columns = names(table.columns());
        // Most views read one region, and can skip the others' blocks.
        boolean hasRegion =
                table.columns().stream().anyMatch(column -> column.sqlName().equals("region"));
        sql.execute("""
                CREATE TABLE versions_of_%1$s AS FROM (
                  SELECT %2$s, 0::BIGINT AS since, coalesce(first, %4$d) AS until
                  FROM loaded LEFT JOIN (SELECT %3$s, min(since) AS first FROM writes GROUP BY ALL) USING (%3$s)
                  UNION ALL
                  SELECT %2$s, since, lead(since, 1, %4$d) OVER (PARTITION BY %3$s ORDER BY since) AS until FROM writes
                  QUALIFY NOT deleted)
                %5$s""".formatted(
                        versions, columns, names(table.key()), Long.MAX_VALUE, hasRegion ? "ORDER BY region" : ""));
        sql.execute("DROP TABLE loaded");
        sql.execute("DROP TABLE writes");
        sql.execute("DROP TABLE " + name);
        sql.execute("""
                CREATE VIEW %1$s AS SELECT %2$s FROM versions_of_%3$s
                WHERE since <= getvariable('%4$s') AND until > getvariable('%4$s')""".formatted(name, columns, versions, copy.source(table.source())));
    }

    private static void copy(Statement sql, String target, Path file) throws SQLException {
        if (Files.exists(file)) {
            sql.execute("COPY " + target + " FROM " + literal(file) + TEXT_FORMAT);
        }
    }

    private static String names(List<Column> columns) {
        return columns.stream().map(Column::sqlName).collect(Collectors.joining(", "));
    }

    private static String literal(Path path) {
        return "'" + path.toString().replace("'", "''") + "'";
    }
}
