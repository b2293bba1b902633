package io.freshet.dataflow.operator;

import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Op;
import java.util.List;

/**
 * d(σ(A)) = σ(dA). A row that any condition rejects raises nothing, even if another is an ERROR, so the order in which
 * they are tested doesn't matter.
 */
public final class FilterOperator extends Operator {
    private record Test(Formula formula, Condition.Mode mode) {}

    private final List<Test> tests;
    private final Sieve sieve;
    private final Recipients recipients;
    private final Results results;

    public FilterOperator(Op.Filter filter, Columns columns, Workspace workspace) {
        this.tests = filter.conditions().stream()
                .map(condition -> new Test(new Formula(condition.expr()), condition.mode()))
                .toList();
        this.sieve = new Sieve(columns.input());
        this.recipients = new Recipients(filter.audience());
        this.results = workspace.results();
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk kept = sieve.apply(changes, scratch);
            boolean failed = false;
            for (int i = 0; i < tests.size() && kept.size() > 0; i++) {
                Test test = tests.get(i);
                Vector verdicts = test.formula.evaluate(kept);
                failed |= test.mode != Condition.Mode.MAY_HOLD && Results.hasError(verdicts, kept.size());
                if (test.mode != Condition.Mode.EVALUATES) {
                    kept = dropRejected(kept, verdicts);
                }
            }
            emit(failed ? raiseErrors(kept) : kept);
        }
    }

    private static Chunk dropRejected(Chunk chunk, Vector verdicts) {
        byte[] tags = verdicts.tags();
        long[] words = verdicts.words();
        int[] rows = new int[chunk.size()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += (tags[row] == RowFormat.WORD ? words[row] != 0 : tags[row] == RowFormat.ERROR) ? 1 : 0;
        }
        return chunk.select(rows, count);
    }

    /** Tests the rows that no condition rejected again, and takes out those that fail. */
    private Chunk raiseErrors(Chunk chunk) {
        Vector[] verdicts = tests.stream()
                .filter(test -> test.mode != Condition.Mode.MAY_HOLD)
                .map(test -> test.formula.evaluate(chunk))
                .toArray(Vector[]::new);
        int[] rows = new int[chunk.size()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if (!results.raiseFirstError(recipients.of(chunk, row), verdicts, row, chunk.diffs()[row])) {
                rows[count++] = row;
            }
        }
        return chunk.select(rows, count);
    }
}
