package io.freshet.cli.backup;

import io.freshet.catalog.CatalogChange;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Codec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Gives a new history's controller the definitions of a backup. */
final class CatalogLoad {
    private static final Codec<CatalogChange> CHANGES = Codec.of(CatalogChange.class);
    private static final int BATCH_BYTES = 1 << 20;
    private static final int TRIES = 5;

    private final Function<List<CatalogChange>, CompletableFuture<Long>> controller;

    CatalogLoad(Function<List<CatalogChange>, CompletableFuture<Long>> controller) {
        this.controller = controller;
    }

    /** A catalog may be bigger than one transaction can be, and a big change keeps the controller from its peers. */
    void define(List<CatalogChange> changes) {
        int from = 0;
        long bytes = 0;
        for (int next = 0; next < changes.size(); next++) {
            int size = CHANGES.encode(changes.get(next)).length;
            boolean endsViews = next > 0 && isRepeatable(changes.get(next - 1)) && !isRepeatable(changes.get(next));
            if (bytes > 0 && (endsViews || bytes + size > BATCH_BYTES)) {
                send(changes.subList(from, next));
                from = next;
                bytes = 0;
            }
            bytes += size;
        }
        send(changes.subList(from, changes.size()));
    }

    /** A change of the controller's leader must not cost the whole restore. */
    private void send(List<CatalogChange> batch) {
        for (int tries = 1; ; tries++) {
            try {
                controller.apply(batch).join();
                return;
            } catch (CompletionException e) {
                if (tries == TRIES || !(e.getCause() instanceof SqlException failure && mayRepeat(batch, failure))) {
                    throw e;
                }
            }
        }
    }

    private static boolean mayRepeat(List<CatalogChange> batch, SqlException failure) {
        return failure.state() == SqlState.CANNOT_CONNECT_NOW
                || (failure.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
                        && batch.stream().allMatch(CatalogLoad::isRepeatable));
    }

    /** The catalog ignores a view that it has, and nobody else alters a source. Other changes are not tried twice. */
    private static boolean isRepeatable(CatalogChange change) {
        return change instanceof CatalogChange.CreateView || change instanceof CatalogChange.AlterSource;
    }
}
