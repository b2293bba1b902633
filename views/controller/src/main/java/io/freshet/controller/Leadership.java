package io.freshet.controller;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.client.WriterLink;
import io.freshet.controller.healing.LostNodes;
import io.freshet.controller.healing.Offers;
import io.freshet.controller.moments.ExpiryTime;
import io.freshet.controller.moments.MomentClock;
import io.freshet.controller.moments.MomentFinder;
import io.freshet.controller.moments.ScheduleFeeds;
import io.freshet.controller.moments.VoterClocks;
import io.freshet.controller.placement.Group;
import io.freshet.controller.placement.Placement;
import io.freshet.controller.placement.Planner;
import io.freshet.controller.placement.Preparations;
import io.freshet.controller.placement.Situation;
import io.freshet.controller.placement.Succession;
import io.freshet.controller.placement.TableSizes;
import io.freshet.controller.placement.Workers;
import io.freshet.controller.protocol.Cadence;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.controller.protocol.ControllerCalls.Reply;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.migrate.EarlierSwaps;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Outcome;
import io.freshet.source.SourceProbe;
import io.freshet.store.StoreAdmin;
import io.freshet.store.ViewRef;
import io.freshet.store.protocol.Command.DroppedSource;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that the controller does for one term of leading: it finds moments, changes the catalog and places work.
 *
 * <p>The setting {@code standbys} is how many spare runs each group has. The default is 1.
 */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final long SERIES_EPOCH_SECONDS =
            Instant.parse("2025-01-01T00:00:00Z").getEpochSecond();
    private static final Duration TICK = RoundPace.TICK;
    /** With a standby, a silent worker costs no freshness, so it gets longer to come back. */
    private static final Duration PATIENCE_WITH_STANDBY = Duration.ofSeconds(3);

    private static final Duration PATIENCE_ALONE = Duration.ofMillis(800);

    private final ReplicatedGroup<Effect> group;
    private final ControllerState state;
    private final Map<String, SourceProbe> probes = new TreeMap<>();
    private final Function<SourceDef, SourceProbe> followedProbes;
    private final MomentClock clock;
    private final MomentFinder finder;
    private final ScheduleFeeds schedules;
    private final Workers workers;
    private final TableSizes sizes;
    private final DroppedTables droppedTables;
    private final ExpiryOrders expiry;
    private final Planner planner;
    private final Preparations preparations;
    private final Succession succession = new Succession();
    private final RoundPace pace = new RoundPace();
    private final Dispatcher dispatcher;
    private final Watchers watchers;
    private final StoreAdmin stores;
    private final HistoryWatch histories;
    private final CatalogDesk desk;
    private final Admissions admissions;
    private final DrainingGateways drainingGateways;
    private final LostNodes lostNodes;
    private final Switchovers switchovers;
    private final PassingNames passingNames;
    private final ShardMoves moves;
    private final SinkDesk sinks;
    private final Env env;
    private final Timer ticker;
    private long declaredVersion = -1;
    private boolean isUnsettled = true;
    private boolean placing;
    private boolean isClosed;
    private boolean isConverting;

    Leadership(
            Env env,
            ReplicatedGroup<Effect> group,
            ControllerState state,
            VoterClocks clocks,
            LongSupplier tick,
            Offers offers,
            ControllerNode.FollowedProbes followed) {
        this.env = env;
        this.group = group;
        this.state = state;
        this.followedProbes = source -> followed.connect(env, source);
        for (String name : state.catalog().sources()) {
            probes.put(name, probeOf(name));
        }
        int standbys = Math.toIntExact(env.config().get(ClusterSetting.STANDBYS));
        clock = new MomentClock(clocks, tick, state.moments(), state::isTimeRead);
        finder = new MomentFinder(
                env,
                probes,
                state.moments(),
                clock,
                (frontier, time, at) -> propose(
                        new Command.AddMoment(frontier, time, at, HistoryWatch.bookmarks(probes, frontier)), _ -> {}));
        schedules = new ScheduleFeeds(state.moments());
        workers = new Workers(
                env.config().names(Role.WORKER).size(),
                standbys > 0 ? PATIENCE_WITH_STANDBY : PATIENCE_ALONE,
                Cadence.of(env.config()).grace());
        sizes = new TableSizes(env, probes);
        watchers = new Watchers(env, group, state, finder, clock);
        desk = new CatalogDesk(state, CatalogBudget.USUAL_LIMIT_BYTES, this::propose);
        Restarts.note(group.memory(), state, desk, env.random());
        droppedTables = new DroppedTables(env, state, probes, desk, command -> propose(command, _ -> {}));
        expiry = new ExpiryOrders(
                env,
                state::catalog,
                probes,
                new ExpiryTime(clock, clocks.expiry(), state.expiryMark()),
                this::proposeThen);
        planner = new Planner(state.moments(), 1 + standbys, env.random());
        preparations = new Preparations(
                env, workers, state.moments(), probes::get, state.placement().runs());
        probes.forEach(this::watchBigTransactions);
        dispatcher = new Dispatcher(
                workers, succession, preparations, planner.saved(), new Packer(env, this::dispatch), env::config);
        stores = new StoreAdmin(env, this::confirmLastSeq, new ShardsPast(state));
        histories = new HistoryWatch(env, state, probes, stores, this::proposeThen);
        admissions = new Admissions(
                env, state, (members, then) -> propose(new Command.SetMembership(members), _ -> then.run()));

        drainingGateways = new DrainingGateways(state, desk, watchers.spread());
        lostNodes = new LostNodes(env, offers, admissions::changeNow);
        moves = new ShardMoves(env, stores);
        switchovers = new Switchovers(env, state, desk);
        passingNames = new PassingNames(env, state, desk, watchers.spread(), stores);
        sinks = new SinkDesk(
                state::catalog,
                token -> tell(
                        new Command.NewSeries(firstSeries()),
                        series -> token.accept(((ControllerCalls.Series) series).number())));
        ticker = env.every(TICK, () -> {
            workers.tick(TICK);
            planner.tick(TICK);
            preparations.tick(TICK);
            sinks.tick(TICK);
            schedules.tick(TICK);
            pace.tick(size(), this::takeNews).ifPresent(elapsed -> {
                admissions.removeDrained(this::hasWork);
                reconcile(elapsed);
            });
        });
        declareViews();
        // The last leader may have created views and been lost before it had a moment for them.
        awaitBirth(state.catalog().runningViews(), () -> {});
    }

    Watchers watchers() {
        return watchers;
    }

    ScheduleFeeds schedules() {
        return schedules;
    }

    /** What an operator should know, if anything. */
    String describe() {
        return Stream.of(preparations.describe(), expiry.describe())
                .filter(each -> !each.isEmpty())
                .collect(Collectors.joining("; "));
    }

    Dispatcher dispatcher() {
        return dispatcher;
    }

    void applied(Effect effect) {
        isUnsettled |= effect instanceof Effect.CatalogChanged
                || effect instanceof Effect.Placed
                || effect instanceof Effect.MembershipSet;
        switch (effect) {
            case Effect.MomentAdded added -> {
                // The finder goes first, so that a moment is marked as awaited before it is sent.
                finder.logged(added.moment());
                schedules.logged(added.moment());
            }
            case Effect.CatalogChanged changed -> {
                followSources();
                if (!state.catalog().replacements().committed().isEmpty()) {
                    // The old definitions must take no step that has the rows of the transaction which replaces them.
                    declareViews();
                }
                droppedTables.catalogChanged();
                watchers.catalogChanged(changed.delta());
                passingNames.catalogChanged();
            }
            case Effect.Placed _ -> {
                placing = false;
                preparations.placed(state.placement().runs());
                dispatch();
            }
            case Effect.MembershipSet _ -> {
                watchers.membershipChanged();
                drainingGateways.membershipChanged();
            }
            case Effect.CatalogRefused _, Effect.Answered _, Effect.Told _, Effect.Noted _ -> {}
        }
    }

    /** A request that this leadership can't finish goes unanswered. Its session ends, and the client asks again. */
    void answer(ControllerCalls.Request request, Calls.Responder<Reply> reply) {
        switch (request) {
            case ControllerCalls.NewSeries _ -> tell(new Command.NewSeries(firstSeries()), reply);
            case ControllerCalls.Decide decide -> tell(new Command.Decide(decide.transaction()), reply);
            case ControllerCalls.ChangeMembership change -> admissions.change(change, reply);
            case ControllerCalls.GetCatalogVersion _ ->
                confirmed(() -> reply.accept(
                        new ControllerCalls.CatalogVersion(state.catalog().version())));
            case ControllerCalls.RenewSinks renew ->
                reply.accept(new ControllerCalls.SinkLeases(sinks.renew(reply.peer(), renew.held())));
            case ControllerCalls.AcceptTime _ -> expiry.acceptTime(reply);
            case ControllerCalls.GetSinks _ -> reply.accept(new ControllerCalls.Sinks(sinks.statuses()));
            case ControllerCalls.GetLoad _ ->
                reply.accept(new ControllerCalls.Load(groups().stream()
                        .flatMap(each -> each.members().stream().map(Group.Member::load))
                        .toList()));
            case ControllerCalls.FindLateMoment(List<String> sources, long tick) -> {
                Moment moment = state.moments().latestSince(sources, tick);
                if (moment != null) {
                    schedules.markAwaited(moment.seq());
                }
                reply.accept(new ControllerCalls.LateMoment(
                        moment, finder.isBehind(sources, tick), state.catalog().version()));
            }
            case ControllerCalls.KeepAwaited(long[] moments) -> {
                Arrays.stream(moments).forEach(schedules::markAwaited);
                reply.accept(new ControllerCalls.Kept());
            }
            case ControllerCalls.FindMoment(Frontier frontier) ->
                reply.accept(new ControllerCalls.FoundMoment(state.moments().lastAt(frontier)));
            case ControllerCalls.TakeMoment _ -> {
                long named = state.catalog().version();
                finder.takeForReader(moment -> {
                    schedules.markAwaited(moment.seq());
                    reply.accept(new ControllerCalls.FreshMoment(
                            moment,
                            state.catalog().version(),
                            state.catalog().sources().stream()
                                    .filter(source -> !moment.frontier().has(source))
                                    .map(source -> state.moments().latest(List.of(source)))
                                    .filter(Objects::nonNull)
                                    .toList(),
                            named));
                });
            }
        }
    }

    Link.Listener<CatalogWrites.Change> acceptWriter(WriterLink<CatalogWrites.Reply> link) {
        return new CatalogWriterSession(
                link,
                change -> desk.write(link.writer(), change, reply -> {
                    if (reply instanceof CatalogWrites.Changed changed) {
                        whenUsable(
                                change.changes(),
                                changed.version(),
                                unreached -> link.send(
                                        new CatalogWrites.Changed(changed.id(), changed.version(), unreached)));
                    } else {
                        link.send(reply);
                    }
                }));
    }

    void close() {
        isClosed = true;
        ticker.cancel();
        finder.close();
        sizes.close();
        droppedTables.close();
        expiry.close();
        watchers.close();
        stores.close();
        histories.close();
        switchovers.close();
        passingNames.close();
        lostNodes.close();
        probes.values().forEach(SourceProbe::close);
    }

    /** No one change both drops a source and makes another of its name. */
    private void followSources() {
        for (String name : List.copyOf(probes.keySet())) {
            if (!state.catalog().sources().contains(name)) {
                finder.drop(name);
                preparations.heard(name, List.of());
                Check.notNull(probes.remove(name), "the probe").close();
            }
        }
        for (String name : state.catalog().sources()) {
            if (!probes.containsKey(name)) {
                SourceProbe probe = probeOf(name);
                probes.put(name, probe);
                finder.add(name, probe);
                watchBigTransactions(name, probe);
                histories.watch(name, probe);
            }
        }
    }

    private SourceProbe probeOf(String source) {
        return state.catalog().followed(source).map(followedProbes).orElseGet(() -> SourceProbe.connect(env, source));
    }

    private void watchBigTransactions(String source, SourceProbe probe) {
        probe.watchBigTransactions(open -> preparations.heard(source, open));
    }

    private void tell(Command command, Consumer<Reply> reply) {
        propose(command, effect -> reply.accept(((Effect.Told) effect).reply()));
    }

    /** Series start from the time, so that a cluster made from a backup doesn't give out its original's ids again. */
    private long firstSeries() {
        return Math.clamp(
                TimeUnit.MICROSECONDS.toSeconds(env.wallMicros()) - SERIES_EPOCH_SECONDS, 1, Integer.MAX_VALUE / 2);
    }

    /** Calls back once the client may be told of these changes. */
    private void whenUsable(List<CatalogChange> changes, long version, Consumer<List<String>> answer) {
        List<ViewDef> created = changes.stream()
                .<ViewDef>mapMulti((change, views) -> {
                    if (change instanceof CatalogChange.CreateView(ViewDef view)) {
                        // Its sources are not the change's, if a view that it reads was replaced since it was bound.
                        state.catalog().view(view.id()).ifPresent(views);
                    } else if (change instanceof CatalogChange.ReplaceView) {
                        state.catalog().replacements().drafts().forEach(views);
                    }
                })
                .toList();
        // Whatever the client does next, through any gateway, should meet the change: a revoked grant, a new view.
        Runnable done = () -> watchers.spread().await(changes, version, unreached -> {
            if (unreached.isEmpty() && !changes.isEmpty()) {
                passingNames.await(version, answer);
            } else {
                answer.accept(unreached);
            }
        });
        if (!created.isEmpty()) {
            sizes.refresh();
            awaitBirth(created, done);
        } else if (clock.isOff() && !state.isTimeRead()) {
            // The next moment sets the time, which the client's next view may be about to read.
            finder.takeFresh(_ -> done.run());
        } else {
            done.run();
        }
    }

    /** Keeps views from being placed until there is a moment that holds every commit made before now. */
    private void awaitBirth(List<ViewDef> views, Runnable then) {
        planner.expect(views, clock.tickMicros());
        finder.takeFresh(_ -> {
            planner.born(views);
            then.run();
        });
    }

    /** The views and key ranges that a round of reconciling looks at. */
    private int size() {
        return state.placement().runs().stream()
                .mapToInt(run -> run.views().size() + run.workers().size())
                .sum();
    }

    private boolean takeNews() {
        return workers.takeNews(state.placement().runs())
                || isUnsettled
                || planner.hasMovesInMind()
                || preparations.isBusy()
                || finder.isAnyStalled()
                || admissions.isAnyDraining();
    }

    private void declareViews() {
        if (declaredVersion != state.catalog().version()) {
            declaredVersion = state.catalog().version();
            stores.declare(
                    declaredVersion,
                    state.catalog().runningViews().stream().map(ViewRef::of).toList(),
                    state.catalog().replacements().closed(),
                    state.catalog().replacements().frozen(),
                    state.catalog().namesVersion(),
                    state.catalog()
                            .properties(Property.FormerSource.class)
                            .collect(Collectors.toMap(
                                    Property.FormerSource::name,
                                    former -> new DroppedSource(former.droppedIn(), former.last()))));
            // Holds and late verdicts of PostgreSQL's sources are arranged for all sources at once.
            finder.serve(
                    state.catalog().followed().isEmpty()
                            ? state.catalog().runningViews().stream()
                                    .collect(Collectors.groupingBy(ViewDef::sources, Collectors.counting()))
                            : Map.of(List.copyOf(state.catalog().sources()), 1L));
        }
    }

    private void reconcile(Duration elapsed) {
        declareViews();
        if (!workers.allCalled()) {
            return;
        }
        workers.diagnose();
        List<Group> groups = groups();
        isUnsettled = !groups.stream().allMatch(Group::isSettled)
                || !state.catalog().replacements().drafts().isEmpty();
        succession.tick(groups, elapsed);
        preparations.observe(groups);
        dispatcher.dispatch(
                planner.toBuild(groups), state.catalog(), state.moments().lastSeq());
        watchers.describe(groups);
        histories.observe(groups);
        switchovers.advance(groups);
        if (!isConverting && EarlierSwaps.areDueIn(state.catalog())) {
            isConverting = true;
            desk.change(EarlierSwaps::conversion, () -> isConverting = false);
        }
        admissions.remap(moves.next(state.moments().lastSeq(), state.catalog(), groups));
        finder.observeLoad(groups.stream()
                .mapToLong(Group::stepMicros)
                .filter(step -> step > 0)
                .min()
                .orElse(0));
        if (placing) {
            return;
        }
        Placement.Change ofShadows = preparations.plan(groups);
        if (!ofShadows.isEmpty()) {
            place(ofShadows);
            return;
        }
        Placement.Change change = planner.plan(new Situation(
                state.catalog(),
                groups,
                state.placement().nextGroup(),
                workers.live(),
                workers.sick().shunned(workers.live(), env.config(), planner.copies()),
                workers.sick().withBadDisks(workers.live()),
                workers::capacity,
                env.config(),
                sizes.rows()));
        if (!change.isEmpty()) {
            change.stopped().forEach(run -> LOG.info("Stopping run {}", run));
            change.started()
                    .forEach(run -> LOG.info(
                            "Starting run {} of group {}: {} views at {} on {}{}",
                            run.id(),
                            run.group(),
                            run.views().size(),
                            run.start().frontier(),
                            run.workerNames(),
                            run.resumes() != null ? ", from a checkpoint" : run.origin() != null ? ", as a copy" : ""));
            place(change);
        }
    }

    private void dispatch() {
        if (!isClosed) {
            dispatcher.dispatch(
                    planner.toBuild(groups()), state.catalog(), state.moments().lastSeq());
        }
    }

    private void place(Placement.Change change) {
        placing = true;
        propose(new Command.Place(change), _ -> {});
    }

    private boolean hasWork(NodeSpec node) {
        return switch (node.role()) {
            case WORKER ->
                placing
                        || state.placement().runs().stream()
                                .anyMatch(run -> run.workerNames().contains(node.name()));
            case SOURCE -> state.catalog().sources().contains(node.source());
            case STORE -> env.config().shardMap().shards().contains(node.shard());
            case CAPTURE, CONTROLLER -> true;
            case GATEWAY -> drainingGateways.mayServeOn(node);
            case REPLICA, TOOL -> false;
        };
    }

    private List<Group> groups() {
        return Group.all(state.placement(), state.catalog(), workers);
    }

    private void confirmLastSeq(LongConsumer seq) {
        confirmed(() -> seq.accept(state.moments().lastSeq()));
    }

    private void confirmed(Runnable read) {
        group.readBarrier(stillLeading -> {
            if (stillLeading) {
                read.run();
            }
        });
    }

    private void proposeThen(Command command, Runnable then) {
        propose(command, _ -> then.run());
    }

    private void propose(Command command, Consumer<Effect> onApplied) {
        group.propose(Command.CODEC.encode(command), outcome -> {
            if (outcome instanceof Outcome.Done<Effect>(Effect effect)) {
                onApplied.accept(effect);
            }
        });
    }
}
