package io.freshet.dataflow.operator;

import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.graph.Op;

/** Raises each ERROR in one column, and passes nothing on. */
public final class SentryOperator extends Operator {
    private final int column;
    private final Recipients recipients;
    private final Results results;

    public SentryOperator(Op.Sentry sentry, Workspace workspace) {
        this.column = sentry.column();
        this.recipients = new Recipients(sentry.audience());
        this.results = workspace.results();
    }

    @Override
    public void accept(Chunk changes) {
        Vector[] values = {changes.vector(column)};
        if (Results.hasError(values[0], changes.size())) {
            for (int row = 0; row < changes.size(); row++) {
                var _ = results.raiseFirstError(recipients.of(changes, row), values, row, changes.diffs()[row]);
            }
        }
    }
}
