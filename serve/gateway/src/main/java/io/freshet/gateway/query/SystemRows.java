package io.freshet.gateway.query;

import io.freshet.expr.Datum;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.RowSource;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The contents of the gateway's own relations and table functions, as one user may see them. */
@FunctionalInterface
public interface SystemRows {
    /** For a query that is known to read none. */
    SystemRows NONE = (_, schema, name, _, _) -> {
        throw new IllegalStateException("unexpected scan of " + schema + "." + name);
    };

    /** The rows, in which the columns that are not read may be NULL. */
    CompletableFuture<RowSource> open(Job job, String schema, String name, List<Datum> arguments, BitSet columns);
}
