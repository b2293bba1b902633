package io.freshet.e2e.postgres;

import io.freshet.e2e.postgres.UpstreamTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A view of a table that is being changed, and the query that PostgreSQL must answer alike. */
final class RandomView {
    final String name;
    /** The table is {@code %1$s}, under the alias {@code t}, and the table that nothing alters is {@code %2$s}. */
    private final String template;

    private final boolean only;
    private final String writtenTable;
    private long oid;
    /** Those that it uses, under the names that it was written with. */
    private List<Column> columns;
    /** The numbers of all that it could see. */
    private Set<Integer> known;

    RandomView(String name, UpstreamTable table, SplittableRandom random) {
        this.name = name;
        this.oid = table.oid();
        this.writtenTable = table.name();
        this.only = random.nextInt(5) == 0;
        this.known = table.columns().stream().map(Column::number).collect(Collectors.toCollection(HashSet::new));
        Column key = table.columns().getFirst();
        Column one = table.columns().get(random.nextInt(table.columns().size()));
        int kind = random.nextInt(8);
        this.columns = kind < 3
                ? table.columns()
                : kind == 3
                        ? List.of()
                        : kind == 4 ? Stream.of(key, one).distinct().toList() : List.of(one);
        this.template = switch (kind) {
            case 0, 1, 2 -> "SELECT * FROM %1$s t";
            case 3 -> "SELECT count(*) AS n FROM %1$s t";
            case 4 -> "SELECT t." + one.name() + " AS c, u.note FROM %1$s t JOIN %2$s u ON u.id = t." + key.name();
            case 5 -> "SELECT " + one.name() + " AS c, count(*) AS n FROM %1$s t GROUP BY 1";
            default ->
                "SELECT " + (one.isNumeric() ? "sum" : one.type().equals("int4range") ? "count" : "max") + "("
                        + one.name() + ") AS c FROM %1$s t";
        };
    }

    /** Its query in Freshet. */
    String query(String source, String other) {
        return template.formatted((only ? "ONLY " : "") + source + "." + writtenTable, source + "." + other);
    }

    /**
     * Its query in PostgreSQL, by what its names stand for now: the same table and columns if they are still there, and
     * otherwise those that have the names. Nothing if there are none, and the view must fail.
     */
    Optional<String> upstreamQuery(Connection upstream, String other) throws SQLException {
        UpstreamTable table = UpstreamTable.find(upstream, oid, writtenTable)
                .filter(UpstreamTable::published)
                .orElse(null);
        if (table == null) {
            return Optional.empty();
        }
        boolean same = table.oid() == oid;
        List<Column> now = new ArrayList<>();
        List<String> outputs = new ArrayList<>();
        for (Column written : columns) {
            Optional<Column> found = table.columns().stream()
                    .filter(column -> same && column.number() == written.number())
                    .findFirst()
                    .or(() -> table.columns().stream()
                            .filter(column ->
                                    column.name().equals(written.name()) && !(same && known.contains(column.number())))
                            .findFirst());
            if (found.isEmpty()) {
                return Optional.empty();
            }
            now.add(new Column(found.get().number(), written.name(), written.type()));
            outputs.add(found.get().name() + " AS " + written.name());
        }
        oid = table.oid();
        columns = now;
        known = Stream.concat(
                        same ? known.stream() : Stream.empty(), now.stream().map(Column::number))
                .collect(Collectors.toSet());
        return Optional.of(template.formatted(
                "(SELECT " + String.join(", ", outputs) + " FROM " + (only ? "ONLY " : "") + table.name() + ")",
                other));
    }
}
