package io.freshet.capture;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.access.Revocation;
import io.freshet.catalog.access.RoleChange;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Ends each {@link Revocation} once its source has caught up, so that later renamings leave grants alone. It belongs to one loop. */
final class RevocationSettler {
    private static final Duration RETRY = Duration.ofMillis(100);

    private final Env env;
    private final ControllerClient controller;
    private boolean busy;

    RevocationSettler(Env env, ControllerClient controller) {
        this.env = env;
        this.controller = controller;
    }

    /** Keeps trying for as long as the catalog has any. */
    @SuppressWarnings("FutureReturnValueIgnored") // Whatever the outcome, the catalog tells what is left to do.
    void wake() {
        if (busy || unsettledIn(controller.catalog()).findAny().isEmpty()) {
            return;
        }
        busy = true;
        controller
                .takeMoments()
                .thenCompose(this::settle)
                .whenComplete((_, _) -> env.execute(() -> env.schedule(RETRY, () -> {
                    busy = false;
                    wake();
                })));
    }

    private CompletableFuture<?> settle(List<Moment> moments) {
        List<CatalogChange> changes = unsettledIn(controller.catalog())
                .flatMap(revocation -> moments.stream()
                        .filter(moment -> moment.frontier().sources().stream()
                                .anyMatch(source -> revocation.isSettledBy(source, moment.tickMicros())))
                        .<CatalogChange>map(moment -> new CatalogChange.ChangeRole(
                                new RoleChange.SettleRevocations(revocation.source(), moment.tickMicros()))))
                .distinct()
                .toList();
        return changes.isEmpty() ? CompletableFuture.completedFuture(changes) : controller.changeCatalog(changes);
    }

    private static Stream<Revocation> unsettledIn(Catalog catalog) {
        return catalog.roles().all().stream().flatMap(role -> role.unsettled().stream());
    }
}
