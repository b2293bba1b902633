package io.freshet.gateway.live;

import io.freshet.catalog.Catalog;
import io.freshet.core.Frontier;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Live queries that advance together.
 *
 * @param catalog the one that they were bound with
 * @param after the frontier of the answers that the client has, if any
 * @param atLeast what the first frontier must cover
 * @param inOrder whether updates are {@link PageTurn}s. If not, there is one query, and they have its changed rows.
 */
public record LiveRequest(
        Catalog catalog,
        List<LiveQuery> queries,
        @Nullable Frontier after,
        Frontier atLeast,
        Duration progressInterval,
        boolean inOrder) {}
