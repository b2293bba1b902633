package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Random reads of indexed views, of a tenant's plain view and of followed tables, against PostgreSQL, while rows change. Half are in a
 * transaction that began before the last change. In a query, {@code @} stands before a relation's name.
 */
@Timeout(400)
class ReadPathsTest {
    private static final int ROWS = 30_000;
    private static final List<String> COLUMNS =
            List.of("id", "owner", "n", "amount", "ratio", "name", "code", "at", "day");

    /** A value for each column, from a number {@code i}. */
    private static final List<String> VALUES = List.of(
            "i",
            "nullif(i * 7 % 3001, 5)",
            "nullif(i * 31 % 97 - 3, 8)",
            "CASE i % 41 WHEN 0 THEN 'NaN' WHEN 1 THEN NULL ELSE (i % 301 - 150) / 4::numeric(4, 2) END::numeric(8, 2)",
            "CASE i % 37 WHEN 0 THEN 'NaN' WHEN 1 THEN NULL WHEN 2 THEN '-Infinity' ELSE (i % 211 - 100) / 8.0::float8 END",
            "(ARRAY['a', 'B', 'é', 'Z z', '_b', repeat('x', 130), NULL])[1 + i % 7] || i % 53",
            "('c' || i % 499)::varchar(8)",
            "timestamptz '2026-01-01 00:00Z' + i * 17 % 5003 * interval '90.5 s'",
            "date '2026-01-01' + (i % 29)::int");

    private static final List<List<String>> INDEXES = List.of(
            List.of("at"),
            List.of("n", "at DESC"),
            List.of("name", "amount"),
            List.of("ratio DESC NULLS LAST", "id"),
            List.of("day", "code", "id"),
            List.of("amount NULLS FIRST"));

    private Random random = new Random(0);

