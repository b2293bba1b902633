package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Alterations.alter;

import io.freshet.e2e.postgres.UpstreamTable.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws one table's shape in PostgreSQL, and the statements that make it, publish it and write to it. */
final class RandomTable {
    /** What a publication names. */
    enum Scope {
        ALL_TABLES,
        SCHEMA,
        TABLES
    }

    enum Shape {
        KEYED,
        /** It has no TOAST table, so its rewrites leave less evidence. */
        FIXED_WIDTH,
        UNIQUE_INDEX,
        DUPLICATES,
        PARTITIONED,
        PARENT
    }

    private final SplittableRandom random;
    private final String prefix;
    private final Scope scope;
    final Shape shape;
    final String mood;
    final RandomValues values;
    private int names;

    RandomTable(SplittableRandom random, String prefix, Scope scope) {
        this.random = random;
        this.prefix = prefix;
        this.scope = scope;
        this.shape = Shape.values()[random.nextInt(Shape.values().length)];
        this.mood = prefix + "mood";
        this.values = new RandomValues(random, mood, shape == Shape.FIXED_WIDTH);
    }

    List<String> createType() {
        return List.of("CREATE TYPE " + mood + " AS ENUM ('low', 'high', 'mid')");
    }

    List<String> create(String table) {
        String key = switch (shape) {
            case UNIQUE_INDEX -> "id int NOT NULL";
            case DUPLICATES -> "id int";
            case KEYED, FIXED_WIDTH, PARTITIONED, PARENT -> "id int PRIMARY KEY";
        };
        String columns = Stream.of(key, "x int", "y int", "a " + values.type(), "b " + values.type())
                .collect(Collectors.joining(", "));
        List<String> statements = new ArrayList<>(List.of("CREATE TABLE %s (%s)%s"
                .formatted(table, columns, shape == Shape.PARTITIONED ? " PARTITION BY RANGE (id)" : "")));
        statements.addAll(
                switch (shape) {
                    case UNIQUE_INDEX -> {
                        String index = newName("i");
                        yield List.of(
                                "CREATE UNIQUE INDEX %s ON %s (id)".formatted(index, table),
                                alter(table, "REPLICA IDENTITY USING INDEX " + index));
                    }
                    case DUPLICATES -> List.of(alter(table, "REPLICA IDENTITY FULL"));
                    case PARTITIONED ->
                        List.of(
                                "CREATE TABLE %s PARTITION OF %s FOR VALUES FROM (0) TO (10)"
                                        .formatted(newName("p"), table),
                                "CREATE TABLE %srest PARTITION OF %s DEFAULT".formatted(newName("p"), table));
                    case PARENT -> createChild(newName("k"), table);
                    case KEYED, FIXED_WIDTH -> List.<String>of();
                });
        statements.addAll(publish(table));
        return statements;
    }

    /** Published with {@code ONLY}, so that each child has an entry of its own making. */
    List<String> publish(String table) {
        return scope == Scope.TABLES ? List.of("ALTER PUBLICATION freshet ADD TABLE ONLY " + table) : List.of();
    }

    boolean hasMembers() {
        return shape == Shape.PARTITIONED || shape == Shape.PARENT;
    }

    String insert(UpstreamTable table, String into, int first, int count) {
        return "INSERT INTO %s (%s) SELECT %s, %s FROM generate_series(%d, %d) i ON CONFLICT DO NOTHING"
                .formatted(
                        into,
                        table.columns().stream().map(Column::name).collect(Collectors.joining(", ")),
                        shape == Shape.DUPLICATES ? "i / 2 * 2" : "i",
                        table.others().stream()
                                .map(column -> values.value(column.type()))
                                .collect(Collectors.joining(", ")),
                        first,
                        first + count - 1)
                .replace(",  FROM", " FROM");
    }

    String write(UpstreamTable table) {
        String target = table.members().isEmpty() || random.nextBoolean() ? table.name() : values.pick(table.members());
        String some = "%s %% %d = %d".formatted(table.key(), random.nextInt(2, 5), random.nextInt(2));
        Column column = values.pick(table.columns());
        return switch (random.nextInt(12)) {
            case 0, 1, 2 ->
                column.number() == 1
                        ? "UPDATE %1$s SET %2$s = %2$s + %3$d WHERE %4$s"
                                .formatted(target, table.key(), random.nextInt(1, 99) * 100, some)
                        : "UPDATE %s SET %s = %s WHERE %s"
                                .formatted(target, column.name(), values.value(column.type()), some);
            case 3 -> "DELETE FROM %s WHERE %s".formatted(target, some);
            case 4 -> "DELETE FROM ONLY %1$s WHERE ctid = (SELECT min(ctid) FROM ONLY %1$s)".formatted(target);
            // Enough for the server to spill it before it commits.
            case 5 -> insert(table, table.name(), 100, 600).replace(RandomValues.TOASTED, "'long'");
            default ->
                insert(
                        table,
                        shape == Shape.PARTITIONED ? table.name() : target,
                        random.nextInt(60),
                        random.nextInt(1, 8));
        };
    }

    /** What takes the table's changes out of the stream, and what puts them back. */
    List<String> absence(UpstreamTable table) {
        String name = table.name();
        if (scope == Scope.TABLES) {
            return List.of(
                    "ALTER PUBLICATION freshet DROP TABLE ONLY " + name,
                    publish(name).getFirst());
        }
        return scope == Scope.SCHEMA && shape != Shape.PARTITIONED && random.nextBoolean()
                ? List.of(alter(name, "SET SCHEMA away"), alter(name, "SET SCHEMA public"))
                : List.of(alter(name, "SET UNLOGGED"), alter(name, "SET LOGGED"));
    }

    List<String> createChild(String child, String parent) {
        return Stream.concat(
                        Stream.of(
                                "CREATE TABLE %s (own%d int) INHERITS (%s)".formatted(child, names, parent),
                                alter(child, "REPLICA IDENTITY FULL")),
                        publish(child).stream())
                .toList();
    }

    String newName(String kind) {
        return prefix + kind + newNumber();
    }

    /** One that no name has had. */
    int newNumber() {
        return names++;
    }
}
