package io.freshet.controller.placement;

import io.freshet.controller.moments.MomentLog;
import io.freshet.controller.placement.RangeReport.Phase;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ShardMap;
import io.freshet.source.BigTransaction;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Gives each group that reads a big transaction's tables a shadow, and holds the seal until those are ready. Every group takes the
 * transactions one at a time and in one order, so no two seals wait for each other. Nothing here affects an answer.
 */
public final class Preparations {
    private static final Logger LOG = LoggerFactory.getLogger(Preparations.class);

    /** A seal doesn't wait for a group that has made no headway for this long. */
    private static final Duration STALL = Duration.ofSeconds(10);

    /** Nor for one that has been late for this long anyway. */
    private static final Duration LATE = Duration.ofSeconds(2);

    /** A transaction that has had no piece for this long loses its shadows, until it has another. */
    private static final Duration IDLE = Duration.ofMinutes(1);

    private final Env env;
    private final ShadowCounters counters;
    private final Workers workers;
    private final Midnights midnights;
    private final Origins origins;
    private final Function<String, @Nullable SourceProbe> probes;

    /** In the order of their turns. */
    private final SequencedMap<Upcoming, Preparation> preparations = new LinkedHashMap<>();

    // These go by group.
    private final Map<Long, ShadowWatch> shadows = new LinkedHashMap<>();

    /** For a group that is yet to take over its views, the shadow of one that publishes them. */
    private final Map<Long, ShadowWatch> inherited = new HashMap<>();

    private final Map<Long, Duration> lateSince = new HashMap<>();

    private Duration now = Duration.ZERO;

    /** {@code runs} are those that an earlier leader left, whose shadows keep their turns. */
    public Preparations(
            Env env,
            Workers workers,
            MomentLog moments,
            Function<String, @Nullable SourceProbe> probes,
            List<Run> runs) {
        this.midnights = new Midnights(workers, moments);
        this.origins = new Origins(env, workers);
        this.env = env;
        this.counters = ShadowCounters.in(env.metrics());
        this.workers = workers;
        this.probes = probes;
        placed(runs);
    }

    public void tick(Duration elapsed) {
        now = now.plus(elapsed);
    }

    public boolean isBusy() {
        return !preparations.isEmpty();
    }

    /** Takes a source's open transactions, and renews the holds on their seals. */
    public void heard(String source, List<BigTransaction> open) {
        preparations.forEach((upcoming, preparation) -> {
            if (upcoming instanceof Upcoming.Commit commit && commit.source().equals(source)) {
                preparation.unlisted();
            }
        });
        for (BigTransaction transaction : open) {
            Upcoming.Commit upcoming = new Upcoming.Commit(source, transaction.id());
            Preparation preparation = preparationOf(upcoming);
            preparation.listed(transaction, now);
            tellSource(upcoming, preparation.isHeld());
        }
    }

    /** Takes the placement after each change. */
    public void placed(List<Run> runs) {
        shadows.values().removeIf(shadow -> !runs.contains(shadow.run()));
        inherited.values().retainAll(shadows.values());
        for (Run run : runs) {
            Upcoming upcoming = run.prepares();
            if (upcoming != null) {
                preparationOf(upcoming);
                shadows.computeIfAbsent(run.group(), _ -> new ShadowWatch(run, upcoming, now));
                origins.forget(run.group());
            }
        }
    }

    /** The group's shadow, until it is one of its members. */
    public Optional<Run> shadowOf(Group group) {
        return Optional.ofNullable(shadows.get(group.id()))
                .map(ShadowWatch::run)
                .filter(workers::isShadow);
    }

    /**
     * Whether no run of the group should be told to take its leases: they are about to pass to its shadow, or are with an
     * earlier group whose shadow would then be wasted.
     */
    public boolean keepsLeasesFrom(Group group) {
        ShadowWatch shadow = shadows.get(group.id());
        return shadow == null
                ? inherited.containsKey(group.id())
                : shadow.isReady(now) && !preparationOf(shadow).isHeld();
    }

    public @Nullable Part partOf(Run run) {
        ShadowWatch shadow = shadows.getOrDefault(run.group(), inherited.get(run.group()));
        if (shadow == null) {
            return origins.partOf(run);
        }
        Preparation preparation = preparationOf(shadow);
        if (run.id() == shadow.run().id()) {
            return preparation.hasEnded() ? new Part.Hurry() : null;
        }
        long patience = preparation.patienceMillis(shadow);
        return patience == 0 ? null : new Part.Yield(shadow.upcoming(), patience);
    }

    /** What is being prepared, in words for the operator. It is empty if nothing is. */
    public String describe() {
        return preparations.entrySet().stream()
                .filter(each -> each.getValue().isHeld())
                .map(each -> "computing %s (%d rows) ahead:%s"
                        .formatted(each.getKey(), each.getValue().rows(), describeShadows(each.getKey())))
                .collect(Collectors.joining("; "));
    }

