package io.freshet.bench.boards;

import io.freshet.core.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The loads of some desks, and the commits that change them. All follows from the seed, so each process works out the answers for itself.
 *
 * @param desks each has a filter of its own
 * @param rate rows that change a second
 * @param isEntitled whether every filter is a subquery on a table of another source
 */
public record Yard(long seed, int rows, int desks, int rate, boolean isEntitled) {
    public static final List<String> SOURCES = List.of("yard", "staff");

    static final int COMMITS_A_SECOND = 50;
    static final int PAGE = 50;

    private static final int GRID = 100;
    private static final int LATES = 100_003;

    /** A fifth of the changes go to a hundredth of the desks. */
    private static final int HOT_SHARE = 5;

    /** A live query. */
    record Filter(String sql, List<Object> params) {}

    List<String> setup() {
        List<String> statements = new ArrayList<>(List.of(
                "CREATE TABLE yard.loads (id int PRIMARY KEY, desk int, code text, x int, y int, late int, commit int, note text)",
                "CREATE TABLE staff.desks (who text, desk int, PRIMARY KEY (who, desk))",
                "INSERT INTO staff.desks SELECT 'p' || d, d + k FROM generate_series(0, %d) d, generate_series(0, 1) k WHERE k = 0 OR d %% 5 = 2"
                        .formatted(desks - 1)));
        for (int from = 0; from < rows; from += 100_000) {
            statements.add("""
                    INSERT INTO yard.loads SELECT i, d, 'D' || d || '-' || i, d %% %3$d * %3$d + i * 7 %% 97, d / %3$d * %3$d + i %% 89, %4$s, 0, 'waits at gate ' || i %% 40
                    FROM (SELECT i, i %% %5$d AS d FROM generate_series(%1$d::bigint, %2$d) i) numbers""".formatted(from, Math.min(rows, from + 100_000) - 1, GRID, lateSql("i", 0), desks));
        }
        statements.add("CREATE MATERIALIZED VIEW board AS SELECT * FROM yard.loads");
        statements.add("SELECT count(*) FROM board");
        return statements;
    }

    /** An equality, a list, a box or a prefix. */
    Filter filterOf(int desk) {
        int x = desk % GRID * GRID;
        int y = desk / GRID * GRID;
        return switch (isEntitled ? -1 : desk % 5) {
            case -1 -> page("desk IN (SELECT desk FROM staff.desks WHERE who = $1)", "p" + desk);
            case 2 -> page("desk IN ($1, $2)", desk, desk + 1);
            case 3 -> page("x BETWEEN $1 AND $2 AND y BETWEEN $3 AND $4", x, x + GRID - 1, y, y + GRID - 1);
            case 4 -> page("code LIKE $1", "D" + desk + "-%");
            default -> page("desk = $1", desk);
        };
    }

    private static Filter page(String condition, Object... params) {
        return new Filter(
                "SELECT * FROM board WHERE " + condition + " ORDER BY late DESC, id LIMIT " + PAGE, List.of(params));
    }

    /** The statement of a commit. They are numbered from 1. */
    String commit(int number) {
        return "UPDATE yard.loads SET late = %s, commit = %d WHERE id IN (%s)"
                .formatted(
                        lateSql("id::bigint", number),
                        number,
                        changedBy(number).mapToObj(Integer::toString).collect(Collectors.joining(",")));
    }

    IntStream changedBy(int commit) {
        SplittableRandom random = new SplittableRandom(seed + commit);
        return IntStream.generate(() -> random.nextInt(rows / desks) * desks
                        + random.nextInt(random.nextInt(HOT_SHARE) == 0 ? Math.ceilDiv(desks, 100) : desks))
                .distinct()
                .limit(rate / COMMITS_A_SECOND);
    }

    private static String lateSql(String id, int commit) {
        return "(%s * 7919 + %d) %% %d".formatted(id, commit * 104_729L, LATES);
    }

    /** A digest of a filter's answer, given the last commit that has changed each row. */
    long answerOf(int desk, int[] commits) {
        IntToLongFunction late = id -> (id * 7919L + commits[id] * 104_729L) % LATES;
        return IntStream.rangeClosed(desk, Math.min(desks - 1, desk % 5 == 2 ? desk + 1 : desk))
                .flatMap(own -> IntStream.iterate(own, id -> id < rows, id -> id + desks))
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(id -> -late.applyAsLong(id))
                        .thenComparing(Comparator.naturalOrder()))
                .limit(PAGE)
                .mapToLong(id -> rowOf(id, late.applyAsLong(id)))
                .reduce(0, Hashing::combine);
    }

    static long rowOf(int id, long late) {
        return id * (long) LATES + late;
    }
}
