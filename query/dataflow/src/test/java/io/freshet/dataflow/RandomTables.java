package io.freshet.dataflow;

import io.freshet.core.row.RowBatch;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three tables under random change, with few different values so that duplicates, ties and NULLs are common. */
final class RandomTables {
    static final String DEFINITIONS = List.of("a", "b", "c").stream()
            .map(name -> "CREATE TABLE s." + name + " (id integer PRIMARY KEY, k integer, v integer, t text, n numeric,"
                    + " m numeric(6, 2), big bigint, f float8, at timestamptz, span interval);")
            .collect(Collectors.joining());

    private static final String NULL = "null";

    private static final List<List<String>> CHOICES = List.of(
            List.of("0", "1", "1", "2", "3", "4", NULL),
            List.of("-2", "0", "1", "2", "3", "5", "5", "8", NULL),
            List.of("x", "y", "z", "", "a text that is longer than a tree's page holds", NULL),
            List.of("1", "1.0", "1.00", "2.5", "2.50", "-3", "123456789012345678901234.5", "0", NULL),
            List.of("1.00", "2.50", "-3.25", "99.99", NULL),
            List.of("9223372036854775807", "9223372036854775806", "-9223372036854775808", "1", "2", NULL),
            List.of("0.5", "1.25", "-2", "1024", NULL),
            List.of("1970-01-01 00:00:05+00", "1970-01-01 00:00:10+00", "1970-01-01 00:00:20+00", "infinity", NULL),
            List.of("1 day", "02:00:00", "1 mon", "00:00:03", NULL));

    /** Changes to one table, and the SQL that makes them. */
    record Changes(TableDef table, RowBatch rows, String sql) {}

    private final List<TableDef> tables;
    private final int maxRows;
    private final Random random;
    private final Map<TableDef, Map<Integer, List<String>>> contents = new HashMap<>();

    RandomTables(List<TableDef> tables, int maxRows, Random random) {
        this.maxRows = maxRows;
        this.tables = tables;
        this.random = random;
    }

    Changes next() {
        TableDef table = tables.get(random.nextInt(tables.size()));
        Map<Integer, List<String>> rows = contents.computeIfAbsent(table, _ -> new HashMap<>());
        RowBatch.Builder batch = RowBatch.builder();
        StringBuilder sql = new StringBuilder();
        boolean truncate = random.nextInt(25) == 0;
        int count = truncate ? maxRows : 1 + random.nextInt(maxRows * 3 / 4);
        for (int i = 0; i < count; i++) {
            int id = truncate ? i : random.nextInt(maxRows);
            List<String> before = rows.remove(id);
            if (before != null) {
                batch.add(-1, encode(table, before));
            }
            sql.append("DELETE FROM %s WHERE id = %d;".formatted(table.qualifiedName(), id));
            if (!truncate && (before == null || random.nextInt(3) > 0)) {
                List<String> after = changed(id, before);
                rows.put(id, after);
                batch.add(1, encode(table, after));
                sql.append("INSERT INTO %s VALUES (%s);".formatted(table.qualifiedName(), literals(after)));
            }
        }
        return new Changes(table, batch.build(), sql.toString());
    }

    /** What the table has now. */
    RowBatch rowsOf(TableDef table) {
        RowBatch.Builder batch = RowBatch.builder();
        contents.getOrDefault(table, Map.of()).values().forEach(row -> batch.add(1, encode(table, row)));
        return batch.build();
    }

    private List<String> changed(int id, List<String> before) {
        List<String> row = new ArrayList<>(List.of(Integer.toString(id)));
        for (List<String> choices : CHOICES) {
            boolean kept = before != null && random.nextInt(4) > 0;
            row.add(kept ? before.get(row.size()) : choices.get(random.nextInt(choices.size())));
        }
        return row;
    }

    private static String literals(List<String> row) {
        return row.stream()
                .map(value -> value.equals(NULL) ? value : "$$" + value + "$$")
                .collect(Collectors.joining(", "));
    }

    private static byte[] encode(TableDef table, List<String> row) {
        return Datum.toRow(IntStream.range(0, row.size())
                .mapToObj(i -> row.get(i).equals(NULL)
                        ? Datum.NULL
                        : ValueType.of(table.types().get(i)).parse(row.get(i)))
                .toList());
    }
}
