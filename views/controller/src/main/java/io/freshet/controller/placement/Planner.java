package io.freshet.controller.placement;

import io.freshet.catalog.FollowedTables;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.moments.MomentLog;
import io.freshet.controller.placement.Group.Member;
import io.freshet.controller.placement.RunFactory.Shortage;
import io.freshet.core.Moment;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.ShardMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which runs to start and stop, so that every view has a group, and every group a holder and its standbys. It
 * has one way to change anything: start a run beside the old one, and stop the old one when the new has caught up.
 */
public final class Planner {
    private static final Logger LOG = LoggerFactory.getLogger(Planner.class);
    /** A run that fails as soon as it starts is not tried again more often than this. */
    private static final Duration SHORTEST_LIFE = Duration.ofMillis(500);
    /** A run from a checkpoint has the processors to itself for this long. Then a fill races it, in case it has far to go. */
    private static final Duration HEAD_START = Duration.ofSeconds(15);

    /** A recent checkpoint leaves far less work than a fill, so whatever slows its run would slow a fill more. */
    private static final Duration LONG_HEAD_START = Duration.ofMinutes(1);

    private static final Duration RECENT = Duration.ofMinutes(3);

    private static final Duration MERGE_AFTER_BREAK = Duration.ofMinutes(30);
    /** A view that a standby carries is not filled in its new group at once, since that would take processors from its costly step. */
    private static final Duration CARRIED_ALONE = Duration.ofSeconds(3);

    /** One group is examined for a move this often, so that hundreds of them never hold up a moment. */
    private static final Duration EXAMINE_EVERY = Duration.ofMillis(100);

    /** A group whose steps take longer would only hold up any that it was merged with. */
    private static final long SLOW_STEP_MICROS = 250_000;

    private static final int WORKERS_A_REBUILD = 4;

    /** Seating ninety groups among a thousand workers in one round held the leader up until it was deposed, and then each successor. */
    private static final int NEW_GROUPS_A_ROUND = 10;

    /** An examination looks at every worker, so each so many of them space examinations out. */
    private static final int WORKERS_AN_EXAMINATION = 200;

    /** A move to workers that stand by takes little from the rest. Each so many of them allow one more at a time. */
    private static final int SPARES_A_MOVE = 8;

    /** Where several runs may move at once, this many groups on overloaded workers are examined out of turn. */
    private static final int EXAMINED_OUT_OF_TURN = 8;

    private final MomentLog moments;
    private final int copies;
    private final RandomGenerator random;
    private final Births births = new Births();
    private final Map<Long, Duration> startedAt = new HashMap<>();
    private final Rests rests = new Rests();
    private final Set<Long> knownEvicted = new HashSet<>();
    private final Affinity affinity = new Affinity();
    private final Handovers handovers = new Handovers();
    private final Backlog backlog = new Backlog();
    private final Rebalancer rebalancer;
    private final SavedRuns saved;
    private Duration examinedAt = Duration.ZERO;
    private int examinations;
    private int urgentExaminations;
    private long firstOwnGroup = Long.MAX_VALUE;
    private Duration mergeAfter = Duration.ZERO;
    private Duration now = Duration.ZERO;
    private Duration catalogChangedAt = Duration.ZERO;

    /** A planner that keeps {@code copies} runs of each group. */
    public Planner(MomentLog moments, int copies, RandomGenerator random) {
        this.moments = moments;
        this.copies = copies;
        this.random = random;
        this.rebalancer = new Rebalancer(copies);
        this.saved = new SavedRuns(moments);
    }

    public int copies() {
        return copies;
    }

    /** Whether some run will move if its reason lasts. */
    public boolean hasMovesInMind() {
        return rebalancer.hasWishes();
    }

    public SavedRuns saved() {
        return saved;
    }

    public void tick(Duration elapsed) {
        now = now.plus(elapsed);
    }

