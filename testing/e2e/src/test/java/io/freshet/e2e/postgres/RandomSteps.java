package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Alterations.alter;
import static io.freshet.e2e.postgres.Alterations.join;
import static io.freshet.e2e.postgres.Alterations.rename;
import static io.freshet.e2e.postgres.Alterations.retype;

import io.freshet.e2e.postgres.RandomTable.Shape;
import io.freshet.e2e.postgres.UpstreamTable.Column;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Draws what is done to one table in PostgreSQL: writes, DDL, and DDL that is undone with writes in between. */
final class RandomSteps {
    /**
     * Some statements, of which PostgreSQL may refuse any.
     *
     * @param reusesName whether a name passes to another table or column. Which of them a view reads from then on depends on
     *     when Freshet looks, so the views are compared before anything else is done.
     * @param undo what puts the table back in the publication, after the views have been compared without it
     */
    record Step(String kind, List<String> statements, boolean reusesName, List<String> undo) {}

    private final SplittableRandom random;
    private final RandomTable subject;
    private final Shape shape;
    private final String mood;
    private final RandomValues values;

    RandomSteps(SplittableRandom random, RandomTable subject) {
        this.random = random;
        this.subject = subject;
        this.shape = subject.shape;
        this.mood = subject.mood;
        this.values = subject.values;
    }

    /** A member with the row -1 comes and goes unwritten. For just as long, the other table has that row too. */
    Step visit(UpstreamTable table, String other) {
        String visitor = subject.newName("visitor");
        String name = table.name();
        return step(
                "member visits",
                "CREATE TABLE away.%s (LIKE %s INCLUDING ALL); %s"
                        .formatted(visitor, name, subject.insert(table, visitor, -1, 1)),
                join(name, visitor, shape == Shape.PARENT, "FOR VALUES FROM (-1) TO (0)")
                        + "; INSERT INTO %s SELECT %s, 'visitor' FROM %s".formatted(other, table.key(), visitor),
                "SELECT pg_sleep(0.3)",
                "DELETE FROM %s WHERE id = -1; DROP TABLE %s".formatted(other, visitor));
    }

