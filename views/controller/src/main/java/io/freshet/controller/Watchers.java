package io.freshet.controller;

import io.freshet.catalog.CatalogDelta;
import io.freshet.catalog.ViewDef;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.controller.moments.MomentClock;
import io.freshet.controller.moments.MomentFinder;
import io.freshet.controller.placement.Group;
import io.freshet.controller.placement.RunHealth;
import io.freshet.controller.protocol.Watch;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.net.Link;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the gateways told of the catalog, the time, and what each view waits for. */
final class Watchers {
    private static final Duration PULSE = Duration.ofMillis(100);

    /** Between two pieces of any catalogs the loop attends to its peers, or a new leader would lose them to its own watchers. */
    private static final Duration BETWEEN_PIECES = Duration.ofMillis(1);

    private final Env env;
    private final ReplicatedGroup<?> log;
    private final ControllerState state;
    private final MomentFinder finder;
    private final MomentClock clock;
    private final Set<WatchFeed> feeds = new LinkedHashSet<>();
    private final Deque<Runnable> turns = new ArrayDeque<>();
    private final Timer ticker;
    private final CatalogSpread spread;
    private final Setbacks setbacks = new Setbacks();
    private @Nullable CatalogDelta lastChange;
    private Watch.@Nullable Event lastEvent;
    private List<Watch.Group> lastGroups = List.of();
    private Watch.Groups described = Watch.Groups.of(lastGroups);

    Watchers(Env env, ReplicatedGroup<?> log, ControllerState state, MomentFinder finder, MomentClock clock) {
        this.env = env;
        this.log = log;
        this.state = state;
        this.spread = new CatalogSpread(env, state.catalog());
        this.finder = finder;
        this.clock = clock;
        this.ticker = env.every(PULSE, () -> broadcast(pulse()));
    }

    CatalogSpread spread() {
        return spread;
    }

    Link.Listener<Watch.Request> accept(Link<Watch.Event> link) {
        return new Link.Listener<>() {
            private @Nullable WatchFeed feed;

            @Override
            public void onMessage(Watch.Request request) {
                if (request instanceof Watch.Seen(long version)) {
                    spread.seen(link, version);
                    return;
                }
                Watch.Start start = (Watch.Start) request;
                boolean isCurrent = hasCatalog(start, state.catalog().version());
                // A leader that has begun an era has changed the catalog before any gateway finds it.
                Watch.Event missed =
                        lastChange != null && hasCatalog(start, lastChange.version() - 1) ? lastEvent : null;
                spread.seen(link, isCurrent || missed != null ? start.version() : 0);
                feed = new WatchFeed(
                        link, isCurrent || missed != null ? null : encodedCatalog(), Watchers.this::awaitTurn);
                feeds.add(feed);
                if (missed != null) {
                    feed.send(missed);
                }
                List.of(new Watch.Members(state.membership()), described, pulse())
                        .forEach(feed::send);
            }

            @Override
            public void onWritable() {
                if (feed != null) {
                    feed.pump();
                }
            }
        };
    }

    void catalogChanged(CatalogDelta delta) {
        lastChange = delta;
        spread.onChanged(state.catalog());
        lastEvent = Watch.EncodedChange.of(delta);
        broadcast(lastEvent);
    }

    void membershipChanged() {
        broadcast(new Watch.Members(state.membership()));
    }

    void describe(List<Group> groups) {
        setbacks.observe(groups);
        Stream<Watch.Group> placed = groups.stream()
                .sorted(Comparator.comparing(Group::isPublishing))
                .map(group -> new Watch.Group(
                        group.views(),
                        group.speaker().run().workerNames(),
                        setbacks.explain(group, waitingFor(group)),
                        group.isSettled(),
                        group.isStopped() ? group.breakage() : null));
        List<Watch.Group> current = Stream.concat(unplaced(groups), placed).toList();
        if (!current.equals(lastGroups)) {
            lastGroups = current;
            described = Watch.Groups.of(current);
            broadcast(described);
        }
    }

    void close() {
        ticker.cancel();
        turns.clear();
    }

    /** A number alone is no proof: a controller that was restored may have reached it by other changes. */
    private boolean hasCatalog(Watch.Start start, long version) {
        return start.version() == version && start.known() != null && log.continues(start.known());
    }

    private EncodedCatalog encodedCatalog() {
        return feeds.stream()
                .flatMap(feed -> feed.sending(state.catalog().version()).stream())
                .findFirst()
                .orElseGet(() -> new EncodedCatalog(state.catalog()));
    }

    private void awaitTurn(Runnable turn) {
        turns.add(turn);
        if (turns.size() == 1) {
            env.schedule(BETWEEN_PIECES, this::giveTurn);
        }
    }

    private void giveTurn() {
        Runnable next = turns.poll();
        if (!turns.isEmpty()) {
            env.schedule(BETWEEN_PIECES, this::giveTurn);
        }
        if (next != null) {
            next.run();
        }
    }

    /** A view is placed once there is a moment of its sources, which during a first snapshot takes a while. */
    private Stream<Watch.Group> unplaced(List<Group> groups) {
        Set<Long> placed =
                groups.stream().flatMap(group -> group.views().stream()).collect(Collectors.toSet());
        Map<List<String>, List<Long>> bySources = new LinkedHashMap<>();
        for (ViewDef view : state.catalog().runningViews()) {
            if (!placed.contains(view.id())) {
                bySources
                        .computeIfAbsent(view.sources(), _ -> new ArrayList<>())
                        .add(view.id());
            }
        }
        return bySources.entrySet().stream()
                .map(each -> new Watch.Group(each.getValue(), List.of(), finder.waitingFor(each.getKey()), false, null))
                .filter(group -> group.waitingFor() != null);
    }

    private @Nullable String waitingFor(Group group) {
        String ofSources = finder.waitingFor(group.sources());
        if (ofSources != null) {
            return ofSources;
        }
        RunHealth health = group.speaker().health();
        if (health.silentWorker() != null) {
            return health.silentWorker() + ", which is silent";
        }
        if (health.waitingFor() != null) {
            return health.waitingFor();
        }
        return switch (health.phase()) {
            case FILLING ->
                "its workers, which are filling it (" + group.speaker().load().fillPercent() + "%)";
            case CATCHING_UP -> "its workers, which are catching up";
            case FAILED, BROKEN -> "workers to take over from those that failed";
            case READY -> null;
        };
    }

    private Watch.Pulse pulse() {
        return new Watch.Pulse(
                clock.tickMicros(), state.moments().heads().withoutTime(), clock.check(), log.bookmark());
    }

    private void broadcast(Watch.Event event) {
        feeds.removeIf(feed -> !feed.isOpen());
        feeds.forEach(feed -> feed.send(event));
    }
}