    /** Holds new views back until {@link #born}, and until their sources have a moment from this tick or later. */
    public void expect(List<ViewDef> views, long tickMicros) {
        views.forEach(view -> births.expect(view.id(), tickMicros));
        catalogChangedAt = now;
    }

    /**
     * A moment has been taken since these views were created. They will be filled at it or later, so that they hold
     * every earlier commit. Unless more views follow, they have a version for any transaction that begins from now on.
     */
    public void born(List<ViewDef> views) {
        views.forEach(view -> births.born(view.id(), views.getFirst().id(), moments.latest(view.sources()), now));
        catalogChangedAt = now;
    }

    /** The groups whose workers are to be told of their runs. A new group of carried views is logged at once, so that it outlasts a restart, and built later. */
    public List<Group> toBuild(List<Group> groups) {
        Set<Long> carried =
                groups.stream().flatMap(group -> group.carried().stream()).collect(Collectors.toSet());
        return groups.stream()
                .filter(group -> group.views().isEmpty()
                        || !carried.containsAll(group.views())
                        || group.members().stream()
                                .anyMatch(member -> age(member.run()).compareTo(CARRIED_ALONE) >= 0))
                .toList();
    }

    /** A run that an earlier leader started counts as old. */
    private Duration age(Run run) {
        return now.minus(startedAt.getOrDefault(run.id(), Births.KEPT.negated()));
    }

    public Placement.Change plan(Situation situation) {
        firstOwnGroup = Math.min(firstOwnGroup, situation.nextGroup());
        handovers.beginRound(now);
        return new Round(situation).plan();
    }

    private final class Round {
        private final Situation situation;
        private final FollowedTables followed;
        private final Set<Long> drafts;
        private final List<Shortage> shortages = new ArrayList<>();
        private final List<Run> started = new ArrayList<>();
        private final List<Long> stopped = new ArrayList<>();
        private final Duration quiet = now.minus(catalogChangedAt);
        private final boolean allSettled;
        private final boolean hasBacklog;
        private long nextGroup;

        Round(Situation situation) {
            this.situation = situation;
            this.followed = new FollowedTables(situation.catalog());
            this.drafts = situation.catalog().replacements().drafts().stream()
                    .map(ViewDef::id)
                    .collect(Collectors.toSet());
            this.nextGroup = situation.nextGroup();
            this.allSettled = situation.groups().stream().allMatch(group -> group.isSettled() || group.isBroken());
            this.hasBacklog = backlog.observe(situation.groups(), now);
        }

        Placement.Change plan() {
            Map<List<String>, List<Group>> active = new LinkedHashMap<>();
            Set<Long> placed = new HashSet<>();
            for (Group group : situation.groups()) {
                if (group.superseded()) {
                    stop(handovers.retired(group, situation.groups()));
                } else {
                    active.computeIfAbsent(group.sources(), _ -> new ArrayList<>())
                            .add(group);
                    placed.addAll(group.views());
                }
            }
            births.placed(placed);
            births.forgetIf(view ->
                    isDropped(view) || (placed.contains(view) && !Regrouping.mayRestart(births.waited(view, now))));
            affinity.forgetOthers(situation.catalog());
            situation.groups().forEach(group -> rehouse(group, placed));
            List<Group> replaced = new ArrayList<>();
            waitingViews(placed).entrySet().stream()
                    .limit(NEW_GROUPS_A_ROUND)
                    .forEach(each -> placeNew(
                            each.getKey(), each.getValue(), active.getOrDefault(each.getKey(), List.of()), replaced));
            active.forEach((sources, groups) -> {
                groups.removeAll(replaced);
                maintain(sources, groups);
            });
            if (hasBacklog) {
                rebalancer.forgetAll();
            } else if (shortages.isEmpty()
                    && stopped.isEmpty()
                    && now.minus(examinedAt)
                                    .compareTo(EXAMINE_EVERY.multipliedBy(
                                            Math.ceilDiv(situation.workers().size(), WORKERS_AN_EXAMINATION)))
                            >= 0) {
                rebalance();
            }
            if (!shortages.isEmpty()) {
                started.addAll(new RunFactory(situation, shortages, copies, random).complete(shortages));
            }
            started.forEach(run -> startedAt.put(run.id(), now));
            stopped.forEach(startedAt::remove);
            return new Placement.Change(started, stopped);
        }

