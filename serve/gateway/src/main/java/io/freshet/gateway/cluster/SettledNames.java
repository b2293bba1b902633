package io.freshet.gateway.cluster;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.NameSearch;
import io.freshet.catalog.Premise;
import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.protocol.Watch;
import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a statement from going by a name while gateways may disagree on what it means. */
public final class SettledNames {
    private static final Duration NAMES_PATIENCE = Duration.ofSeconds(5);

    private static final Duration NAMES_POLL = Duration.ofMillis(10);

    private final Env env;
    private final ControllerClient controller;

    SettledNames(Env env, ControllerClient controller) {
        this.env = env;
        this.controller = controller;
    }

    /** Waits until no gateway can show what these names meant before. It fails with 57P03 if that takes long. */
    public CompletableFuture<Done> awaitNames(Job job, List<Premise> names, NameSearch search) {
        return outlast(job, () -> {
            SqlError reason = whyNotYet(search);
            for (int i = 0; reason == null && i < names.size(); i++) {
                reason = whyNotYet(names.get(i));
            }
            return reason;
        });
    }

    /** The same, for what these names hide or have uncovered in any search path. */
    public CompletableFuture<Done> awaitNamesakes(Job job, List<Premise> names) {
        return outlast(
                job,
                () -> names.stream()
                        .filter(name -> name.isContestedIn(controller.catalog()))
                        .findFirst()
                        .map(name -> passing(name.subject()))
                        .orElse(null));
    }

    private CompletableFuture<Done> outlast(Job job, Supplier<@Nullable SqlError> obstacle) {
        long start = env.nanoTime();
        return Futures.repeat(() -> {
            SqlError reason = obstacle.get();
            if (reason == null) {
                return Futures.stop();
            }
            if (env.nanoTime() - start > NAMES_PATIENCE.toNanos()) {
                throw reason.toException();
            }
            return Futures.againAfter(job.sleep(NAMES_POLL));
        });
    }

    /** Whether {@link #awaitNames} would not wait for it. */
    public boolean isSettled(NameSearch search) {
        return whyNotYet(search) == null;
    }

    private @Nullable SqlError whyNotYet(NameSearch search) {
        Optional<String> hideable =
                controller.isCatalogConfirmed() ? Optional.empty() : search.hideableIn(controller.catalog());
        return hideable.isPresent()
                ? unconfirmed(hideable.get())
                : search.contestedIn(controller.catalog())
                        .map(SettledNames::passing)
                        .orElse(null);
    }

    private @Nullable SqlError whyNotYet(Premise name) {
        if (name.isPassingIn(controller.catalog())) {
            return passing(name.subject());
        }
        if (!controller.isCatalogConfirmed()
                && name.found()
                        .filter(id -> controller.catalog().viewOfRelation(id).isPresent()
                                || controller.catalog().inlined(id).isPresent())
                        .isPresent()) {
            return unconfirmed(name.subject());
        }

        return null;
    }

    private static SqlError passing(String name) {
        return new SqlError(
                SqlState.CANNOT_CONNECT_NOW,
                "\"" + name + "\" has a new meaning, but a gateway may still show the old one",
                "The controller must reach this gateway, and all the others. Unless the name meant a table, every shard of the view store will do for those.");
    }

    private static SqlError unconfirmed(String name) {
        return new SqlError(
                SqlState.CANNOT_CONNECT_NOW,
                "this gateway has not reached the controller since it started, so it can't tell what \"" + name
                        + "\" means now");
    }

    /** What a statement's views must reflect. One that has taken another's name must also have come as far as that had. */
    public Frontier atLeast(List<Premise> names, Frontier wanted) {
        Catalog catalog = controller.catalog();
        return catalog.namesVersion() == 0
                ? wanted
                : names.stream()
                        .flatMap(name -> name.namingIn(catalog).stream())
                        .map(naming -> withoutFutureTime(naming.leastFrontier(catalog)))
                        .reduce(wanted, Frontier::join);
    }

    /** Time starts again once the clocks have been set back and no view reads it. */
    public Frontier withoutFutureTime(Frontier frontier) {
        Frontier heads = controller.heads();
        return frontier.has(Frontier.TIME)
                        && heads.has(Frontier.TIME)
                        && frontier.position(Frontier.TIME) - heads.position(Frontier.TIME)
                                > Watch.TimeCheck.TOLERANCE_MICROS
                ? frontier.withoutTime()
                : frontier;
    }
}
