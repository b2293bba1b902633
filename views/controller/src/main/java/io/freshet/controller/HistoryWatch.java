package io.freshet.controller;

import io.freshet.consensus.Bookmark;
import io.freshet.controller.placement.Group;
import io.freshet.core.Frontier;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.SourceProbe;
import io.freshet.store.StoreAdmin;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's part in noticing that a source or a store shard has forgotten commits. */
final class HistoryWatch {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryWatch.class);
    private static final Duration PERIOD = Duration.ofMillis(50);
    private static final Duration SHARDS_PERIOD = Duration.ofMillis(500);

    private final ControllerState state;
    private final BiConsumer<Command, Runnable> proposer;
    private final StoreAdmin stores;
    private final List<Timer> timers;
    private boolean proposing;

    HistoryWatch(
            Env env,
            ControllerState state,
            Map<String, SourceProbe> probes,
            StoreAdmin stores,
            BiConsumer<Command, Runnable> proposer) {
        this.state = state;
        this.proposer = proposer;
        this.stores = stores;
        probes.forEach(this::watch);
        this.timers = List.of(
                env.every(PERIOD, () -> probes.forEach(this::examine)),
                env.every(SHARDS_PERIOD, () -> witness(stores.bookmarks())));
    }

    void watch(String source, SourceProbe probe) {
        probe.requireHistory(state.witness().sources().get(source));
    }

    /** What to log with a moment of these sources. */
    static Map<String, Bookmark> bookmarks(Map<String, SourceProbe> probes, Frontier moment) {
        Map<String, Bookmark> bookmarks = new TreeMap<>();
        probes.forEach((name, probe) -> {
            Bookmark bookmark = probe.bookmark();
            if (bookmark != null && moment.has(name)) {
                bookmarks.put(name, bookmark);
            }
        });
        return bookmarks;
    }

    /** A stopped view can't catch up to show that its shard has forgotten nothing of it. */
    void observe(List<Group> groups) {
        stores.stopped(groups.stream()
                .filter(Group::isStopped)
                .map(group -> group.views().getFirst())
                .toList());
    }

    void close() {
        timers.forEach(Timer::cancel);
    }

    private void witness(Map<Integer, Bookmark> shards) {
        if (!shards.equals(state.witness().shards())) {
            proposer.accept(new Command.WitnessShards(shards), stores::witnessed);
        }
    }

    private void examine(String source, SourceProbe probe) {
        if (proposing || !probe.hasForgotten()) {
            return;
        }
        boolean isInUse = state.moments().heads().has(source)
                || state.placement().runs().stream()
                        .anyMatch(run -> run.sources().contains(source));
        if (isInUse) {
            LOG.warn("Source {} has lost acknowledged commits. No view that read it goes on.", source);
            proposing = true;
            proposer.accept(new Command.DisownSource(source), () -> proposing = false);
        } else if (!state.witness().sources().containsKey(source)) {
            probe.requireHistory(null);
        }
    }
}