        /** Evicted views get a group of their own, and merging it back would soon have them evicted again. */
        private void rehouse(Group group, Set<Long> placed) {
            List<Long> homeless = group.evicted().stream()
                    .filter(view -> !placed.contains(view))
                    .toList();
            Moment latest = moments.latest(group.sources());
            if (!homeless.isEmpty() && latest != null) {
                startGroup(homeless, latest);
                placed.addAll(homeless);
            }
            // Also if an earlier leader rehoused them.
            if (knownEvicted.addAll(group.evicted())) {
                mergeAfter = now.plus(MERGE_AFTER_BREAK);
            }
        }

        private boolean isDropped(long view) {
            return situation.catalog().view(view).isEmpty()
                    || situation.catalog().replacements().isFrozen(view);
        }

        private Map<List<String>, List<Long>> waitingViews(Set<Long> placed) {
            Map<List<String>, List<Long>> bySources = new LinkedHashMap<>();
            List<Long> waiting = new ArrayList<>();
            Duration longest = Duration.ZERO;
            for (ViewDef view : situation.catalog().runningViews()) {
                Moment latest =
                        placed.contains(view.id()) || isDropped(view.id()) ? null : moments.latest(view.sources());
                if (latest != null && births.mayStartAt(view.id(), latest) && isReadyAt(view, latest)) {
                    bySources
                            .computeIfAbsent(view.sources(), _ -> new ArrayList<>())
                            .add(view.id());
                    Duration waited = births.waited(view.id(), now);
                    longest = waited.compareTo(longest) > 0 ? waited : longest;
                    waiting.add(view.id());
                }
            }
            // Those that were just placed count too, or a script's views would each start the fill again.
            return !waiting.isEmpty() && Regrouping.shouldPlace(births.transactions(waiting, now), quiet, longest)
                    ? bySources
                    : Map.of();
        }

        /** A table of PostgreSQL's that was copied late has no contents at the moments before that. */
        private boolean isReadyAt(ViewDef view, Moment moment) {
            return followed.unreadyAt(view, moment.frontier()).isEmpty();
        }

        /** New views get side groups, which take in any others that are young and still filling, as far as they belong together. */
        private void placeNew(List<String> sources, List<Long> views, List<Group> existing, List<Group> replaced) {
            Moment latest = moments.latest(sources);
            if (latest == null) {
                return;
            }
            List<Group> young = existing.stream()
                    .filter(group -> group.isUnfilled()
                            && isMergeable(group)
                            && Regrouping.mayRestart(births.longestWait(group.views(), now)))
                    .toList();
            List<List<Long>> units = Stream.concat(
                            views.stream().map(List::of), young.stream().map(Group::views))
                    .toList();
            for (List<Long> part : affinity.parts(units, situation)) {
                Set<Long> members = Set.copyOf(part);
                // No view may start before its own birth, so they all start at the last one's.
                Optional<Moment> born = views.stream()
                        .filter(members::contains)
                        .map(view -> recentBirth(view, latest))
                        .reduce(Round::later);
                if (born.isPresent()) {
                    List<Group> taken = young.stream()
                            .filter(group -> members.containsAll(group.views()))
                            .toList();
                    replaced.addAll(taken);
                    startGroup(
                            part,
                            taken.stream()
                                    .map(group -> group.speaker().run().start())
                                    .reduce(born.get(), Round::later));
                }
            }
        }

        private Moment recentBirth(long view, Moment otherwise) {
            return births.recent(view, now)
                    .filter(birth -> isReadyAt(situation.catalog().view(view).orElseThrow(), birth))
                    .orElse(otherwise);
        }

