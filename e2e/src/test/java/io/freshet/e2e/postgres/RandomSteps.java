package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Alterations.alter;
import static io.freshet.e2e.postgres.Alterations.join;
import static io.freshet.e2e.postgres.Alterations.rename;
import static io.freshet.e2e.postgres.Alterations.retype;

import io.freshet.e2e.postgres.UpstreamTable.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws what is done to one table in PostgreSQL: writes, DDL, and DDL that is undone with writes in between. */
final class RandomSteps {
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

    /**
     * Some statements, of which PostgreSQL may refuse any.
     *
     * @param reusesName whether a name passes to another table or column. Which of them a view reads from then on depends on
     *     when Freshet looks, so the views are compared before anything else is done.
     * @param undo what puts the table back in the publication, after the views have been compared without it
     */
    record Step(String kind, List<String> statements, boolean reusesName, List<String> undo) {}

    private final SplittableRandom random;
    private final String prefix;
    private final Scope scope;
    private final Shape shape;
    private final String mood;
    private final RandomValues values;
    private int names;

    RandomSteps(SplittableRandom random, String prefix, Scope scope) {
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

    /** A member with the row -1 comes and goes unwritten. For just as long, the other table has that row too. */
    Step visit(UpstreamTable table, String other) {
        String visitor = newName("visitor");
        String name = table.name();
        return step(
                "member visits",
                "CREATE TABLE away.%s (LIKE %s INCLUDING ALL); %s"
                        .formatted(visitor, name, insert(table, visitor, -1, 1)),
                join(name, visitor, shape == Shape.PARENT, "FOR VALUES FROM (-1) TO (0)")
                        + "; INSERT INTO %s SELECT %s, 'visitor' FROM %s".formatted(other, table.key(), visitor),
                "SELECT pg_sleep(0.3)",
                "DELETE FROM %s WHERE id = -1; DROP TABLE %s".formatted(other, visitor));
    }

    Step next(UpstreamTable table) {
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> step("write", write(table), write(table));
            case 3, 4, 5 ->
                table.others().isEmpty() ? addColumn(table) : changeColumn(table, values.pick(table.others()));
            case 6, 7 -> changeTable(table);
            case 8 -> hasMembers() ? changeMembers(table) : changeTable(table);
            default -> changeLabels(table);
        };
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

    private String write(UpstreamTable table) {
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

    private Step addColumn(UpstreamTable table) {
        String type = values.type();
        String initial = switch (random.nextInt(3)) {
            case 0 -> "";
            case 1 -> " DEFAULT " + values.constant(type);
            default -> " DEFAULT CASE WHEN random() < 2 THEN " + values.constant(type) + " END";
        };
        String name = "c" + names++;
        return step(
                "add column",
                alter(table.name(), "ADD " + name + " " + type + initial),
                write(table),
                "UPDATE %s SET %s = %s WHERE %s %% 3 = 0"
                        .formatted(table.name(), name, values.value(type), table.key()));
    }

    private Step changeColumn(UpstreamTable table, Column column) {
        String name = table.name();
        String other = "c" + names++;
        List<Column> pair =
                table.others().stream().filter(each -> each.number() <= 3).toList();
        String swap = pair.size() < 2
                ? "SELECT"
                : String.join(
                        "; ",
                        rename(name, pair.get(0).name(), other),
                        rename(name, pair.get(1).name(), pair.get(0).name()),
                        rename(name, other, pair.get(1).name()));
        String fill = "UPDATE %s SET %s = %s".formatted(name, other, values.value(column.type()));
        return switch (random.nextInt(14)) {
            case 0, 1 -> addColumn(table);
            case 2 -> step("drop column", write(table), alter(name, "DROP " + column.name()));
            case 3 ->
                step(
                        "rename column",
                        write(table),
                        rename(name, values.pick(table.columns()).name(), other));
            case 4 -> step("swap columns", write(table), swap, write(table));
            case 5 -> step("swap columns and back", swap, write(table), swap);
            case 6 ->
                step(
                        "short-lived column",
                        alter(name, "ADD " + other + " " + column.type()),
                        fill,
                        alter(name, "DROP " + other));
            case 7 ->
                new Step(
                        "replace column",
                        List.of(
                                alter(name, "ADD " + other + " " + column.type()),
                                fill,
                                alter(name, "DROP " + column.name()),
                                rename(name, other, column.name())),
                        true,
                        List.of());
            case 8, 9 -> step("retype", write(table), retype(name, column, RandomValues.widened(column.type())));
            case 10 ->
                step(
                        "retype and back",
                        retype(name, column, RandomValues.widened(column.type())),
                        write(table),
                        retype(name, column, column.type()));
            case 11 ->
                step(
                        "rewrite values",
                        alter(
                                name,
                                "ALTER %s TYPE %s USING %s"
                                        .formatted(column.name(), column.type(), values.constant(column.type()))),
                        write(table));
            case 12 ->
                step(
                        "change collation",
                        alter(
                                name,
                                "ALTER %s TYPE %s COLLATE \"%s\""
                                        .formatted(
                                                column.name(), column.type(), values.pick(List.of("C", "en-x-icu")))),
                        write(table));
            default -> step("retype to text", retype(name, column, "text"));
        };
    }

    private Step changeTable(UpstreamTable table) {
        String name = table.name();
        String dropKey =
                "DO $$ BEGIN EXECUTE (SELECT 'ALTER TABLE %1$s DROP CONSTRAINT ' || conname FROM pg_constraint WHERE conrelid = '%1$s'::regclass AND contype = 'p'); END $$"
                        .formatted(name);
        List<String> absence = absence(table);
        return switch (random.nextInt(14)) {
            case 0 -> step("truncate", write(table), "TRUNCATE " + name, write(table));
            case 1 -> step("vacuum full", write(table), "VACUUM FULL " + name, write(table));
            case 2 -> step("rename table", write(table), alter(name, "RENAME TO " + newName("t")));
            case 3 -> step("widen key", alter(name, "ALTER " + table.key() + " TYPE bigint"), write(table));
            case 4 -> {
                String added = "c" + names++;
                yield step(
                        "other key",
                        dropKey + "; "
                                + alter(
                                        name,
                                        "ADD %s int NOT NULL DEFAULT 1, ADD PRIMARY KEY (%s, %1$s)"
                                                .formatted(added, table.key())),
                        write(table));
            }
            case 5 ->
                shape == Shape.PARTITIONED
                        ? step("index", "CREATE INDEX ON %s (%s)".formatted(name, table.key()), write(table))
                        : step(
                                "no key for a while",
                                dropKey + "; " + alter(name, "REPLICA IDENTITY FULL"),
                                write(table),
                                write(table),
                                alter(name, "ADD PRIMARY KEY (" + table.key() + ")"));
            case 6 -> step("full identity", alter(name, "REPLICA IDENTITY FULL"), write(table));
            case 7, 8 -> step("absent for a while", absence.get(0), write(table), absence.get(1));
            case 9 ->
                step(
                        "absent and truncated",
                        absence.get(0),
                        write(table),
                        absence.get(1),
                        "TRUNCATE " + name,
                        absence.get(0),
                        write(table),
                        absence.get(1));
            case 10 ->
                step(
                        "absent, then truncated",
                        absence.get(0),
                        write(table),
                        absence.get(1),
                        "TRUNCATE " + name,
                        write(table));
            case 11 -> new Step("absent", List.of(absence.get(0), write(table)), true, List.of(absence.get(1)));
            case 12 ->
                new Step(
                        "make again",
                        List.of(
                                "DROP TABLE " + name + " CASCADE",
                                String.join("; ", create(name)),
                                "INSERT INTO " + name + " VALUES (1, 2, 3)"),
                        true,
                        List.of());
            default ->
                step(
                        "savepoint",
                        "BEGIN; %s; SAVEPOINT s; %s; %s; ROLLBACK TO s; %s; COMMIT"
                                .formatted(
                                        write(table),
                                        alter(name, "ADD undone int DEFAULT 1"),
                                        insert(table, name, 1000, 600).replace(RandomValues.TOASTED, "'long'"),
                                        write(table)));
        };
    }

    /** What takes the table's changes out of the stream, and what puts them back. */
    private List<String> absence(UpstreamTable table) {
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

    private Step changeMembers(UpstreamTable table) {
        String name = table.name();
        String added = newName(shape == Shape.PARENT ? "k" : "p");
        int first = 10_000 * ++names;
        String bounds = "FOR VALUES FROM (%d) TO (%d)".formatted(first, first + 10);
        String create = shape == Shape.PARENT
                ? String.join("; ", createChild(added, name))
                : "CREATE TABLE %s PARTITION OF %s %s".formatted(added, name, bounds);
        String fill = insert(table, added, first, 4);
        String member = table.members().isEmpty() ? added : values.pick(table.members());
        String leave =
                shape == Shape.PARENT ? alter(member, "NO INHERIT " + name) : alter(name, "DETACH PARTITION " + member);
        String reversed = table.columns().reversed().stream()
                .map(column -> column.name() + " " + column.type() + (column.number() == 1 ? " PRIMARY KEY" : ""))
                .collect(Collectors.joining(", "));
        return switch (random.nextInt(8)) {
            case 0 -> step("new member", create, fill);
            case 1 -> step("short-lived member", create, fill, "DROP TABLE " + added);
            case 2 -> step("new member, truncated", create, fill, "TRUNCATE " + added);
            case 3 -> step("drop member", write(table), "DROP TABLE " + member);
            case 4 -> step("member leaves", leave, write(table));
            case 5 -> step("truncate member", "TRUNCATE " + member, write(table));
            case 6 ->
                step(
                        "member leaves and returns",
                        leave,
                        "DELETE FROM %s WHERE %s %% 2 = 0".formatted(member, table.key()),
                        join(name, member, shape == Shape.PARENT, "FOR VALUES FROM (0) TO (10)"));
            default ->
                step(
                        "filled table joins",
                        "CREATE TABLE %s (%s)".formatted(added, reversed),
                        fill,
                        (shape == Shape.PARENT ? String.join("; ", publish(added)) + "; " : "")
                                + join(name, added, shape == Shape.PARENT, bounds),
                        insert(table, added, first + 4, 3));
        };
    }

    private Step changeLabels(UpstreamTable table) {
        String label = "l" + names++;
        String add =
                "ALTER TYPE %s ADD VALUE '%s'%s".formatted(mood, label, random.nextBoolean() ? " BEFORE 'high'" : "");
        String use = table.others().stream()
                .filter(column -> column.type().equals(mood))
                .findFirst()
                .map(column -> "UPDATE %s SET %s = '%s' WHERE %s %% 2 = 0"
                        .formatted(table.name(), column.name(), label, table.key()))
                .orElse("SELECT");
        String swap = String.join("; ", relabel("low", label), relabel("mid", "low"), relabel(label, "mid"));
        return switch (random.nextInt(5)) {
            case 0 -> step("add label", add + "; COMMIT", use);
            case 1 -> step("add label and rename it", add + "; COMMIT", use, relabel(label, label + "r"));
            case 2 -> step("rename label and back", relabel("low", label), use, relabel(label, "low"));
            case 3 -> step("swap labels", swap, write(table));
            default -> step("swap labels and back", swap, write(table), swap);
        };
    }

    private List<String> createChild(String child, String parent) {
        return Stream.concat(
                        Stream.of(
                                "CREATE TABLE %s (own%d int) INHERITS (%s)".formatted(child, names, parent),
                                alter(child, "REPLICA IDENTITY FULL")),
                        publish(child).stream())
                .toList();
    }

    private String newName(String kind) {
        return prefix + kind + names++;
    }

    private String relabel(String from, String to) {
        return "ALTER TYPE %s RENAME VALUE '%s' TO '%s'".formatted(mood, from, to);
    }

    private static Step step(String kind, String... statements) {
        return new Step(kind, List.of(statements), false, List.of());
    }
}
