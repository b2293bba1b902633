package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.sql.bound.Bound;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The views of followed sources that a new definition reads. While its table is copied again, such a view keeps the types and
 * labels from before the DDL, and a definition that was bound to those would keep them for good.
 */
final class FollowedViews {
    private static final Duration POLL = Duration.ofMillis(50);

    private final Session session;
    private final List<ViewDef> inputs;
    private boolean announced;

    FollowedViews(Session session, Bound.Define define, Catalog bound) {
        this.session = session;
        this.inputs = define.changes().stream()
                .flatMap(change -> change.inputsIn(bound))
                // Those that only this session's transaction has are left out.
                .filter(view -> session.cluster.catalog().view(view.id()).isPresent())
                .filter(view -> view.sources().stream()
                        .anyMatch(source -> bound.followed(source).isPresent()))
                .toList();
    }

    /** Waits for those that are sure to get other columns. Then it fails with 42P01, to be planned again, if any has. */
    CompletableFuture<Done> requireUnaltered(Job job) {
        return Futures.repeat(() -> {
            Catalog catalog = session.cluster.catalog();
            for (ViewDef bound : inputs) {
                Optional<ViewDef> now = catalog.viewOfRelation(bound.relation());
                if (now.filter(view -> !view.hasColumnsOf(bound)).isPresent()) {
                    throw new SqlException(
                            SqlState.UNDEFINED_TABLE,
                            "materialized view " + bound.name() + " was altered as the statement ran");
                }
                if (now.filter(catalog.replacements()::isAboutToChange).isPresent()) {
                    announce(bound);
                    return Futures.againAfter(job.sleep(POLL));
                }
            }
            return Futures.stop();
        });
    }

    private void announce(ViewDef view) {
        if (!announced) {
            announced = true;
            session.notice("waiting for materialized view " + view.name() + ", whose columns are about to change");
            session.output.flush();
        }
    }
}