        private void maintain(List<String> sources, List<Group> groups) {
            Moment latest = moments.latest(sources);
            if (latest == null) {
                return;
            }
            List<Group> merged =
                    isCalm() && now.compareTo(mergeAfter) >= 0 && groups.size() > 1 ? toMerge(groups) : List.of();
            if (!merged.isEmpty()) {
                startGroup(
                        merged.stream().flatMap(group -> group.views().stream()).toList(), latest);
            }
            for (Group group : groups) {
                if (merged.contains(group)) {
                    continue;
                }
                if (group.isBroken()) {
                    isolate(group, latest);
                } else if (isCalm() && needsNewShards(group, latest)) {
                    startGroup(group.views(), latest);
                } else {
                    repair(group, latest);
                }
            }
        }

        private List<Group> toMerge(List<Group> groups) {
            List<Group> free = groups.stream()
                    .filter(group -> group.speaker().isMeasured() && isMergeable(group) && isLasting(group))
                    .toList();
            return affinity.mergeable(free, situation).stream()
                    .map(related -> asManyAsFit(Regrouping.toMerge(related, quiet)))
                    .filter(chosen -> !chosen.isEmpty())
                    .findFirst()
                    .orElse(List.of());
        }

        /** Splits a group whose tables have grown since its views were put together, and says whether it did. */
        private boolean splitByTables(Group group, Moment latest) {
            if (!isCalm() || !isLasting(group)) {
                return false;
            }
            List<List<Long>> parts =
                    affinity.parts(group.views().stream().map(List::of).toList(), situation);
            if (parts.size() > 1) {
                LOG.info(
                        "Splitting group {} in {}, because its views have no table in common",
                        group.id(),
                        parts.size());
                parts.forEach(part -> startGroup(part, latest));
            }
            return parts.size() > 1;
        }

        /** Groups may share no work, so a merge takes no more of them than one set of workers could carry side by side. */
        private List<Group> asManyAsFit(List<Group> groups) {
            double cores = 0;
            for (int count = 0; count < groups.size(); count++) {
                Member speaker = groups.get(count).speaker();
                cores += speaker.load().cores() / speaker.run().workers().size();
                if (count > 1
                        && situation
                                .capacities()
                                .apply(speaker.run().workers().getFirst())
                                .isBusyWith(cores)) {
                    return groups.subList(0, count);
                }
            }
            return groups;
        }

        /** An earlier leader may have been keeping its groups apart, so they stay so for as long as it would have. */
        private boolean isMergeable(Group group) {
            return !group.isBroken()
                    && group.stepMicros() < SLOW_STEP_MICROS
                    && hasRoomToGrow(group)
                    && (group.id() >= firstOwnGroup || now.compareTo(MERGE_AFTER_BREAK) >= 0);
        }

        /** Whether its workers could take as much again. If not, a merged group might soon be halved. */
        private boolean hasRoomToGrow(Group group) {
            Member speaker = group.speaker();
            List<WorkerId> workers = speaker.run().workers();
            return !speaker.isMeasured()
                    || !situation
                            .capacities()
                            .apply(workers.getFirst())
                            .isBusyWith(2 * speaker.load().cores() / workers.size());
        }

        /** A merge would keep a draft from its switch for the time of another fill, and a retired definition is about to go. */
        private boolean isLasting(Group group) {
            return group.views().stream().noneMatch(drafts::contains)
                    && !group.views().stream().allMatch(situation.catalog().replacements()::isRetired);
        }

        private boolean needsNewShards(Group group, Moment latest) {
            ShardMap shards = situation.config().shardMap();
            return latest.seq() > shards.sinceMoment() && group.predates(shards, situation.catalog());
        }

        /** A fill takes processors from the runs that publish, so those that can wait are done one at a time. */
        private boolean isCalm() {
            return shortages.isEmpty() && allSettled && !hasBacklog;
        }

