package io.freshet.mirror.forward;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.LazyRows;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.store.rows.Batches;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gets the rows of one call ready to be sent. Those that are computed as they are read are computed off the loop. */
final class Gathering {
    /** So much may be added to a link that is full. */
    private static final long SMALL_BYTES = 64 << 10;

    /** Takes the rows, or null if they are too many or can't all be computed. */
    interface Taker {
        void take(@Nullable List<RowBatch> rows);
    }

    private final Env env;
    private final Link<?> link;
    private final long maxBytes;
    private volatile boolean abandoned;

    Gathering(Env env, Link<?> link, long maxBytes) {
        this.env = env;
        this.link = link;
        this.maxBytes = maxBytes;
    }

    void gather(List<RowBatch> rows, Taker taker) {
        if (rows instanceof LazyRows) {
            env.<@Nullable List<RowBatch>>offload(() -> compute(rows), computed -> pass(computed, taker));
        } else {
            pass(rows, taker);
        }
    }

    void abandon() {
        abandoned = true;
    }

    private void pass(@Nullable List<RowBatch> rows, Taker taker) {
        if (!abandoned) {
            boolean fits = rows != null && Batches.byteSize(rows) <= (link.isWritable() ? maxBytes : SMALL_BYTES);
            taker.take(fits ? rows : null);
        }
    }

    private @Nullable List<RowBatch> compute(List<RowBatch> lazy) {
        List<RowBatch> rows = new ArrayList<>();
        long bytes = 0;
        try {
            for (RowBatch batch : lazy) {
                bytes += batch.byteSize();
                if (bytes > maxBytes || abandoned) {
                    return null;
                }
                if (!batch.isEmpty()) {
                    rows.add(batch);
                }
            }
        } catch (SqlException _) {
            // The client may stop reading before it comes to that row.
            return null;
        }
        return rows;
    }
}
