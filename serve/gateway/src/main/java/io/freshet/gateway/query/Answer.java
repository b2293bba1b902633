package io.freshet.gateway.query;

import io.freshet.core.Moment;
import io.freshet.gateway.rows.RowSource;
import org.jspecify.annotations.Nullable;

/**
 * A query's result. Its rows start with the query's columns, and may have more values after them.
 *
 * @param moment what the views that it read reflect; null if it read none
 * @param expectedRows a guess at how many it has
 */
public record Answer(RowSource rows, @Nullable Moment moment, long expectedRows) {
    Answer(RowSource rows, @Nullable Moment moment) {
        this(rows, moment, 0);
    }
}