    @ParameterizedTest
    @CsvSource({"1, 1000MB, false", "2, 1MB, true"})
    void everyPathGivesWhatPostgresDoes(int seed, String memory, boolean icu) throws SQLException {
        random = new Random(seed);
        String name = "paths" + seed;
        Following source = Following.inEnglish(name, Following.shared(0), icu);
        source.write(
                "CREATE TABLE items (id bigint PRIMARY KEY, owner int, n smallint, amount numeric(8, 2), ratio float8, name text, code varchar(8), at timestamptz, day date)",
                "INSERT INTO items SELECT %s FROM generate_series(1, %d) i".formatted(String.join(", ", VALUES), ROWS),
                "CREATE TABLE owners AS SELECT i AS id, 'c' || i % 499 AS code, i % 7 AS rank FROM generate_series(1, 2900) i",
                "ALTER TABLE owners ADD PRIMARY KEY (id)",
                "CREATE TABLE visits AS SELECT DISTINCT day, code, at, id % 2 = 0 AS even FROM items",
                "ALTER TABLE visits ADD PRIMARY KEY (code, day, even, at)",
                "CREATE TABLE prices (amount numeric(8, 2), code char(5), n int, PRIMARY KEY (amount, code)) PARTITION BY RANGE (amount)",
                "CREATE TABLE low_prices PARTITION OF prices FOR VALUES FROM (0) TO (800)",
                "CREATE TABLE high_prices PARTITION OF prices FOR VALUES FROM (800) TO (5000)",
                "CREATE TABLE rare_prices PARTITION OF prices DEFAULT",
                "INSERT INTO prices SELECT i / 4.0, 'c' || i % 50, i FROM generate_series(1, 20000) i UNION SELECT 'NaN', '', 0",
                "CREATE VIEW mine WITH (security_barrier) AS SELECT * FROM items WHERE n <> 4");
        try (TestCluster cluster = TestCluster.start(List.of(), "--set=storage.memory_bytes=" + memory);
                Connection freshet = cluster.connect(1);
                Connection earlier = cluster.connect(1);
                Connection postgres = source.connect(source.primary);
                Connection postgresEarlier = source.connect(source.primary)) {
            run(freshet, source.servers.createSource(name));
            Stream.of("items", "owners", "visits")
                    .forEach(table ->
                            run(freshet, "CREATE MATERIALIZED VIEW %s AS TABLE %s.%s".formatted(table, name, table)));
            run(freshet, "CREATE VIEW mine WITH (security_barrier) AS SELECT * FROM items WHERE n <> 4");
            run(
                    freshet,
                    "CREATE VIEW %s_mine WITH (security_barrier) AS SELECT * FROM %s.items WHERE n <> 4"
                            .formatted(name, name));
            INDEXES.forEach(keys -> run(freshet, "CREATE INDEX ON items (" + String.join(", ", keys) + ")"));
            Stream.of(freshet, earlier, postgres, postgresEarlier).forEach(each -> run(each, "SET TimeZone = 'UTC'"));
            StringBuilder plans = new StringBuilder();
            for (int round = 0; round < 12; round++) {
                run(earlier, "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'");
                Stream.of(earlier, postgresEarlier)
                        .forEach(each -> run(
                                each, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM items"));
                change(source, round);
                run(freshet, "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'");
                for (int i = 0; i < 60; i++) {
                    String query = randomQuery();
                    String ours = random.nextInt(3) == 0
                            ? query.replace("@mine", name + "_mine").replace("@", name + ".")
                            : query.replace("@", "");
                    assertThat(run(i % 2 == 0 ? freshet : earlier, ours))
                            .as(ours)
                            .isEqualTo(run(i % 2 == 0 ? postgres : postgresEarlier, query.replace("@", "")));
                    plans.append(run(freshet, "EXPLAIN " + ours));
                }
                Stream.of(earlier, postgresEarlier).forEach(each -> run(each, "COMMIT"));
            }
            assertThat(plans)
                    .contains(
                            "using index",
                            "backwards",
                            "automatic hash index",
                            "by its count",
                            "by its primary key at a replica",
                            "is among");
            findsRowsByOtherKeys(source, name, freshet, postgres);
            run(freshet, "DROP SOURCE " + name + " CASCADE");
        }
    }

    private void findsRowsByOtherKeys(Following source, String name, Connection freshet, Connection postgres) {
        run(freshet, "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'");
        Stream.of(freshet, postgres)
                .forEach(each ->
                        run(each, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM items"));
        source.write("UPDATE prices SET amount = 0 WHERE amount = 2.5", "DELETE FROM prices WHERE amount = 700");
        for (String key : List.of(
                "2.5, 'c10'",
                "2.501, 'c10'",
                "0, 'c10'",
                "700, 'c0  '",
                "5000, 'c0'",
                "900.250, 'c1'",
                "1e30, 'too long'",
                "'NaN', ''")) {
            String query = "SELECT * FROM @prices WHERE (amount, code) = (" + key + ")";
            assertThat(run(freshet, query.replace("@", name + ".")))
                    .as(query)
                    .isEqualTo(run(postgres, query.replace("@", "")));
            assertThat(run(freshet, "EXPLAIN " + query.replace("@", name + ".")).toString())
                    .contains("by its primary key");
        }
        Stream.of(freshet, postgres).forEach(each -> run(each, "COMMIT"));
    }

    private void change(Following source, int round) {
        int share = round % 4 == 0 ? 3 : 50;
        source.write(
                "UPDATE items SET (n, at, owner) = (SELECT %s, %s, %s FROM (SELECT id + %d AS i) moved) WHERE id %% %d = %d"
                        .formatted(
                                VALUES.get(2), VALUES.get(7), VALUES.get(1), round + 1, share, random.nextInt(share)),
                "DELETE FROM items WHERE id %% 101 = %d".formatted(round),
                "INSERT INTO items SELECT %s FROM generate_series(%d, %d) i"
                        .formatted(String.join(", ", VALUES), ROWS + 300 * round + 1, ROWS + 300 * round + 300),
                "UPDATE owners SET rank = rank + 1 WHERE id %% 5 = %d".formatted(round % 5));
    }

    private String randomQuery() {
        List<String> index = pick(INDEXES);
        int fixed = random.nextInt(index.size());
        List<String> keys = index.stream().map(key -> key.replaceAll(" .*", "")).toList();
        StringJoiner where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
        keys.subList(0, fixed).forEach(column -> where.add(equality(column)));
        List<String> rest = keys.subList(fixed, keys.size());
        switch (random.nextInt(5)) {
            case 0 -> where.add(test(rest.getFirst()));
            case 1 ->
                where.add("(%s, id) %s (%s, %s)"
                        .formatted(
                                String.join(", ", rest),
                                pick(List.of("<", "<=", ">", ">=")),
                                rest.stream().map(this::value).collect(Collectors.joining(", ")),
                                value("id")));
            case 2 -> where.add(test(pick(COLUMNS)));
            default -> {}
        }
        String direction = pick(List.of("", " DESC", " DESC NULLS LAST", " NULLS FIRST"));
        String order = rest.stream()
                .map(column -> column + direction)
                .collect(Collectors.joining(", ", " ORDER BY ", ", id DESC"));
        String page = order + " LIMIT " + random.nextInt(30) + " OFFSET " + pick(List.of(0, 0, 3, 700));
        String from = " FROM @" + pick(List.of("items", "items", "mine")) + where;
        String few = "(SELECT * FROM @items WHERE " + equality(pick(List.of("id", "owner"))) + ") i";
        return switch (random.nextInt(12)) {
            case 0 -> "SELECT min(%1$s), max(%1$s)".formatted(rest.getFirst()) + from;
            case 1 -> "SELECT count(*)" + from;
            case 2 -> "SELECT count(*), sum(id), max(name)" + from;
            case 3 ->
                "SELECT * FROM @items WHERE " + equality(pick(List.of("id", "id", "owner", "code"))) + " ORDER BY id";
            case 4 ->
                "SELECT i.id, o.* FROM %s %s JOIN @owners o ON %s ORDER BY 1, 2"
                        .formatted(
                                few,
                                pick(List.of("", "LEFT")),
                                pick(List.of("o.id = i.owner", "o.code = i.code AND o.rank > 2")));
            case 5 ->
                "SELECT o.id, count(i.id) FROM @owners o LEFT JOIN @mine i ON i.owner = o.id WHERE o.id IN (%s, %s) GROUP BY 1 ORDER BY 1"
                        .formatted(value("owner"), value("owner"));
            case 6 ->
                "SELECT id FROM %s WHERE %s EXISTS (SELECT FROM @visits v WHERE (v.code, v.day, v.at, v.even) = (i.code, i.day, i.at, true)) ORDER BY 1"
                        .formatted(few, pick(List.of("", "NOT")));
            case 7 ->
                "SELECT p.id, o.rank FROM (SELECT *" + from + page + ") p, @owners o WHERE o.id = p.owner ORDER BY 1";
            // The view hides the rows on which this would fail.
            case 8 -> "SELECT id FROM @mine WHERE 100 / (n - 4) > 20 AND " + test(rest.getFirst()) + page;
            default -> "SELECT *" + from + page;
        };
    }

    private String equality(String column) {
        return switch (random.nextInt(6)) {
            case 0 -> "%s IN (%s, %s, NULL)".formatted(column, value(column), value(column));
            case 1 -> "%s = ANY (ARRAY[%s, %s])".formatted(column, value(column), value(column));
            default -> column + " = " + value(column);
        };
    }

    private String test(String column) {
        return switch (random.nextInt(7)) {
            case 0 -> column + pick(List.of(" IS NULL", " IS NOT NULL"));
            case 1 -> equality(column);
            case 2 -> "%s BETWEEN %s AND %s".formatted(column, value(column), value(column));
            case 3 -> "(%1$s < %2$s OR %1$s > %3$s)".formatted(column, value(column), value(column));
            case 4 -> column.equals("name") ? "name COLLATE \"C\" > " + value(column) : "name LIKE '%1'";
            default -> column + pick(List.of(" < ", " <= ", " > ", " >= ", " IS NOT DISTINCT FROM ")) + value(column);
        };
    }

    /** Now and then in another type, which may lie between the column's values or beyond them. */
    private String value(String column) {
        String value =
                "(" + VALUES.get(COLUMNS.indexOf(column)).replaceAll("\\bi\\b", Integer.toString(random.nextInt(ROWS)))
                        + ")";
        return random.nextInt(5) > 0
                ? value
                : switch (column) {
                    case "id", "owner", "n" ->
                        pick(List.of(value + " + 0.5", value + "::bigint + 4294967296", value + "::numeric"));
                    case "amount" -> pick(List.of(value + " * 1.000", value + " + 0.001"));
                    case "ratio" -> value + "::real";
                    case "at" -> value + "::date";
                    case "day" -> value + " + interval '12 h'";
                    default -> value + "::text";
                };
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** The rows in the order that they come in. */
    private static List<String> run(Connection connection, String sql) {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            boolean hasRows = statement.execute(sql);
            for (ResultSet row = statement.getResultSet(); hasRows && row.next(); ) {
                StringJoiner values = new StringJoiner("|");
                for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
                    values.add(row.getString(i));
                }
                rows.add(values.toString());
            }
        } catch (SQLException e) {
            throw new IllegalStateException(sql + ": " + e.getSQLState() + " " + e.getMessage(), e);
        }
        return rows;
    }
}
