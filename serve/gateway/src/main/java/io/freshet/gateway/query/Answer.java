package io.freshet.gateway.query;

import io.freshet.core.Moment;
import io.freshet.dataflow.optimize.ScanSize;
import io.freshet.gateway.rows.RowSource;
import org.jspecify.annotations.Nullable;

/**
 * A query's result. Its rows start with the query's columns, and may have more values after them.
 *
 * @param moment what the views that it read reflect; null if it read none
 * @param size a guess at how many rows it has, and the relation that they come from
 */
public record Answer(RowSource rows, @Nullable Moment moment, ScanSize size) {
    Answer(RowSource rows, @Nullable Moment moment) {
        this(rows, moment, ScanSize.UNKNOWN);
    }

    Answer with(RowSource other) {
        return new Answer(other, moment, size);
    }
}