        /** Halves a broken group until the view to blame stands alone. That one is tried again now and then. */
        private void isolate(Group group, Moment latest) {
            List<Long> views = group.views();
            if (views.size() > 1) {
                startGroup(views.subList(0, views.size() / 2), latest);
                startGroup(views.subList(views.size() / 2, views.size()), latest);
                // The group may only have been too big, and merging its halves would break it again.
                mergeAfter = now.plus(MERGE_AFTER_BREAK);
            } else if (rests.isOver(group.id(), age(group.members().getLast().run()), now)) {
                startGroup(views, latest);
            }
        }

        /** A run with a silent worker is kept while its replacement fills, in case the worker was only paused. */
        private void repair(Group group, Moment latest) {
            List<Run> failed = group.runs(RunHealth::hasStopped);
            if (failed.stream().anyMatch(run -> age(run).compareTo(SHORTEST_LIFE) < 0)) {
                return;
            }
            stop(failed);
            stop(handovers.relieved(group));
            if (givesHeadStart(group) || (!group.isResuming() && group.needsState() && resume(group))) {
                return;
            }
            List<Run> staying = group.staying().stream().map(Member::run).toList();
            if (staying.size() < copies && hasWorkerBesides(staying)) {
                if (!mustQueue(group)) {
                    shortages.add(new Shortage(group.id(), group.views(), latest, staying));
                }
            } else if (!group.isMoving() && group.runs(RunHealth::isReady).size() >= copies) {
                stop(group.spares(copies));
            }
        }

        /** Groups that went on from checkpoints together get standbys once all have caught up, since readers wait for those. */
        private boolean givesHeadStart(Group group) {
            return hasHeadStart(group)
                    && situation.groups().stream()
                            .anyMatch(each -> hasHeadStart(each) && (each.isResuming() || !each.isPublishing()));
        }

        private boolean hasHeadStart(Group group) {
            return !group.superseded()
                    && group.runs(RunHealth::isSound).stream().anyMatch(this::hasHeadStart);
        }

        private boolean hasHeadStart(Run run) {
            if (run.resumes() == null) {
                return false;
            }
            Moment latest = moments.latest(run.sources());
            boolean isRecent = latest != null
                    && latest.tickMicros() - run.start().tickMicros() < TimeUnit.MICROSECONDS.convert(RECENT);
            return age(run).compareTo(isRecent ? LONG_HEAD_START : HEAD_START) < 0;
        }

        /** When machines fall silent, the rest have just been given their load. To build all the lost standbys at once would stall the holders, and so would any during a backlog. */
        private boolean mustQueue(Group group) {
            if (group.runs(RunHealth::isReady).isEmpty()) {
                return false;
            }
            if (hasBacklog
                    || group.runs(health -> health.silentWorker() != null).isEmpty()) {
                return hasBacklog;
            }
            long building = situation.groups().stream()
                    .flatMap(each -> each.runs(health -> health.isSound() && !health.isReady()).stream())
                    .filter(run -> age(run).compareTo(HEAD_START) < 0)
                    .count();
            return building + shortages.size()
                    >= Math.max(2, situation.workers().size() / WORKERS_A_REBUILD);
        }

        /** A checkpoint whose workers come back late still beats the fills that began meanwhile. */
        private boolean resume(Group group) {
            Optional<Run> resumed = saved.resume(group, situation.workers(), random);
            if (resumed.isPresent()) {
                started.add(resumed.get());
                stop(group.runs(health -> !health.hasStopped() && health.phase() == RangeReport.Phase.FILLING));
            }
            return resumed.isPresent();
        }

        private boolean hasWorkerBesides(List<Run> runs) {
            Set<WorkerId> taken = new HashSet<>();
            runs.forEach(run -> taken.addAll(run.workers()));
            return situation.workers().stream()
                    .anyMatch(worker ->
                            !taken.contains(worker) && situation.config().isActive(worker.name()));
        }