    Step next(UpstreamTable table) {
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> step("write", subject.write(table), subject.write(table));
            case 3, 4, 5 ->
                table.others().isEmpty() ? addColumn(table) : changeColumn(table, values.pick(table.others()));
            case 6, 7 -> changeTable(table);
            case 8 -> subject.hasMembers() ? changeMembers(table) : changeTable(table);
            default -> changeLabels(table);
        };
    }

    /** Each leaves the table with an identity that Freshet can follow. */
    Step changeKey(UpstreamTable table) {
        String name = table.name();
        String key = table.key();
        String member = shape == Shape.PARTITIONED && !table.members().isEmpty() ? values.pick(table.members()) : name;
        String unkey = onEachLeaf(name, "REPLICA IDENTITY FULL") + "; " + dropKey(name);
        String rekey = alter(name, "ADD PRIMARY KEY (" + key + ")");
        String ownKeys = unkey + "; " + onEachLeaf(name, "ADD PRIMARY KEY (" + key + ")");
        String index = subject.newName("i");
        String added = "c" + subject.newNumber();
        String columns = table.columns().stream().map(Column::name).collect(Collectors.joining(", "));
        String twice = "INSERT INTO %1$s (%2$s) SELECT %2$s FROM ONLY %3$s WHERE %4$s %% 2 = 0"
                .formatted(name, columns, member, key);
        return switch (random.nextInt(shape == Shape.PARTITIONED ? 6 : 4)) {
            case 0 -> step("keys renumbered", unkey, "UPDATE %1$s SET %2$s = %2$s + 1".formatted(name, key), rekey);
            case 1 ->
                step(
                        "keys taken twice",
                        unkey,
                        twice,
                        "DELETE FROM ONLY %1$s a USING ONLY %1$s b WHERE a.%2$s = b.%2$s AND a.ctid < b.ctid"
                                .formatted(member, key),
                        rekey);
            case 2 ->
                step(
                        "other identity for a while",
                        alter(name, "ADD " + added + " int NOT NULL DEFAULT 1"),
                        "CREATE UNIQUE INDEX %s ON %s (%s, %s); %s"
                                .formatted(
                                        index,
                                        member,
                                        key,
                                        added,
                                        alter(member, "REPLICA IDENTITY USING INDEX " + index)),
                        subject.write(table),
                        alter(member, "REPLICA IDENTITY FULL") + "; DROP INDEX " + index);
            case 3 ->
                step(
                        "key's index made again",
                        subject.write(table),
                        "REINDEX TABLE CONCURRENTLY " + name,
                        subject.write(table));
            case 4 -> step("members get their own keys", ownKeys, subject.write(table));
            default ->
                step(
                        "member gets another key",
                        ownKeys,
                        alter(name, "ADD " + added + " serial") + "; SELECT pg_sleep(0.3)",
                        dropKey(member) + "; " + alter(member, "ADD PRIMARY KEY (" + added + ")"),
                        twice);
        };
    }

    private static String dropKey(String table) {
        return "DO $$ BEGIN EXECUTE (SELECT 'ALTER TABLE %1$s DROP CONSTRAINT ' || conname FROM pg_constraint WHERE conrelid = '%1$s'::regclass AND contype = 'p'); END $$"
                .formatted(table);
    }

    /** An ordinary table is its own only leaf. */
    private static String onEachLeaf(String table, String change) {
        return """
                DO $$ DECLARE leaf regclass; BEGIN FOR leaf IN SELECT oid FROM pg_class WHERE relkind = 'r' AND coalesce(pg_partition_root(oid), oid) = '%s'::regclass
                LOOP EXECUTE 'ALTER TABLE ' || leaf || ' %s'; END LOOP; END $$""".formatted(table, change);
    }

    private Step addColumn(UpstreamTable table) {
        String type = values.type();
        String initial = switch (random.nextInt(3)) {
            case 0 -> "";
            case 1 -> " DEFAULT " + values.constant(type);
            default -> " DEFAULT CASE WHEN random() < 2 THEN " + values.constant(type) + " END";
        };
        String name = "c" + subject.newNumber();
        return step(
                "add column",
                alter(table.name(), "ADD " + name + " " + type + initial),
                subject.write(table),
                "UPDATE %s SET %s = %s WHERE %s %% 3 = 0"
                        .formatted(table.name(), name, values.value(type), table.key()));
    }

    private Step changeColumn(UpstreamTable table, Column column) {
        String name = table.name();
        String other = "c" + subject.newNumber();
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
            case 2 -> step("drop column", subject.write(table), alter(name, "DROP " + column.name()));
            case 3 ->
                step(
                        "rename column",
                        subject.write(table),
                        rename(name, values.pick(table.columns()).name(), other));
            case 4 -> step("swap columns", subject.write(table), swap, subject.write(table));
            case 5 -> step("swap columns and back", swap, subject.write(table), swap);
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
            case 8, 9 ->
                step("retype", subject.write(table), retype(name, column, RandomValues.widened(column.type())));
            case 10 ->
                step(
                        "retype and back",
                        retype(name, column, RandomValues.widened(column.type())),
                        subject.write(table),
                        retype(name, column, column.type()));
            case 11 ->
                step(
                        "rewrite values",
                        alter(
                                name,
                                "ALTER %s TYPE %s USING %s"
                                        .formatted(column.name(), column.type(), values.constant(column.type()))),
                        subject.write(table));
            case 12 ->
                step(
                        "change collation",
                        alter(
                                name,
                                "ALTER %s TYPE %s COLLATE \"%s\""
                                        .formatted(
                                                column.name(), column.type(), values.pick(List.of("C", "en-x-icu")))),
                        subject.write(table));
            default -> step("retype to text", retype(name, column, "text"));
        };
    }

    private Step changeTable(UpstreamTable table) {
        String name = table.name();
        String dropKey = dropKey(name);
        List<String> absence = subject.absence(table);
        return switch (random.nextInt(14)) {
            case 0 -> step("truncate", subject.write(table), "TRUNCATE " + name, subject.write(table));
            case 1 -> step("vacuum full", subject.write(table), "VACUUM FULL " + name, subject.write(table));
            case 2 -> step("rename table", subject.write(table), alter(name, "RENAME TO " + subject.newName("t")));
            case 3 -> step("widen key", alter(name, "ALTER " + table.key() + " TYPE bigint"), subject.write(table));
            case 4 -> {
                String added = "c" + subject.newNumber();
                yield step(
                        "other key",
                        dropKey + "; "
                                + alter(
                                        name,
                                        "ADD %s int NOT NULL DEFAULT 1, ADD PRIMARY KEY (%s, %1$s)"
                                                .formatted(added, table.key())),
                        subject.write(table));
            }
            case 5 ->
                shape == Shape.PARTITIONED
                        ? step("index", "CREATE INDEX ON %s (%s)".formatted(name, table.key()), subject.write(table))
                        : step(
                                "no key for a while",
                                dropKey + "; " + alter(name, "REPLICA IDENTITY FULL"),
                                subject.write(table),
                                subject.write(table),
                                alter(name, "ADD PRIMARY KEY (" + table.key() + ")"));
            case 6 -> step("full identity", alter(name, "REPLICA IDENTITY FULL"), subject.write(table));
            case 7, 8 -> step("absent for a while", absence.get(0), subject.write(table), absence.get(1));
            case 9 ->
                step(
                        "absent and truncated",
                        absence.get(0),
                        subject.write(table),
                        absence.get(1),
                        "TRUNCATE " + name,
                        absence.get(0),
                        subject.write(table),
                        absence.get(1));
            case 10 ->
                step(
                        "absent, then truncated",
                        absence.get(0),
                        subject.write(table),
                        absence.get(1),
                        "TRUNCATE " + name,
                        subject.write(table));
            case 11 -> new Step("absent", List.of(absence.get(0), subject.write(table)), true, List.of(absence.get(1)));
            case 12 ->
                new Step(
                        "make again",
                        List.of(
                                "DROP TABLE " + name + " CASCADE",
                                String.join("; ", subject.create(name)),
                                "INSERT INTO " + name + " VALUES (1, 2, 3)"),
                        true,
                        List.of());
            default ->
                step(
                        "savepoint",
                        "BEGIN; %s; SAVEPOINT s; %s; %s; ROLLBACK TO s; %s; COMMIT"
                                .formatted(
                                        subject.write(table),
                                        alter(name, "ADD undone int DEFAULT 1"),
                                        subject.insert(table, name, 1000, 600).replace(RandomValues.TOASTED, "'long'"),
                                        subject.write(table)));
        };
    }

    private Step changeMembers(UpstreamTable table) {
        String name = table.name();
        String added = subject.newName(shape == Shape.PARENT ? "k" : "p");
        int first = 10_000 * (subject.newNumber() + 1);
        String bounds = "FOR VALUES FROM (%d) TO (%d)".formatted(first, first + 10);
        String create = shape == Shape.PARENT
                ? String.join("; ", subject.createChild(added, name))
                : "CREATE TABLE %s PARTITION OF %s %s".formatted(added, name, bounds);
        String fill = subject.insert(table, added, first, 4);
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
            case 3 -> step("drop member", subject.write(table), "DROP TABLE " + member);
            case 4 -> step("member leaves", leave, subject.write(table));
            case 5 -> step("truncate member", "TRUNCATE " + member, subject.write(table));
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
                        (shape == Shape.PARENT ? String.join("; ", subject.publish(added)) + "; " : "")
                                + join(name, added, shape == Shape.PARENT, bounds),
                        subject.insert(table, added, first + 4, 3));
        };
    }

    private Step changeLabels(UpstreamTable table) {
        String label = "l" + subject.newNumber();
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
            case 3 -> step("swap labels", swap, subject.write(table));
            default -> step("swap labels and back", swap, subject.write(table), swap);
        };
    }

    private String relabel(String from, String to) {
        return "ALTER TYPE %s RENAME VALUE '%s' TO '%s'".formatted(mood, from, to);
    }

    private static Step step(String kind, String... statements) {
        return new Step(kind, List.of(statements), false, List.of());
    }
}
