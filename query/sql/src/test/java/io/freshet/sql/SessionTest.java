package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.RowFilter;
import io.freshet.plan.Write;
import io.freshet.sql.ast.Template;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Prepared;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a gateway relies on: templates, its own relations and functions, subscriptions, and the forms of writes. */
class SessionTest {
    private static final TestCatalog CATALOG = TestCatalog.withSchema();

    private static final SystemObjects SYSTEM = new SystemObjects() {
        @Override
        public Optional<TableFunction> tableFunction(String schema, String name, int arguments) {
            return Optional.of(
                            new TableFunction(List.of(SqlType.INT8), List.of(ColumnDef.of("position", SqlType.INT8))))
                    .filter(_ -> schema.equals("freshet") && name.equals("changes") && arguments == 1);
        }

        @Override
        public Optional<SessionFunction> function(String schema, String name, int arguments) {
            return Optional.of(new SessionFunction(List.of(SqlType.TEXT), SqlType.TEXT, false))
                    .filter(_ -> name.equals("current_setting") && arguments == 1);
        }
    };

    @Test
    void statementsThatDifferInLiteralsShareATemplate() {
        Template first = Sql.template("UPDATE s.t SET x = 'it''s', d = date '2020-01-01' WHERE id = -5")
                .orElseThrow();
        Template second = Sql.template("UPDATE s.t SET x = 'b', d = date '2021-01-01' WHERE id = 6")
                .orElseThrow();
        assertThat(first.text()).isEqualTo(second.text());
        assertThat(first.values()).containsExactly("it's", "2020-01-01", "-5");
        assertThat(CATALOG.bind(first.text(), SYSTEM, first.types()).parameterTypes())
                .containsExactly(SqlType.TEXT, SqlType.DATE, SqlType.INT4);
    }

    @Test
    void literalsThatAreMoreThanValuesStay() {
        String query =
                "SELECT 1, extract(day FROM d) + 2, a + 3 FROM s.t WHERE a = 4 AND i > '5' GROUP BY 1, 2, a + 3 ORDER BY 1, 2";
        assertThat(Sql.template(query).orElseThrow().values()).containsExactly("4");
        assertThat(Sql.template("DELETE FROM s.t WHERE a = $1 AND b = 2")).isEmpty();
        assertThat(Sql.template("DELETE FROM s.t; DELETE FROM s.u")).isEmpty();
    }

    @Test
    void sessionCallsComeAfterTheClientsParameters() {
        Prepared prepared = CATALOG.bind("SELECT current_setting($1) FROM freshet.changes($2)", SYSTEM, List.of());
        Plan.Project plan = (Plan.Project) ((Bound.Select) prepared.statement()).plan();
        assertThat(prepared.parameterTypes()).containsExactly(SqlType.TEXT, SqlType.INT8);
        assertThat(prepared.sessionCalls().getFirst().arguments()).containsExactly(new Expr.Param(0, SqlType.TEXT));
        assertThat(plan.outputs()).containsExactly(new Expr.Param(2, SqlType.TEXT));
        assertThat(plan.input()).isInstanceOf(Plan.SystemScan.class);
    }

    @Test
    void aViewCannotDependOnASession() {
        for (String query :
                List.of("SELECT current_setting('a')", "SELECT * FROM freshet.changes(1)", "SELECT $1::text")) {
            assertThatThrownBy(() -> CATALOG.bind("CREATE MATERIALIZED VIEW z AS " + query, SYSTEM, List.of()))
                    .hasMessageEndingWith("in a view is not supported");
        }
    }

    @Test
    void aSubscriptionsFilterReadsTheViewsRow() {
        Bound.CopyOut copy = (Bound.CopyOut) CATALOG.bind("COPY (SUBSCRIBE w WHERE c = '7' AFTER 's:1') TO STDOUT")
                .statement();
        Bound.Subscribe subscribe = (Bound.Subscribe) copy.rows();
        assertThat(RowFilter.of(subscribe.filter()).equalities())
                .containsExactly(new RowFilter.Equality(1, Exprs.int8(7)));
        assertThat(subscribe.after()).isEqualTo(Exprs.text("s:1"));
        assertThat(subscribe.columns()).extracting(ColumnDef::name).containsExactly("frontier", "diff", "a", "c");
        assertThat(CATALOG.outcome("SUBSCRIBE s.t")).isEqualTo("42809");
    }

    @Test
    void anInsertFillsInDefaults() {
        Bound.Modify modify = (Bound.Modify)
                CATALOG.bind("INSERT INTO s.t (a, id) VALUES (DEFAULT, 1)").statement();
        List<Expr> row = ((Write.Insert) modify.writes().getFirst()).rows().getFirst();
        assertThat(row.subList(0, 3))
                .containsExactly(
                        Exprs.int8(1), Exprs.nullOf(SqlType.INT4), new Expr.Literal(Datum.of(3), SqlType.INT2));
        assertThat(row.get(9)).isEqualTo(new Expr.Now());
    }

    @Test
    void aWriteWithASubqueryNamesEachRowByItsKey() {
        Bound.ModifyEach each = (Bound.ModifyEach) CATALOG.bind("UPDATE s.u SET a = k WHERE x IN (SELECT x FROM s.t)")
                .statement();
        Write.Update update = (Write.Update) each.write();
        assertThat(ColumnDef.types(each.rows().columns())).containsExactly(SqlType.INT4, SqlType.INT4, SqlType.INT8);
        assertThat(RowFilter.of(update.where()).equalities())
                .extracting(RowFilter.Equality::column)
                .containsExactly(0, 1);
        assertThat(update.assignments()).containsExactly(new Write.Assignment(2, new Expr.Param(2, SqlType.INT8)));
    }
}
