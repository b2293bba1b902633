package io.freshet.gateway.session;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.wire.Formats;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.bound.ResultOrigin;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What starting a statement gave. */
sealed interface Result {
    /** It has finished. */
    record Tag(String tag) implements Result {}

    /** It is a write that will be sent, and answered, with those that follow it. */
    record Queued() implements Result {}

    /**
     * It gives rows.
     *
     * @param formats how the simple protocol sends them
     * @param tag the command tag, given the number of rows sent
     * @param zoned null unless they are a query's
     */
    record Rows(
            List<ColumnDef> columns,
            Formats formats,
            RowCursor cursor,
            LongFunction<String> tag,
            @Nullable ZonedRows zoned,
            List<ResultOrigin> origins)
            implements Result {
        Rows(List<ColumnDef> columns, Formats formats, RowCursor cursor, LongFunction<String> tag) {
            this(columns, formats, cursor, tag, null, List.of());
        }

        /** Call it whenever other statements may have run since the last rows were taken. */
        CompletableFuture<Done> beforeFetch(Session session, Job job) {
            return zoned == null ? Futures.done() : zoned.beforeFetch(session, job, cursor);
        }
    }

    /** It goes on with an exchange with the client, after which it can't be started again. */
    record Transfer(Supplier<CompletableFuture<Result>> run) implements Result {}
}
