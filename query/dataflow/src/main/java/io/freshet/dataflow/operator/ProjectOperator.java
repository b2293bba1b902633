package io.freshet.dataflow.operator;

import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Column;
import io.freshet.dataflow.graph.Op;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** d(f(A)) = f(dA). A failed computation stays in its column as an ERROR, which matters only if it is used. */
public final class ProjectOperator extends Operator {
    private final int width;
    private final int[] live;
    private final Formula[] formulas;

    public ProjectOperator(Op.Project project, Columns columns) {
        this.width = columns.width();
        this.live = columns.live().stream().toArray();
        this.formulas = Arrays.stream(live)
                .mapToObj(column -> new Formula(project.outputs().get(column)))
                .toArray(Formula[]::new);
    }

    @Override
    public void accept(Chunk changes) {
        @Nullable Column[] outputs = new Column[width];
        for (int i = 0; i < live.length; i++) {
            outputs[live[i]] = formulas[i].apply(changes);
        }
        emit(changes.with(outputs));
    }
}
