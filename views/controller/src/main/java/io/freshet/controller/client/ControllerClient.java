package io.freshet.controller.client;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogEntry;
import io.freshet.catalog.ViewDef;
import io.freshet.consensus.Bookmark;
import io.freshet.consensus.client.LeaderClient;
import io.freshet.consensus.client.LeaderLink;
import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.TransactionId;
import io.freshet.controller.load.RunLoad;
import io.freshet.controller.load.ViewLoad;
import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.controller.protocol.ControllerCalls.Reply;
import io.freshet.controller.protocol.ControllerCalls.Request;
import io.freshet.controller.protocol.SinkStatus;
import io.freshet.controller.protocol.Watch;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's picture of the cluster, and its way to change the catalog. Create it on its loop; after that any thread
 * may call it. Futures complete on that loop, and fail only with a {@link SqlException}.
 */
public final class ControllerClient {
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SINKS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(1);

    private final Env env;
    private final CatalogCache cache;
    private final LeaderClient<Request, Reply> calls;
    private final LeaderLink<Watch.Request, Watch.Event> watch;
    private final LagClock clock;
    private final FutureTime futureTime;
    private final FrontierDates dates;
    private final HeldMoments held;
    private @Nullable CatalogWriter writer;
    private @Nullable Bookmark catalogKnownAt;
    private volatile Map<Long, ViewLoad> viewLoads = Map.of();
    private volatile Map<Long, List<String>> workersOfRun = Map.of();
    private volatile Frontier heads = Frontier.EMPTY;
    private volatile Map<Long, Watch.Group> groupOfView = Map.of();

    /** Connects. {@code onCatalog} is called on the loop with every later version of the catalog. */
    public ControllerClient(Env env, Consumer<Catalog> onCatalog) {
        List<String> voters = env.config().names(Role.CONTROLLER);
        this.env = env;
        this.cache = new CatalogCache(env, onCatalog);
        this.clock = new LagClock(env);
        this.futureTime = new FutureTime(env);
        this.calls = new LeaderClient<>(env, voters, ControllerCalls.PROTOCOL);
        this.dates = new FrontierDates(env, calls, READ_TIMEOUT);
        this.held = new HeldMoments(
                env, renewal -> call(renewal, RENEWAL_TIMEOUT, (reply, result) -> result.complete(reply)));
        this.watch = new LeaderLink<>(env, voters, Watch.PROTOCOL, new Watcher());
    }

    /** The latest catalog heard of. Until the controller is reached, that is the one last saved on this disk. */
    public Catalog catalog() {
        return cache.current();
    }

    /** False while {@link #catalog} is empty only because there is no saved copy and no word from the controller. */
    public boolean hasCatalog() {
        return cache.isKnown();
    }

    /** False until the controller has sent a catalog. A saved one may lack any change, even one that was acknowledged here. */
    public boolean isCatalogConfirmed() {
        return cache.isConfirmed();
    }

    /** Whether the controller's leader has been heard from in the last half second or so. */
    public boolean isConnected() {
        return clock.isFresh();
    }

    /** Gives a catalog with every change that was committed before this call. It fails with 57P03 if cut off. */
    public CompletableFuture<Catalog> refreshCatalog() {
        return call(
                new ControllerCalls.GetCatalogVersion(),
                READ_TIMEOUT,
                (reply, result) -> cache.whenAt(((ControllerCalls.CatalogVersion) reply).version(), result::complete));
    }

    /** Gives a catalog of this version or a later one, whenever the controller sends it. */
    public CompletableFuture<Catalog> catalogAt(long version) {
        CompletableFuture<Catalog> result = new CompletableFuture<>();
        env.execute(() -> cache.whenAt(version, result::complete));
        return result;
    }

    /** Does as {@link CatalogWriter#commit} for a caller that never gives up, and gives a catalog that has the changes. */
    public CompletableFuture<Catalog> changeCatalog(List<CatalogChange> changes) {
        return CompletableFuture.supplyAsync(() -> writer().commit(changes, null), env)
                .thenCompose(CatalogWriter.Commit::version)
                .thenCompose(this::catalogAt);
    }

