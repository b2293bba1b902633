package io.freshet.e2e.live;

import java.util.List;
import java.util.Random;

/** A made-up board of loads and of who may see them: its definitions, and random transactions and live queries. */
public final class Freight {
    public static final List<String> SOURCES = List.of("a", "b");

    public static final List<String> TABLES = List.of(
            "CREATE TABLE a.loads (id int PRIMARY KEY, desk int, late int, code text, x int, y int)",
            "CREATE TABLE a.desks (who text, desk int, note int, PRIMARY KEY (who, desk))",
            "CREATE TABLE b.seats (who text, desk int, note int, PRIMARY KEY (who, desk))",
            "CREATE TABLE b.teams (who text PRIMARY KEY, lead text)");

    /** In the order in which they can be made. */
    public static final List<String> VIEWS = List.of(
            "MATERIALIZED VIEW board AS SELECT * FROM a.loads",
            "MATERIALIZED VIEW twins AS SELECT desk, late % 3 AS late FROM a.loads",
            "MATERIALIZED VIEW seated AS SELECT who, desk FROM b.seats",
            "MATERIALIZED VIEW staffed AS SELECT l.* FROM a.loads l WHERE desk IN (SELECT desk FROM b.seats)",
            "VIEW anas AS SELECT * FROM board WHERE desk IN (SELECT desk FROM a.desks WHERE who = 'ana')");

    private static final int LOADS = 300;
    private static final int DESKS = 6;
    private static final List<String> PEOPLE = List.of("ana", "bo", "cy");

    private final Random random;

    public Freight(long seed) {
        random = new Random(seed);
    }

    /** Statements that fit any state of the source. */
    public String transaction(String source, int number) {
        if (source.equals("b")) {
            return random.nextInt(4) > 0
                    ? entitlement("b.seats")
                    : "INSERT INTO b.teams VALUES (%s, %s) ON CONFLICT (who) DO UPDATE SET lead = excluded.lead"
                            .formatted(person(), person());
        }
        String change = switch (number == 1 ? 0 : random.nextInt(12)) {
            case 0 ->
                "INSERT INTO a.loads SELECT i, nullif(i * %d %% 7, %d), nullif(i * %d %% 101, 50), 'c' || i * 7 %% 40, i * 13 %% 100, i * 29 %% 100"
                                .formatted(1 + random.nextInt(6), DESKS, 1 + random.nextInt(100))
                        + " FROM generate_series(1, " + LOADS + ") i ON CONFLICT DO NOTHING";
            // The head of a window goes all at once.
            case 1 -> "DELETE FROM a.loads WHERE late " + pick("> 60", "< 35");
            case 2 -> "UPDATE a.loads SET late = 100 - late WHERE id %% 2 = %d".formatted(random.nextInt(2));
            case 3, 4 -> "UPDATE a.loads SET desk = %d WHERE id %% 23 = %d".formatted(desk(), random.nextInt(23));
            case 5 ->
                "UPDATE a.loads SET x = (x + 17) %% 100, y = (y + 5) %% 100 WHERE id %% 5 = %d"
                        .formatted(random.nextInt(5));
            default ->
                "UPDATE a.loads SET late = (id * %d) %% 101 WHERE id %% 31 = %d"
                        .formatted(random.nextInt(1, 100), random.nextInt(31));
        };
        return random.nextInt(3) == 0 ? change + "; " + entitlement("a.desks") : change;
    }

    private String entitlement(String table) {
        return switch (random.nextInt(5)) {
            case 0, 1 -> "INSERT INTO %s VALUES (%s, %d, 0) ON CONFLICT DO NOTHING".formatted(table, person(), desk());
            case 2 -> "DELETE FROM %s WHERE who = %s AND desk %% 2 = %d".formatted(table, person(), random.nextInt(2));
            case 3 -> "UPDATE %s SET note = 1 - note WHERE desk = %d".formatted(table, desk());
            default ->
                "DELETE FROM %1$s WHERE desk = %2$d; INSERT INTO %1$s VALUES (%3$s, %2$d, 1)"
                        .formatted(table, desk(), person());
        };
    }

    /** Its order is total, and its columns are integers and text. */
    public String query() {
        if (random.nextInt(8) == 0) {
            return "SELECT desk, late FROM twins v WHERE %s ORDER BY late DESC, desk%s"
                    .formatted(pick("true", "desk > 2", subquery()), cut());
        }
        String filter = switch (random.nextInt(5)) {
            case 0, 1 -> test();
            case 2 -> subquery();
            case 3 -> subquery() + pick(" AND ", " OR ") + test();
            default -> subquery() + pick(" AND ", " OR ") + subquery();
        };
        return "SELECT %s FROM %s v WHERE %s ORDER BY %s, id%s"
                .formatted(
                        pick("id, desk, late", "id, code, x + y AS sum", "id"),
                        pick("board", "board", "board", "staffed", "anas"),
                        filter,
                        pick("late DESC", "late", "late DESC NULLS LAST", "code, late DESC", "abs(x - y)"),
                        cut());
    }

    private String cut() {
        return pick("", " LIMIT 1", " LIMIT 5", " LIMIT 5 OFFSET 5", " LIMIT 40", " OFFSET 20");
    }

    private String test() {
        int from = random.nextInt(60);
        return pick(
                "true",
                "desk = " + desk(),
                "desk IN (%d, %d)".formatted(desk(), desk()),
                "late >= " + from,
                "x BETWEEN %d AND %d AND y BETWEEN 20 AND 90".formatted(from, from + 40),
                "code LIKE 'c%d%%'".formatted(random.nextInt(4)),
                "(desk = %d OR late < 10)".formatted(desk()),
                "id % 3 = 1");
    }

    private String subquery() {
        String from = pick("a.desks", "b.seats", "seated");
        String table = pick("a.desks", "b.seats");
        return pick(
                "desk IN (SELECT desk FROM %s WHERE who = %s)".formatted(from, person()),
                "desk IN (SELECT DISTINCT desk FROM %s WHERE note = 1)".formatted(table),
                "desk NOT IN (SELECT desk FROM %s WHERE who = %s)".formatted(from, person()),
                "%sEXISTS (SELECT FROM %s e WHERE e.desk = v.desk AND who = %s)"
                        .formatted(pick("", "NOT "), from, person()),
                "EXISTS (SELECT FROM b.teams WHERE who = %s AND lead = 'bo')".formatted(person()),
                "desk IN (SELECT desk FROM %s WHERE who IN (SELECT who FROM b.teams WHERE lead = %s))"
                        .formatted(from, person()),
                "desk = (SELECT desk FROM %s WHERE who = %s ORDER BY desk LIMIT 1)".formatted(from, person()),
                "desk >= (SELECT desk FROM %s WHERE who = %s AND desk BETWEEN 3 AND 3)".formatted(table, person()));
    }

    private int desk() {
        return random.nextInt(DESKS);
    }

    private String person() {
        return "'" + PEOPLE.get(random.nextInt(PEOPLE.size())) + "'";
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
