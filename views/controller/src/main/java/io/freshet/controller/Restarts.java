package io.freshet.controller;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.core.Frontier;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Begins a new {@linkplain Property.Eras era} when most of the controller's voters have restarted. No node can tell that from a copy of
 * the whole cluster that was put back, which will give its original's positions to other commits.
 */
final class Restarts {
    /** Ids rise by up to this, so that no entry of a client's frontier falls, and two copies almost never draw the same. */
    private static final long WIDEST_STEP = 1 << 26;

    private Restarts() {}

    /** A leader calls this before it proposes anything else, so the era ends at the last moment that the folders had. */
    static void note(ReplicatedGroup.Memory memory, ControllerState state, CatalogDesk desk, RandomGenerator random) {
        Frontier reached = state.moments().heads();
        if (memory.isSure() || state.moments().lastSeq() == 0) {
            return;
        }
        long step = random.nextLong(1, WIDEST_STEP);
        desk.change(
                catalog -> List.of(
                        new CatalogChange.SetProperty(Property.Eras.of(catalog).endedAt(reached, step)),
                        // A gateway then shows no later moment until it knows of the era.
                        new CatalogChange.SetProperty(new Property.NamesVersion(catalog.version() + 1))),
                () -> {});
    }
}
