package io.freshet.gateway.subscribe;

import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.rows.Rows;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.LazyRows;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Makes a plain view's rows from those of the materialized view under it, which has {@code width} columns. Any thread may use it. */
public record Projection(int width, List<Expr> outputs) {
    /** A small update that only loses columns is projected at once, and once for all who see it so. */
    Update of(Update update) {
        boolean isLight = !update.isStreamed()
                && update.heapBytes() <= Feed.BIG_UPDATE_BYTES
                && outputs.stream().noneMatch(Exprs::canFail);
        if (update.changes().isEmpty() || isLight) {
            return update.encoding(this, _ -> {
                RowBatch rows = project(update.changes());
                return new Update(update.moment(), rows.isEmpty() ? List.of() : List.of(rows), update.arrivedNanos());
            });
        }
        return new Update(update.moment(), lazily(update.changes()), update.arrivedNanos());
    }

    public List<RowBatch> lazily(List<RowBatch> rows) {
        return new LazyRows() {
            @Override
            public RowBatch get(int index) {
                return project(List.of(rows.get(index)));
            }

            @Override
            public int size() {
                return rows.size();
            }
        };
    }

    /** A change of a column that isn't shown cancels out. */
    private RowBatch project(List<RowBatch> batches) {
        Map<ByteBuffer, Long> counts = new LinkedHashMap<>();
        for (RowBatch batch : batches) {
            RowBatch projected = Rows.project(
                    batch, width, outputs.stream().map(Evaluator::compile).toList(), Bindings.NONE, false);
            for (RowBatch.Cursor row = projected.cursor(); row.next(); ) {
                counts.merge(ByteBuffer.wrap(row.data(), row.offset(), row.length()), row.diff(), Long::sum);
            }
        }
        RowBatch.Builder rows = RowBatch.builder();
        counts.forEach((row, count) -> {
            if (count != 0) {
                rows.add(count, row.array(), row.arrayOffset() + row.position(), row.remaining());
            }
        });
        return rows.build();
    }
}