        /** Examines the next group in turn. Few runs move at a time, and only a drain goes ahead during other fills. */
        private void rebalance() {
            examinedAt = now;
            List<Group> groups = situation.groups();
            Map<WorkerId, Double> loads = situation.coresInUse();
            long mostMoves = mostMoves(situation.workers().size() - loads.size());
            long moving = groups.stream().filter(Group::isMoving).count();
            if (groups.isEmpty() || moving >= mostMoves) {
                return;
            }
            List<Group> due = new ArrayList<>(List.of(groups.get(Math.floorMod(examinations++, groups.size()))));
            if (mostMoves > 1) {
                nextOverloaded(loads)
                        .filter(group -> group.id() != due.getFirst().id())
                        .forEach(due::add);
            }
            due.removeIf(group -> !group.isSettled() || group.members().size() > copies);
            if (due.isEmpty()) {
                return;
            }
            rebalancer.retain(groups.stream()
                    .flatMap(each ->
                            each.members().stream().map(member -> member.run().id()))
                    .collect(Collectors.toSet()));
            RunFactory factory = new RunFactory(situation, List.of(), copies, random);
            Duration patience = situation.config().get(ClusterSetting.PLACEMENT_PATIENCE);
            long building = groups.stream()
                    .filter(group -> !group.isSettled() && !group.isBroken())
                    .count();
            for (Group group : due) {
                Moment latest = moments.latest(group.sources());
                if (latest == null || moving >= mostMoves || splitByTables(group, latest)) {
                    continue;
                }
                Rebalancer.Move move =
                        rebalancer.examine(group, factory, now, patience).orElse(null);
                if (move != null && (building < mostMoves || move.reason() == Rebalancer.Reason.DRAIN)) {
                    begin(move, group, factory, latest);
                    moving++;
                    building++;
                }
            }
        }

        /** A move loads two machines. */
        private long mostMoves(int spareWorkers) {
            return spareWorkers < SPARES_A_MOVE
                    ? 1
                    : Math.clamp(Sizing.workerMachines(situation.config()) / 2, 1, 1 + spareWorkers / SPARES_A_MOVE);
        }

        private Stream<Group> nextOverloaded(Map<WorkerId, Double> loads) {
            List<Group> all = situation.groups().stream()
                    .filter(group -> group.isSettled()
                            && group.members().stream()
                                    .flatMap(member -> member.run().workers().stream())
                                    .anyMatch(worker -> situation
                                            .capacities()
                                            .apply(worker)
                                            .isBusyWith(loads.getOrDefault(worker, 0.0))))
                    .toList();
            return IntStream.range(0, Math.min(all.size(), EXAMINED_OUT_OF_TURN))
                    .mapToObj(_ -> all.get(Math.floorMod(urgentExaminations++, all.size())));
        }

        private void begin(Rebalancer.Move move, Group group, RunFactory factory, Moment latest) {
            Run old = move.member().run();
            rebalancer.forget(old);
            LOG.info("Moving run {} of group {}, because {}", old.id(), group.id(), move.reason());
            if (move.reason() == Rebalancer.Reason.HALVE) {
                group.halves().forEach(half -> startGroup(half, latest));
                mergeAfter = now.plus(MERGE_AFTER_BREAK);
            } else if (move.to().isEmpty()) {
                stopped.add(old.id());
            } else {
                Run next = factory.place(
                        group.id(), group.views(), latest, move.to(), group.isPrimary(move.member()), old.id());
                started.add(
                        move.reason().keepsPlan()
                                ? factory.asCopy(next, group.runs(health -> health.isReady() && !health.sick()))
                                : next);
            }
        }

        private void startGroup(List<Long> views, Moment start) {
            shortages.add(new Shortage(nextGroup++, views, start, List.of()));
        }

        private void stop(List<Run> runs) {
            runs.forEach(run -> stopped.add(run.id()));
        }

        private static Moment later(Moment first, Moment second) {
            return first.seq() >= second.seq() ? first : second;
        }
    }
}
