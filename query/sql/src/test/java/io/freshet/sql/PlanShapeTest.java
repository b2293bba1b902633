package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.Plan;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The everyday subqueries must get the plans that are cheap to keep up, not merely right ones. */
class PlanShapeTest {
    private static final TestCatalog CATALOG = TestCatalog.withSchema();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            WHERE EXISTS (SELECT FROM s.u WHERE u.a = t.a AND k > b)      | SEMI(t, u)
            WHERE NOT EXISTS (SELECT FROM s.u WHERE u.a = t.a LIMIT 1)    | ANTI(t, u)
            WHERE a IN (SELECT k FROM s.u WHERE u.x = t.x)                | SEMI(t, u)
            WHERE id NOT IN (SELECT k FROM s.u)                           | ANTI(t, u)
            WHERE id NOT IN (SELECT a FROM s.u)                           | ANTI(ANTI(t, u), u)
            WHERE f OR a IN (SELECT k FROM s.u)                           | LEFT(t, group(u))
            WHERE a > (SELECT count(*) FROM s.u WHERE u.a = t.a)          | LEFT(t, group(u))
            WHERE x = (SELECT x FROM s.u WHERE u.id = t.a AND k = 1)      | LEFT(t, u)
            WHERE id > ANY (SELECT k FROM s.u)                            | LEFT(t, group(u))
            WHERE a > (SELECT count(*) FROM s.u WHERE u.a < t.a)          | LEFT(t, group(INNER(group(t), u)))
            , LATERAL (SELECT k FROM s.u WHERE u.a = t.a ORDER BY k LIMIT 3) z | INNER(t, top3(u))
            JOIN (SELECT a, row_number() OVER (ORDER BY k) r FROM s.u) z ON z.a = t.a WHERE 5 > r | INNER(t, top4(u))
            LEFT JOIN (SELECT a, row_number() OVER (PARTITION BY a) r FROM s.u) z ON z.a = t.a AND r = 1 | LEFT(t, top1(u))
            """)
    void shapes(String rest, String expected) {
        assertThat(shape(CATALOG.plan("SELECT t.id FROM s.t " + rest))).isEqualTo(expected);
    }

    @Test
    void aTopKHoldsOnlyTheColumnsThatAreUsed() {
        Plan plan = CATALOG.plan("SELECT x, row_number() OVER (PARTITION BY a ORDER BY d) FROM s.t WHERE f");
        assertThat(plan.find(Plan.TopK.class).getFirst().input().types())
                .containsExactly(SqlType.INT4, SqlType.TEXT, SqlType.DATE);
    }

    @Test
    void sidesThatEqualTheSameOuterValueAreJoinedOnIt() {
        Plan plan = CATALOG.plan("""
                SELECT FROM s.t WHERE EXISTS (
                  SELECT FROM (SELECT FROM s.u WHERE a = t.a) p, (SELECT FROM s.u WHERE k = t.a) q)""");
        Plan.Join semi = plan.find(Plan.Join.class).getFirst();
        assertThat(Exprs.conjuncts(semi.condition())).hasSize(1);
        assertThat(semi.right().find(Plan.Filter.class)).hasSize(1);
    }

    @Test
    void manySubqueriesDoNotDoubleThePlanEach() {
        String subqueries = IntStream.range(0, 40)
                .mapToObj(i -> "(SELECT count(*) FROM s.u WHERE k < t.a + " + i + ")")
                .collect(Collectors.joining(", "));
        assertThat(CATALOG.outcome("SELECT " + subqueries + " FROM s.t")).isEqualTo("ok");
    }

    /** The plan without its filters and projections. */
    private static String shape(Plan plan) {
        String inputs = plan.inputs().stream().map(PlanShapeTest::shape).collect(Collectors.joining(", "));
        return switch (plan) {
            case Plan.TableScan scan -> scan.table().name();
            case Plan.Join join -> join.kind() + "(" + inputs + ")";
            case Plan.Aggregate _ -> "group(" + inputs + ")";
            case Plan.TopK top -> "top" + top.limit() + "(" + inputs + ")";
            default -> inputs;
        };
    }
}