    /** Commits some of a backup's definitions to a new cluster, whose catalog may so pass its limit. */
    public CompletableFuture<Long> restoreCatalog(List<CatalogChange> changes) {
        return CompletableFuture.supplyAsync(() -> writer().restore(changes), env)
                .thenCompose(CatalogWriter.Commit::version);
    }

    /** Has expiry go by the cluster's time, and gives that. It fails with 55000 while the clocks are far from it. */
    public CompletableFuture<Instant> acceptTime() {
        return call(new ControllerCalls.AcceptTime(), READ_TIMEOUT, (reply, result) -> {
            if (reply instanceof ControllerCalls.TimeAccepted(long micros)) {
                result.complete(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
            } else {
                result.completeExceptionally(
                        ((ControllerCalls.Rejected) reply).error().toException());
            }
        });
    }

    /** Gives a series of transaction ids that nobody else has had. It fails with 57P03 if cut off. */
    public CompletableFuture<Long> newSeries() {
        return call(
                new ControllerCalls.NewSeries(),
                READ_TIMEOUT,
                (reply, result) -> result.complete(((ControllerCalls.Series) reply).number()));
    }

    /** Tells whether a transaction has changed the catalog. If it has not, it never will. It fails with 57P03 if cut off. */
    public CompletableFuture<Fate> decide(TransactionId transaction, Duration timeout) {
        return call(
                new ControllerCalls.Decide(transaction),
                timeout,
                (reply, result) -> result.complete(((ControllerCalls.Decided) reply).fate()));
    }

    /**
     * Gives a moment for a read-only transaction. It was taken after this call, has every source that answered, and
     * each view over those sources steps through it if it is {@linkplain #hold held}. It fails with 57P03 if the controller can't be reached.
     */
    public CompletableFuture<Moment> takeMoment() {
        return takeMoments().thenApply(List::getFirst);
    }

    /** Keeps views from leaping over a moment that has just been given, however late they get to it. */
    public HeldMoments.Hold hold(Moment moment) {
        return held.hold(moment);
    }

    /** Gives such a moment, and after it the latest one of each source that it lacks. The catalog has all that they hold. */
    public CompletableFuture<List<Moment>> takeMoments() {
        return takeFresh().thenApply(fresh -> {
            List<Moment> moments = new ArrayList<>(List.of(fresh.moment()));
            moments.addAll(Objects.requireNonNullElse(fresh.absent(), List.of()));
            return moments;
        });
    }

    /** A moment, and the catalog that says what names mean at it. */
    public record NamedMoment(Moment moment, Catalog catalog) {}

    /** Like {@link #takeMoment}. */
    public CompletableFuture<NamedMoment> takeNamedMoment() {
        LongFunction<Catalog> versions = cache.versionsFromNow();
        return takeFresh().thenApply(fresh -> new NamedMoment(fresh.moment(), versions.apply(fresh.namedVersion())));
    }

    private CompletableFuture<ControllerCalls.FreshMoment> takeFresh() {
        return call(new ControllerCalls.TakeMoment(), READ_TIMEOUT, (reply, result) -> {
            ControllerCalls.FreshMoment fresh = (ControllerCalls.FreshMoment) reply;
            cache.whenAt(fresh.catalogVersion(), _ -> result.complete(fresh));
        });
    }

    /**
     * Commits a change of the nodes at most once, and gives the membership that has it. A refusal is 22023, with the reason.
     * It fails with 40003 if so much has changed meanwhile that it may have been made and undone.
     */
    public CompletableFuture<Membership> changeMembership(Membership.Change change) {
        Membership.Change nothing = Membership.Change.joining(List.of());
        CompletableFuture<Membership> current = changeMembership(nothing, 0);
        return change.equals(nothing)
                ? current
                : current.thenCompose(before -> changeMembership(change, before.epoch()));
    }

    private CompletableFuture<Membership> changeMembership(Membership.Change change, long epoch) {
        return this.<Reply>call(
                        new ControllerCalls.ChangeMembership(change, epoch),
                        CHANGE_TIMEOUT,
                        (reply, result) -> result.complete(reply))
                .thenComposeAsync(
                        reply -> switch (reply) {
                            case ControllerCalls.Members(Membership membership) -> {
                                env.current().adopt(membership);
                                yield CompletableFuture.completedFuture(membership);
                            }
                            // The one change in between was not this one, which would still be in effect.
                            case ControllerCalls.Overtaken(long now)
                            when now == epoch + 1 -> changeMembership(change, now);
                            case ControllerCalls.Overtaken _ ->
                                throw new SqlException(
                                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                        "the cluster's nodes were changed meanwhile: look at them, and ask again");
                            default ->
                                throw ((ControllerCalls.Rejected) reply).error().toException();
                        },
                        env);
    }

    /**
     * Gives what every run cost a second or two ago, standbys and runs that are being built included. Each call asks
     * the leader. It fails with 57P03 if that can't be reached.
     */
    public CompletableFuture<List<RunLoad>> load() {
        return call(new ControllerCalls.GetLoad(), READ_TIMEOUT, (reply, result) -> {
            List<RunLoad> runs = ((ControllerCalls.Load) reply).runs();
            viewLoads = ViewLoad.byView(runs);
            workersOfRun = runs.stream()
                    .collect(Collectors.toMap(
                            RunLoad::run,
                            run -> run.ranges().stream()
                                    .map(RunLoad.Range::worker)
                                    .distinct()
                                    .toList(),
                            (first, _) -> first));
            result.complete(runs);
        });
    }

    /** What a view cost when {@link #load} was last answered, or null if it had no run. */
    public @Nullable ViewLoad lastLoad(long view) {
        return viewLoads.get(view);
    }

    /** Gives the last moment that had this frontier, if the controller still keeps one and can be reached. */
    public CompletableFuture<Optional<Moment>> momentAt(Frontier frontier) {
        return dates.momentAt(frontier);
    }

    /** Asks after sources that a fresh moment lacked. The catalog has all that the answer's moment holds. */
    public CompletableFuture<ControllerCalls.LateMoment> findLateMoment(List<String> sources, Moment fresh) {
        return call(new ControllerCalls.FindLateMoment(sources, fresh.tickMicros()), READ_TIMEOUT, (reply, result) -> {
            ControllerCalls.LateMoment late = (ControllerCalls.LateMoment) reply;
            cache.whenAt(late.catalogVersion(), _ -> result.complete(late));
        });
    }

    /** Keeps this gateway's leases on sinks, and gives the token of each that it should run. It fails with 57P03 if cut off. */
    public CompletableFuture<Map<Long, Long>> renewSinks(List<SinkStatus> held) {
        return call(
                new ControllerCalls.RenewSinks(held),
                SINKS_TIMEOUT,
                (reply, result) -> result.complete(((ControllerCalls.SinkLeases) reply).tokens()));
    }

    /** What the sinks' holders last said. It fails with 57P03 if cut off. */
    public CompletableFuture<List<SinkStatus>> sinks() {
        return call(
                new ControllerCalls.GetSinks(),
                SINKS_TIMEOUT,
                (reply, result) -> result.complete(((ControllerCalls.Sinks) reply).statuses()));
    }

    /** The controller's monotonic clock, once it has been heard. Any thread may ask. */
    public OptionalLong tickMicros() {
        return clock.tickMicros();
    }

    /** How long ago the moment was taken. */
    public long lagMillis(Moment moment) {
        return clock.ageMicros(moment) / 1000;
    }

    /**
     * Checks that a reader may be shown a view's rows at this moment.
     *
     * @throws SqlException 55000 if they depend on a now() that is ahead of the clocks
     */
    public void refuseFutureTime(ViewDef view, Moment shown) {
        futureTime.refuse(view, shown);
    }

    /** The entry {@code time} from which frontiers reflect this one of a client's, or nothing while that can't be told. */
    public OptionalLong positionOfTime(long micros) {
        return futureTime.positionOf(micros);
    }

    /** Like {@link #refuseFutureTime}, for one of a series of updates. */
    public void refuseFutureUpdate(ViewDef view, Moment shown) {
        futureTime.refuseInStream(view, shown);
    }

    /** Each source's furthest position in the log of moments, as of a tenth of a second ago. */
    public Frontier heads() {
        return heads;
    }

    /** The workers that compute the view, without those that stand by. */
    public List<String> workers(long view) {
        Watch.Group group = groupOfView.get(view);
        return group == null ? List.of() : group.workers();
    }

    /** The same, given the run that a store has leased it to. One that has lost its lease, or died, may still claim it. */
    public List<String> workers(long view, @Nullable Long holder) {
        List<String> holding = holder == null ? List.of() : workersOfRun.getOrDefault(holder, List.of());
        return holding.isEmpty() ? workers(view) : holding;
    }

    /** Why the view is stalled, or null if the controller knows of no reason. */
    public @Nullable String waitingFor(long view) {
        if (!isConnected()) {
            return "the controller, which can't be reached";
        }
        Watch.Group group = groupOfView.get(view);
        return group == null ? "a worker to be assigned" : group.waitingFor();
    }

    /** What the view needs if it is stopped and not being tried again, or else null. */
    public @Nullable String breakage(long view) {
        Watch.Group group = groupOfView.get(view);
        return group == null || !isConnected() ? null : group.breakage();
    }

    /** Whether the view and its standby are built, and are not being moved. */
    public boolean isSettled(long view) {
        Watch.Group group = groupOfView.get(view);
        return group != null && group.settled();
    }

    private CatalogWriter writer() {
        if (writer == null) {
            writer = new CatalogWriter(env);
        }
        return writer;
    }

    private void adopt(Catalog catalog) {
        catalogKnownAt = null;
        cache.replace(catalog);
        watch.send(new Watch.Seen(catalog.version()));
    }

    private <T> CompletableFuture<T> call(
            Request request, Duration timeout, BiConsumer<Reply, CompletableFuture<T>> onReply) {
        CompletableFuture<T> result = new CompletableFuture<>();
        env.execute(() -> calls.callIdempotent(request, timeout, outcome -> {
            switch (outcome) {
                case Outcome.Done<Reply>(Reply reply) -> onReply.accept(reply, result);

                case Outcome.Unknown<Reply>(String reason) -> result.completeExceptionally(unreachable(reason));
                case Outcome.NotExecuted<Reply>(String reason) -> result.completeExceptionally(unreachable(reason));
            }
        }));
        return result;
    }

    private static SqlException unreachable(String reason) {
        return new SqlException(SqlState.CANNOT_CONNECT_NOW, "the controller can't be reached: " + reason);
    }

    private final class Watcher implements LeaderLink.Listener<Watch.Event> {
        private final List<CatalogEntry> arriving = new ArrayList<>();

        @Override
        public void onConnected(String leader) {
            arriving.clear();
            clock.leaderChanged();
            watch.send(new Watch.Start(cache.current().version(), catalogKnownAt));
        }

        @Override
        public void onMessage(Watch.Event event) {
            switch (event) {
                case Watch.Members members -> env.current().adopt(members.membership());
                case Watch.Definitions definitions ->
                    arriving.addAll(definitions.piece().decode());
                case Watch.RestOfCatalog(long version) -> {
                    adopt(Catalog.of(new Catalog.Snapshot(version, arriving)));
                    arriving.clear();
                }
                case Watch.CatalogChanged changed -> adopt(changed.delta().applyTo(cache.current()));
                case Watch.EncodedChange changed -> adopt(changed.delta().applyTo(cache.current()));
                case Watch.Pulse pulse -> {
                    clock.heard(pulse.tickMicros());
                    heads = pulse.heads();
                    catalogKnownAt = pulse.log();
                    futureTime.heard(pulse.time());
                }
                case Watch.Groups all -> {
                    Map<Long, Watch.Group> index = new HashMap<>();
                    all.groups().forEach(group -> group.views().forEach(view -> index.put(view, group)));
                    groupOfView = index;
                }
            }
        }
    }
}
