package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.protocol.PackedViews;
import io.freshet.runtime.Env;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Packs the definitions of runs for one round of orders. Those of many views are packed on another thread, since moments wait for the loop. */
final class Packer {
    /** So many views over ten sources each take about a millisecond. */
    private static final int MOST_ON_THE_LOOP = 32;

    private final Env env;
    private final Runnable onPacked;
    private final Map<List<Long>, PackedViews> packed = new HashMap<>();
    private final Set<List<Long>> underWay = new HashSet<>();

    /** @param onPacked gives a round of orders, or else what was packed is lost */
    Packer(Env env, Runnable onPacked) {
        this.env = env;
        this.onPacked = onPacked;
    }

    /** These views and all that they read, or nothing yet. */
    Optional<PackedViews> of(List<Long> views, Catalog catalog) {
        if (packed.containsKey(views) || underWay.contains(views)) {
            return Optional.ofNullable(packed.get(views));
        }
        List<ViewDef> definitions = catalog.withDependencies(
                views.stream().flatMap(id -> catalog.view(id).stream()).toList());
        if (definitions.size() <= MOST_ON_THE_LOOP) {
            return Optional.of(packed.computeIfAbsent(views, _ -> PackedViews.of(definitions)));
        }
        underWay.add(views);
        env.offload(() -> PackedViews.of(definitions), result -> {
            underWay.remove(views);
            packed.put(views, result);
            onPacked.run();
            packed.remove(views);
        });
        return Optional.empty();
    }

    void endRound() {
        packed.clear();
    }
}
