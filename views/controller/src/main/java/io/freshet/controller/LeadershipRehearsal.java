package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.controller.moments.MomentLog;
import io.freshet.controller.placement.Group;
import io.freshet.controller.placement.Placement;
import io.freshet.controller.placement.Planner;
import io.freshet.controller.placement.Situation;
import io.freshet.controller.placement.Succession;
import io.freshet.controller.placement.Workers;
import io.freshet.controller.protocol.CatalogPieces;
import io.freshet.controller.protocol.Watch;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Has a voter do a new leader's first work on another thread, and throw the result away. With cold code that work holds
 * the loop for a third of a second, while every view waits for a moment.
 */
final class LeadershipRehearsal {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final int ROUNDS = 3;

    private final Env env;
    private final ControllerState state;
    private int rehearsedViews;

    private LeadershipRehearsal(Env env, ControllerState state) {
        this.env = env;
        this.state = state;
    }

    static void start(Env env, ControllerState state) {
        env.every(PERIOD, new LeadershipRehearsal(env, state)::rehearseIfGrown);
    }

    private void rehearseIfGrown() {
        Catalog catalog = state.catalog();
        Placement placement = state.placement();
        ClusterConfig config = env.config();
        if (catalog.views().size() > 2 * rehearsedViews && !placement.runs().isEmpty()) {
            rehearsedViews = catalog.views().size();
            env.offload(() -> rehearse(catalog, placement, config), () -> {});
        }
    }

    private static void rehearse(Catalog catalog, Placement placement, ClusterConfig config) {
        for (int round = 0; round < ROUNDS; round++) {
            CatalogPieces pieces = new CatalogPieces(catalog);
            while (pieces.hasNext()) {
                Watch.PROTOCOL.replies().encode(new Watch.Definitions(pieces.next()));
            }
            Watch.PROTOCOL.replies().encode(new Watch.RestOfCatalog(catalog.version()));
            Workers workers = new Workers(0, PERIOD, PERIOD);
            List<Group> groups = Group.all(placement, catalog, workers);
            new Succession().tick(groups, PERIOD);
            new Setbacks().observe(groups);
            new Planner(new MomentLog(), 1, new SplittableRandom(0))
                    .plan(new Situation(
                            catalog,
                            groups,
                            placement.nextGroup(),
                            workers.live(),
                            Set.of(),
                            workers.sick().withBadDisks(workers.live()),
                            workers::capacity,
                            config,
                            Map.of()));
        }
    }
}
