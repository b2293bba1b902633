package io.freshet.pgcatalog;

import io.freshet.core.Check;
import io.freshet.expr.Resources;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The names, numbers and types of what PostgreSQL has built in, as {@code scripts/postgres-objects.sql} has read them. */
final class Facts {
    private static final Map<String, List<Fact>> TABLES = load();

    /** Some columns of a row, as text. Those that are NULL are left out. */
    record Fact(Map<String, String> values) {
        String text(String column) {
            return Check.notNull(values.get(column), column);
        }

        long number(String column) {
            return Long.parseLong(text(column));
        }

        boolean is(String column) {
            return text(column).equals("t");
        }

        long oid() {
            return number("oid");
        }

        List<Long> numbers(String column) {
            return Stream.of(text(column).split(" "))
                    .filter(word -> !word.isEmpty())
                    .map(Long::valueOf)
                    .toList();
        }

        Fact with(String column, Object value) {
            Map<String, String> changed = new HashMap<>(values);
            changed.put(column, value.toString());
            return new Fact(changed);
        }
    }

    private Facts() {}

    static List<Fact> of(String table) {
        return Check.notNull(TABLES.get(table), table);
    }

    static Map<Long, Fact> byOid(String table) {
        return of(table).stream().collect(Collectors.toUnmodifiableMap(Fact::oid, fact -> fact));
    }

    private static Map<String, List<Fact>> load() {
        Map<String, List<Fact>> tables = new HashMap<>();
        List<Fact> rows = new ArrayList<>();
        String[] columns = {};
        for (Iterator<String> lines =
                        Resources.lines(Facts.class, "postgres-objects.tsv").iterator();
                lines.hasNext(); ) {
            String line = lines.next();
            if (line.startsWith("# ")) {
                rows = new ArrayList<>();
                tables.put(line.substring(2), rows);
                columns = lines.next().split("\t", -1);
                continue;
            }
            String[] fields = line.split("\t", -1);
            Map<String, String> values = new HashMap<>();
            for (int i = 0; i < columns.length; i++) {
                if (!fields[i].equals("\\N")) {
                    values.put(columns[i], fields[i].intern());
                }
            }
            rows.add(new Fact(Map.copyOf(values)));
        }
        return tables;
    }
}
