package io.freshet.checker.judge;

import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import org.jspecify.annotations.Nullable;

/**
 * What a client was shown of a view.
 *
 * @param branch the filter, if there was one
 * @param rows null if the client was shown only the frontier
 */
public record Sighting(
        String client,
        View view,
        @Nullable Integer branch,
        Frontier frontier,
        @Nullable Rows rows) {
    @Override
    public String toString() {
        return client + " saw " + view.name() + (branch == null ? "" : " branch " + branch) + " at " + frontier;
    }
}
