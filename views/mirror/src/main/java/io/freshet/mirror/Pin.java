package io.freshet.mirror;

import io.freshet.catalog.ViewDef;
import io.freshet.expr.Expr;
import io.freshet.plan.read.Wanted;
import java.util.concurrent.CompletableFuture;

/** One moment at which any number of views can be read: a read-only transaction's. */
public interface Pin extends AutoCloseable {
    /**
     * Reads a view at exactly this moment, waiting for it to get there. Besides the errors of {@link Mirror#read}, it
     * fails with 40001 if the moment lacks one of the view's sources or the view has no version at it.
     */
    default CompletableFuture<ViewRows> read(ViewDef view, Expr filter) {
        return read(view, filter, Wanted.ALL);
    }

    CompletableFuture<ViewRows> read(ViewDef view, Expr filter, Wanted wanted);

    @Override
    void close();
}