    private String describeShadows(Upcoming upcoming) {
        String all = shadows.values().stream()
                .filter(shadow -> shadow.upcoming().equals(upcoming))
                .map(shadow -> " group " + shadow.run().group() + " "
                        + (shadow.isReady(now)
                                ? "is ready"
                                : "has " + (int) (100 * preparationOf(shadow).share(shadow)) + "%"))
                .collect(Collectors.joining(","));
        return all.isEmpty() ? " no group has begun" : all;
    }

    /** Reads the workers' reports, asks for checkpoints, and releases the seals that have nothing left to wait for. */
    public void observe(List<Group> groups) {
        watchTheClock(groups);
        shadows.values()
                .forEach(shadow -> shadow.observe(
                        workers.readiness(shadow.run()), preparationOf(shadow).awaitsPieces(), now));
        preparations
                .entrySet()
                .removeIf(each -> !each.getValue().isListed()
                        && shadows.values().stream()
                                .noneMatch(shadow -> shadow.upcoming().equals(each.getKey())));
        origins.keepOnly(preparations.isEmpty() ? List.of() : groups);
        inherited.clear();
        if (preparations.isEmpty()) {
            lateSince.clear();
            return;
        }
        for (Upcoming upcoming : List.copyOf(preparations.keySet())) {
            if (hasPassed(STALL, preparationOf(upcoming).grewAt())) {
                // An idle transaction keeps no other waiting.
                preparations.putLast(upcoming, preparationOf(upcoming));
            }
        }
        for (Group group : groups) {
            if (group.speaker().health().waitingFor() == null) {
                lateSince.remove(group.id());
            } else {
                lateSince.putIfAbsent(group.id(), now);
            }
            Optional<Upcoming> next = shadows.containsKey(group.id()) ? Optional.empty() : nextFor(group, groups);
            origins.ask(group, next.map(this::preparationOf).orElse(null), now);
            noteSuccessors(group, groups);
        }
        preparations.forEach((upcoming, preparation) -> {
            if (upcoming instanceof Upcoming.Commit commit
                    && preparation.isHeld()
                    && preparation.isLogged()
                    && groups.stream().noneMatch(group -> isAwaited(group, upcoming, groups))) {
                release(commit, groups);
            }
            if (upcoming instanceof Upcoming.Commit commit) {
                SourceProbe probe = probes.apply(commit.source());
                if (probe != null) {
                    probe.noteComputed(commit.id(), computedThrough(upcoming, groups));
                }
            }
        });
    }

