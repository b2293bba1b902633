package io.freshet.controller;

import io.freshet.catalog.CatalogChange;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sees to it that sources free the tables that the catalog has dropped. The gateway that dropped one tells its source
 * too, and has a period's start, but it may die first or find no primary. For the same reason it decides the DDL
 * behind a fence or a tentative table that a source has had for too long, and tells sources of staged rows that have been committed.
 */
final class DroppedTables {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    private final ControllerState state;
    private final Map<String, SourceProbe> probes;
    private final Consumer<Command> log;
    private final CatalogDesk desk;
    private final Timer ticker;
    private Set<Long> seenBefore = Set.of();

    /** For each table that has had staged rows, the generation that this leader has told its source. */
    private Map<Long, Integer> announced = Map.of();

    DroppedTables(
            Env env, ControllerState state, Map<String, SourceProbe> probes, CatalogDesk desk, Consumer<Command> log) {
        this.desk = desk;
        this.state = state;
        this.probes = probes;
        this.log = log;
        this.ticker = env.every(PERIOD, this::tellSources);
        probes.values().forEach(probe -> probe.onOverdueFence(fenced -> decide(probe, fenced)));
    }

    void close() {
        ticker.cancel();
    }

    /** Lands staged rows at once, or writes that are sent long after their gateway has died would come before them. */
    void catalogChanged() {
        Map<Long, Integer> told = new HashMap<>();
        for (TableDef table : state.catalog().tables()) {
            SourceProbe probe = table.notes().joint() == 0 ? null : probes.get(table.source());
            if (probe != null && probe.isResponsive()) {
                if (!table.generation().equals(announced.get(table.id()))) {
                    probe.announce(table);
                }
                told.put(table.id(), table.generation());
            }
        }
        announced = told;
    }

    /** The source asks until it has an answer. If the table is gone, that comes with the order to free it. */
    private void decide(SourceProbe probe, TableDef fenced) {
        TableDef table = state.catalog().table(fenced.id()).orElse(null);
        if (table != null && table.generation() > fenced.generation()) {
            probe.announce(table);
        } else if (table != null) {
            desk.change(List.of(new CatalogChange.PassFence(table.id(), table.generation(), null)), () -> {});
        } else if (fenced.isTentative() && state.unfreedTables().containsKey(fenced.id())) {
            free(probe, fenced.id());
        } else if (fenced.isTentative()) {
            log.accept(new Command.AbortTable(fenced.id(), fenced.source()));
        }
    }

    private void free(SourceProbe probe, long id) {
        probe.free(id, () -> log.accept(new Command.TableFreed(id)));
    }

    private void tellSources() {
        catalogChanged();
        Map<Long, String> unfreed = state.unfreedTables();
        unfreed.forEach((id, source) -> {
            SourceProbe probe = probes.get(source);
            if (probe != null && seenBefore.contains(id)) {
                free(probe, id);
            }
        });
        seenBefore = Set.copyOf(unfreed.keySet());
    }
}
