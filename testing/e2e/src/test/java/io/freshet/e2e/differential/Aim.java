package io.freshet.e2e.differential;

import java.util.List;
import java.util.stream.Stream;

/**
 * A kind of fault that incremental engines have shipped. A case with an aim has one of its queries beside the random ones,
 * and a history that is apt to set the fault off. In the queries, the column b has the same type, #, in both tables.
 */
enum Aim {
    NONE,
    OUTER_JOIN_RETRACTION(
            "i#i SELECT x.id, y.b, z.id AS z FROM s.t0 x LEFT JOIN s.t1 y ON y.a = x.a LEFT JOIN s.t0 z ON z.b = y.b",
            "#ii SELECT y.b, count(*), count(x.id) AS matched FROM s.t0 x FULL JOIN s.t1 y ON y.a = x.a GROUP BY y.b",
            "ii SELECT x.id, y.a FROM s.t0 x RIGHT JOIN s.t1 y ON x.b = y.b AND x.a <= y.a WHERE x.id IS NULL OR x.a = 1",
            "ii SELECT x.id, coalesce(n, 0) FROM s.t0 x LEFT JOIN (SELECT a, count(b) AS n FROM s.t1 GROUP BY a) y USING (a)"),
    LAST_NON_NULL_VALUE(
            "iiii SELECT id % 2, sum(a), min(a), count(DISTINCT a) FROM s.t0 GROUP BY 1",
            "i#i SELECT a, percentile_disc(0.5) WITHIN GROUP (ORDER BY b), count(b) FROM s.t0 GROUP BY a",
            "#ii SELECT mode() WITHIN GROUP (ORDER BY b), avg(a), variance(a) FROM s.t0",
            "iii SELECT id % 3, bool_or(a > 1), string_agg(a::text, ',' ORDER BY a) FROM s.t0 GROUP BY 1 HAVING max(a) IS NULL OR sum(a) > 1"),
    EMPTY_INPUTS(
            "iii SELECT count(*), sum(x.a), array_agg(y.id ORDER BY y.id) FROM s.t0 x, s.t1 y",
            "iii SELECT id, b NOT IN (SELECT b FROM s.t1) AS p, a > ALL (SELECT a FROM s.t1) AS q FROM s.t0",
            "#i SELECT b, count(*) FROM s.t0 GROUP BY ROLLUP (b)",
            "ii SELECT id, (SELECT count(*) FROM s.t1 y WHERE y.a = x.a) FROM s.t0 x UNION ALL SELECT max(id), count(*) FROM s.t1"),
    EQUAL_BUT_WRITTEN_DIFFERENTLY(
            "#ii SELECT b, count(*), count(DISTINCT a) AS n FROM s.t0 GROUP BY b",
            "ii SELECT x.id, y.a FROM s.t0 x FULL JOIN s.t1 y USING (b)",
            "# SELECT b FROM s.t0 EXCEPT ALL SELECT b FROM s.t1",
            "iii SELECT id, dense_rank() OVER (ORDER BY b), count(*) OVER (PARTITION BY b) FROM s.t0"),
    SEMI_JOIN_DUPLICATES(
            "i SELECT a FROM s.t0 WHERE a IN (SELECT a FROM s.t1 UNION ALL SELECT a FROM s.t1)",
            "# SELECT b FROM s.t0 x WHERE EXISTS (SELECT FROM s.t1 y, s.t1 z WHERE y.a = x.a AND z.b >= x.b)",
            "ii SELECT a, count(*) FROM s.t0 x WHERE NOT EXISTS (SELECT FROM s.t1 y WHERE y.b = x.b AND y.a <> x.a) GROUP BY a",
            "i SELECT id % 2 FROM s.t0 WHERE a = 1 OR b IN (SELECT b FROM s.t1)"),
    TOP_K_TIES(
            "i?? SELECT a, id, b FROM s.t0 ORDER BY a LIMIT 2 OFFSET 1",
            "#i?? SELECT DISTINCT ON (b) b, a % 2, id, a FROM s.t0 ORDER BY b, a % 2 DESC",
            "ii#? SELECT * FROM (SELECT a, row_number() OVER (PARTITION BY a ORDER BY b) AS n, b, id FROM s.t0) x WHERE n <= 2",
            "ii SELECT id, a FROM s.t0 ORDER BY b DESC FETCH FIRST 2 ROWS WITH TIES"),
    MANY_CHANGES_TO_ONE_ROW(
            "ii# SELECT x.id, y.a, y.b FROM s.t0 x JOIN s.t1 y ON y.id = x.a",
            "iii SELECT a, min(id), count(DISTINCT b) FROM s.t0 GROUP BY a",
            "i# SELECT id, lag(b) OVER (PARTITION BY a ORDER BY id) FROM s.t0");

    /** Each starts with a letter for each column: i if it is compared as it is written, # for b's type, and ? if it is tied. */
    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> queries;

    Aim(String... queries) {
        this.queries = List.of(queries);
    }

    static Aim draw(Dice dice) {
        return dice.percent(50) ? NONE : values()[dice.between(1, values().length - 1)];
    }

    Type sharedType(Dice dice) {
        return this == EQUAL_BUT_WRITTEN_DIFFERENTLY
                ? dice.pick(Stream.of(Type.values()).filter(Type::isLoose).toList())
                : Type.any(dice);
    }

    Case.View view(Type shared, Dice dice) {
        String[] parts = dice.pick(queries).split(" ", 2);
        List<Type> types = parts[0].chars()
                .mapToObj(letter -> letter == '#' ? shared : letter == '?' ? Type.TIED : Type.INTEGER)
                .toList();
        return new Case.View("aimed", Fragment.of(parts[1]), types, List.of(0));
    }
}
