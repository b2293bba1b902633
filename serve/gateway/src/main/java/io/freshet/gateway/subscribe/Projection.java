package io.freshet.gateway.subscribe;

import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.rows.Rows;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.LazyRows;
import io.freshet.mirror.contents.Query;
import io.freshet.runtime.Env;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Makes a plain view's rows from those of the materialized view under it, which has {@code width} columns. Any thread may use it. */
public record Projection(int width, List<Expr> outputs) {
    /**
     * A small update that only loses columns is projected at once, and once for all who see it so. A big one is added up first, off the loop.
     *
     * @param onlyAdds whether it is a first snapshot, whose lines can't cancel each other
     */
    CompletableFuture<Update> of(Update update, boolean onlyAdds, Env env) {
        boolean isLight = !update.isStreamed()
                && update.heapBytes() <= Feed.BIG_UPDATE_BYTES
                && outputs.stream().noneMatch(Exprs::canFail);
        if (update.changes().isEmpty() || isLight) {
            return update.encoding(this, _ -> {
                RowBatch rows = project(update.changes());
                return CompletableFuture.completedFuture(with(update, rows.isEmpty() ? List.of() : List.of(rows)));
            });
        }
        if (onlyAdds || update.changes().size() == 1 || keepsEveryColumn()) {
            return CompletableFuture.completedFuture(with(update, lazily(update.changes())));
        }
        return update.encoding(
                this,
                _ -> Query.sum(env, outputs.stream().map(Expr::type).toList(), lazily(update.changes()))
                        .thenApply(rows -> with(update, rows)));
    }

    private static Update with(Update update, List<RowBatch> changes) {
        return new Update(update.moment(), changes, update.arrivedNanos());
    }

    private boolean keepsEveryColumn() {
        return outputs.stream()
                        .flatMap(output ->
                                output instanceof Expr.Column column ? Stream.of(column.index()) : Stream.empty())
                        .distinct()
                        .count()
                == width;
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