    /** The last piece that every group has which is worth waiting for. */
    private long computedThrough(Upcoming upcoming, List<Group> groups) {
        return groups.stream()
                .filter(group -> isAwaited(group, upcoming, groups))
                .map(group -> shadows.get(group.id()))
                .mapToLong(shadow -> shadow != null && shadow.upcoming().equals(upcoming) ? shadow.through() : 0)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private void watchTheClock(List<Group> groups) {
        List<Upcoming.Midnight> known = new ArrayList<>();
        preparations.forEach((upcoming, preparation) -> {
            if (upcoming instanceof Upcoming.Midnight midnight) {
                preparation.unlisted();
                known.add(midnight);
            }
        });
        midnights.forEach(groups, known, (next, rows) -> preparationOf(next).foreseen(rows, now));
    }

    private void noteSuccessors(Group group, List<Group> groups) {
        ShadowWatch shadow = shadows.get(group.id());
        if (shadow != null && group.superseded() && (group.isPublishing() || keepsLeasesFrom(group))) {
            Set<Long> views = Set.copyOf(group.views());
            groups.stream()
                    .filter(later -> !later.superseded()
                            && !later.isPublishing()
                            && later.views().stream().anyMatch(views::contains))
                    .forEach(later -> inherited.put(later.id(), shadow));
        }
    }

    private void release(Upcoming.Commit upcoming, List<Group> groups) {
        Preparation preparation = preparationOf(upcoming);
        List<Long> unready = groups.stream()
                .filter(group -> group.isPublishing()
                        && preparation.concerns(group.speaker().run()))
                .map(Group::id)
                .filter(group -> shadows.values().stream()
                        .noneMatch(shadow -> shadow.run().group() == group
                                && shadow.upcoming().equals(upcoming)
                                && shadow.isReady(now)))
                .toList();
        if (unready.isEmpty()) {
            LOG.atLevel(shadows.isEmpty() ? Level.DEBUG : Level.INFO).log("Every group is ready for {}", upcoming);
        } else {
            LOG.warn(
                    "Groups {} have not computed {} ahead, so their views will lag once it commits. Check their workers.",
                    unready,
                    upcoming);
        }
        (unready.isEmpty() ? counters.prepared() : counters.unprepared()).increment();
        preparation.release();
        tellSource(upcoming, false);
    }

    /** The shadows to start and stop. One that has computed its seal is placed again as an ordinary run. */
    public Placement.Change plan(List<Group> groups) {
        List<Run> started = new ArrayList<>();
        List<Long> stopped = new ArrayList<>();
        for (ShadowWatch shadow : shadows.values()) {
            Run run = shadow.run();
            String reason = workers.isShadow(run) ? reasonToStop(shadow, groups) : null;
            if (!workers.isShadow(run)) {
                LOG.info("Run {} of group {} has computed {} ahead", run.id(), run.group(), shadow.upcoming());
                stopped.add(run.id());
                started.add(run.sealed());
                counters.sealed().increment();
            } else if (reason != null) {
                LOG.info("Run {} of group {} gives up {}: {}", run.id(), run.group(), shadow.upcoming(), reason);
                stopped.add(run.id());
                if (!workers.health(run).isSound()) {
                    preparationOf(shadow).shadowLost(run.group());
                }
                counters.dropped().increment();
            }
        }
        for (Group group : groups) {
            origins.newShadow(group).ifPresent(shadow -> {
                started.add(shadow);
                counters.started().increment();
            });
        }
        return new Placement.Change(started, stopped);
    }

    private @Nullable String reasonToStop(ShadowWatch shadow, List<Group> groups) {
        RunHealth health = workers.health(shadow.run());
        if (!health.isSound()) {
            return health.hasStopped() ? "it has stopped" : health.silentWorker() + " is silent";
        }
        Group group = groups.stream()
                .filter(each -> each.id() == shadow.run().group())
                .findFirst()
                .orElse(null);
        if (group == null || (!canFork(group, groups) && !keepsLeasesFrom(group))) {
            return "its views are moving";
        }
        Preparation preparation = preparationOf(shadow);
        if (!preparation.isHeld()) {
            return hasPassed(STALL, shadow.advancedAt()) && hasPassed(STALL, preparation.listedAt())
                    ? "it is making no headway"
                    : null;
        }
        return nextFor(group, groups).equals(Optional.of(shadow.upcoming())) ? null : "it is idle, or another is first";
    }

    private Optional<Upcoming> nextFor(Group group, List<Group> groups) {
        return preparations.keySet().stream()
                .filter(upcoming -> wants(group, upcoming, groups))
                .findFirst();
    }

    private boolean wants(Group group, Upcoming upcoming, List<Group> groups) {
        Preparation preparation = preparationOf(upcoming);
        return preparation.isHeld()
                && preparation.concerns(group.speaker().run())
                && preparation.hasTriesLeft(group.id())
                && !hasPassed(IDLE, preparation.grewAt())
                && canFork(group, groups);
    }

    /** A view has one fork at most, so while it passes from group to group only the one that publishes it has a shadow. */
    private boolean canFork(Group group, List<Group> groups) {
        if (group.views().isEmpty() || env.config().shardMap().phase() != ShardMap.Phase.SETTLED) {
            return false;
        }
        return group.isPublishing()
                || (!group.superseded()
                        && !group.runs(RunHealth::isReady).isEmpty()
                        && groups.stream()
                                .noneMatch(other ->
                                        other.superseded() && other.sources().equals(group.sources())));
    }

    private boolean isAwaited(Group group, Upcoming upcoming, List<Group> groups) {
        if (!wants(group, upcoming, groups) || hasPassed(LATE, lateSince.getOrDefault(group.id(), now))) {
            return false;
        }
        ShadowWatch shadow = shadows.get(group.id());
        if (shadow != null) {
            boolean isItsTurn = shadow.upcoming().equals(upcoming);
            boolean isWaiting = shadow.isReady(now) || shadow.upcoming() instanceof Upcoming.Midnight;
            return isWaiting ? !isItsTurn : !hasPassed(STALL, shadow.advancedAt());
        }
        Optional<Duration> askedAt = origins.askedAt(group);
        if (askedAt.isPresent()) {
            return !hasPassed(STALL, askedAt.get());
        }
        // No run can give a checkpoint now, but one that is making up for the last big transaction soon will.
        return !group.runs(health -> health.isSound() && health.phase() == Phase.CATCHING_UP)
                .isEmpty();
    }

    private boolean hasPassed(Duration length, Duration since) {
        return now.minus(since).compareTo(length) >= 0;
    }

    private void tellSource(Upcoming.Commit upcoming, boolean holds) {
        SourceProbe probe = probes.apply(upcoming.source());
        if (probe != null && holds) {
            probe.deferSeal(upcoming.id());
        } else if (probe != null) {
            probe.releaseSeal(upcoming.id());
        }
    }

    private Preparation preparationOf(Upcoming upcoming) {
        return preparations.computeIfAbsent(upcoming, _ -> new Preparation(upcoming, now));
    }

    private Preparation preparationOf(ShadowWatch shadow) {
        return preparationOf(shadow.upcoming());
    }
}
