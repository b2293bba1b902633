package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.lower.Lowering;
import io.freshet.dataflow.lower.Sentries;
import io.freshet.dataflow.optimize.Hints;
import io.freshet.dataflow.optimize.Optimizer;
import io.freshet.dataflow.optimize.Program;
import io.freshet.dataflow.optimize.ScanConditions;
import io.freshet.dataflow.optimize.ScanSize;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScanConditionsTest {
    private static final Datum UNKEPT =
            new Datum.Failure(new SqlError(SqlState.FEATURE_NOT_SUPPORTED, "it can't be kept"));

    private final Plan plan = new Schema("s")
            .define("CREATE TABLE s.t (id integer PRIMARY KEY, k integer, v integer)")
            .query("SELECT k, count(*) FROM s.t WHERE v > 5 GROUP BY k");

    @Test
    void aFillOfAFollowedTableGetsEveryRowThatASentryWouldRaise() {
        Evaluator condition = conditionOfScan(Set.copyOf(plan.find(Plan.TableScan.class)));

        assertThat(isSent(condition, UNKEPT, Datum.of(0))).isTrue();
        assertThat(isSent(condition, Datum.of(1), UNKEPT)).isTrue();
        assertThat(isSent(condition, Datum.of(1), Datum.of(6))).isTrue();
        assertThat(isSent(condition, Datum.of(1), Datum.of(0))).isFalse();
        assertThat(isSent(condition, Datum.NULL, Datum.NULL)).isFalse();
    }

    private Evaluator conditionOfScan(Set<Plan> followed) {
        Graph graph = new Graph();
        Program program = Optimizer.optimize(
                graph,
                List.of(Lowering.alone(graph, plan)),
                Sentries.ofQuery(graph, plan, followed),
                1,
                Hints.ofRows(Map.of()),
                _ -> ScanSize.UNKNOWN,
                Set.of());
        return Evaluator.compile(
                new ScanConditions(program).of(program.sources().getFirst().node()));
    }

    private static boolean isSent(Evaluator condition, Datum k, Datum v) {
        RowBatch row = RowBatch.builder()
                .add(1, Datum.toRow(List.of(Datum.of(1), k, v)))
                .build();
        Vector verdict = condition.evaluate(row.toColumns(3), 1);
        return Evaluator.isTrue(verdict, 0) || verdict.isError(0);
    }
}
