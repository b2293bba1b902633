package io.freshet.capture.log;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Likeness;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Standing;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.core.Check;
import io.freshet.core.storage.RowMapView;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.net.Link;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import io.freshet.source.expiry.Expirer;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.DatabaseImage;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.voter.Feeds;
import io.freshet.source.wire.FeedProtocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One leadership of a source's log: it takes the feeder's commands, feeds the replicas and answers probes.
 *
 * <p>A server that is shutting down waits for the stream that it has, and starts no other. So a leader that is deposed just then keeps
 * its feeder, and asks for the lead back. To the feeder that is a slow commit, for as long as no other leader changes the tables.
 */
public final class Intake {
    private static final Duration BETWEEN_CLAIMS = Duration.ofMillis(100);

    /** The server's shutdown waits no longer than this for a lead that doesn't come back. */
    private static final Duration CLAIM_PATIENCE = Duration.ofSeconds(20);

    private final Env env;
    private final ReplicatedGroup<Boolean> group;
    private final CapturedTables tables;
    private final Verdicts verdicts;
    private final DraftReports drafts;
    private final Expirer expirer;
    private final Set<Link<CaptureProtocol.Reply>> clients = new LinkedHashSet<>();
    /** What is to be done once the commands proposed so far have been applied, by their count. */
    private final Deque<Map.Entry<Long, Runnable>> afterApplying = new ArrayDeque<>();

    private final Deque<byte[]> unapplied = new ArrayDeque<>();

    private @Nullable Feeder feeder;
    private Feeds feeds;
    private SourceStatus status = SourceStatus.starting();
    private long applied;
    private boolean stopped;

    /** Ends the wait for the lead. It is null unless this leader is deposed. */
    private @Nullable Timer givingUp;

    Intake(Env env, ReplicatedGroup<Boolean> group, CapturedTables tables) {
        this.env = env;
        this.group = group;
        this.tables = tables;
        this.drafts = new DraftReports(env);
        this.expirer = new Expirer(
                tables.database(),
                tables.housekeeper()::wake,
                task -> env.pool().execute(Pool.Priority.BULK, task),
                env.metrics());
        this.feeds = newFeeds();
        this.verdicts = new Verdicts(tables.standing());
    }

    /** Proposes an encoded {@link Command}. Commands are applied in order, until the feeder is stopped. */
    public void append(byte[] command) {
        if (!stopped) {
            unapplied.add(command);
            drafts.onAppended(applied + unapplied.size());
            if (givingUp == null) {
                group.propose(command, _ -> {});
            }
        }
    }

    /** Runs the task when all that has been appended is committed and applied; never, if the feeder is stopped first. */
    public void whenApplied(Runnable task) {
        if (unapplied.isEmpty() && !stopped) {
            task.run();
        } else {
            afterApplying.add(Map.entry(applied + unapplied.size(), task));
        }
    }

    /** The upstream still had the history that was last appended, at an instant after this ticket was given out. */
    public void witnessed(long ticket) {
        whenApplied(() -> {
            verdicts.onWitnessed(ticket);
            judge();
        });
    }

    /** Takes no position for a moment that is after the one and up to the other. A later leader must judge that anew. */
    public void doubtBetween(long after, long upto) {
        verdicts.onGap(after, upto);
    }

    public void report(SourceStatus latest) {
        if (!stopped && !latest.equals(status)) {
            status = latest;
            clients.stream().filter(Link::isWritable).forEach(link -> link.send(new CaptureProtocol.Reported(latest)));
            judge();
        }
    }

    /** Calls back if the quorum confirms that this leadership still holds. */
    public void whenConfirmed(Runnable task) {
        group.readBarrier(leading -> {
            if (leading && !stopped) {
                task.run();
            }
        });
    }

    /** Whether a majority of the voters have more free disk than their reserve. */
    public boolean hasDiskRoom() {
        return group.hasDiskRoom();
    }

    /** It has the controller's latest order. */
    public Expirer expirer() {
        return expirer;
    }

    public Standing standing() {
        return tables.standing();
    }

    /** Whether the log has part of a big transaction. */
    public boolean isInTransaction() {
        return tables.isInTransaction();
    }

    /** The tables that the log has defined, also those that are no longer published. */
    public List<TableDef> definitions() {
        return tables.database().tables().stream()
                .map(Table::definition)
                .filter(Objects::nonNull)
                .toList();
    }

    public @Nullable TableDef definition(long tableId) {
        Table table = tables.database().find(tableId);
        return table == null ? null : table.definition();
    }

    /** How many positions this leader has let the probe take for moments. */
    public long momentsFound() {
        return verdicts.found();
    }

    /** The ids of all tables that take room, whether or not they are defined. */
    public List<Long> tableIds() {
        return tables.database().tables().stream().map(Table::id).toList();
    }

    public long rowsOf(long tableId) {
        Table table = tables.database().find(tableId);
        return table == null ? 0 : table.rowCount();
    }

    public long meanRowBytesOf(long tableId) {
        Table table = tables.database().find(tableId);
        return table == null ? 0 : table.byteSize() / Math.max(1, table.rowCount());
    }

    /** How many of a table's rows the big transaction on its way has changed. */
    public long stagedRowsOf(long tableId) {
        Overlay staged = tables.database().staged(tableId);
        return staged == null ? 0 : staged.entries().size();
    }

    /** Up to this many of a table's keys. */
    public List<byte[]> keysOf(long tableId, int most) {
        List<byte[]> keys = new ArrayList<>();
        Table table = tables.database().find(tableId);
        for (long place = 0; table != null && place < RowMapView.END && keys.size() < most; ) {
            place = table.view().scanPage(place, RowMapView.END, (key, _) -> keys.add(key.toBytes()));
        }
        return keys.subList(0, Math.min(most, keys.size()));
    }

    /** See {@link io.freshet.connect.api.Connector.Host#compare}. */
    public Set<Likeness> compare(byte[] edits) {
        return new Stamps().compare(Changes.of(edits), tables.database());
    }

    public List<PartCopy> copies() {
        return tables.copies();
    }

    public Revision.Snapshot snapshot() {
        return tables.snapshot();
    }

    /** See {@link Revision#soundFrom}. */
    public long soundFrom() {
        return tables.soundFrom();
    }

    void feedFrom(Function<Intake, Feeder> feeders) {
        feeder = feeders.apply(this);
    }

    void redefine(SourceDef latest) {
        verdicts.dismiss();
        feeder = Check.notNull(feeder, "the feeder").redefine(latest);
    }

    /** Says whether a command that is about to be applied is the feeder's. Another leader's stops it, unless it changes no table. */
    boolean owns(Command command, byte[] encoded) {
        if (!stopped && (givingUp == null || Arrays.equals(encoded, unapplied.peek()))) {
            return true;
        }
        if (!(command instanceof Command.Delivered || (command instanceof Command.Discard && !isInTransaction()))) {
            stop();
        }
        return false;
    }

    void onApplied(Command command, @Nullable LogEntry entry) {
        unapplied.remove();
        applied++;
        drafts.onApplied(applied, command, entry, tables.database());
        verdicts.onApplied(command, tables.standing());
        if (entry != null && givingUp == null) {
            feeds.sendNow();
        }
        while (!afterApplying.isEmpty() && afterApplying.getFirst().getKey() <= applied) {
            afterApplying.removeFirst().getValue().run();
        }
        judge();
    }

    Link.Listener<FeedProtocol.Request> acceptReplica(Link<FeedProtocol.Reply> link) {
        return feeds.accept(link, () -> new DatabaseImage(tables.database(), DatabaseImage.Purpose.COPY));
    }

    Link.Listener<CaptureProtocol.Request> acceptClient(Link<CaptureProtocol.Reply> link) {
        clients.add(link);
        link.send(new CaptureProtocol.Reported(status));
        return new Link.Listener<>() {
            private @Nullable LogImage image;

            @Override
            public void onMessage(CaptureProtocol.Request request) {
                switch (request) {
                    case CaptureProtocol.Save _ ->
                        whenConfirmed(() -> {
                            image = image == null ? new LogImage(tables) : image;
                            env.offloadBulk(image::next, piece -> link.send(new CaptureProtocol.Saved(piece)));
                        });
                    case CaptureProtocol.Load(SavedLog piece) -> load(piece, link);
                    case CaptureProtocol.Judge judge -> verdicts.ask(judge, link, Check.notNull(feeder, "the feeder"));
                    case CaptureProtocol.Expire(ExpiryOrder order) -> expirer.take(order);
                    case CaptureProtocol.WatchBigTransactions _ -> drafts.watch(link);
                    case CaptureProtocol.Summarize(long id) ->
                        whenConfirmed(() -> link.send(new CaptureProtocol.Summarized(id, summary())));
                    case CaptureProtocol.ReadCursor(long id) ->
                        link.send(new CaptureProtocol.CursorRead(
                                id, standing().head(), standing().cursor()));
                    case CaptureProtocol.CheckHistory(long id) ->
                        whenConfirmed(() -> Check.notNull(feeder, "the feeder")
                                .checkHistory(reused -> link.send(new CaptureProtocol.HistoryChecked(id, reused))));
                }
            }

            @Override
            public void onClosed() {
                clients.remove(link);
            }
        };
    }

    void onDeposed() {
        feeds.stop();
        givingUp = env.schedule(CLAIM_PATIENCE, this::stop);
        claim(givingUp);
    }

    /** Goes on in a new term, unless it has stopped. The log has all that it will ever have of the earlier terms' commands. */
    boolean resume() {
        if (stopped) {
            return false;
        }
        Check.notNull(givingUp, "the wait for the lead").cancel();
        givingUp = null;
        feeds = newFeeds();
        unapplied.forEach(command -> group.propose(command, _ -> {}));
        return true;
    }

    boolean isLeading() {
        return !stopped && givingUp == null;
    }

    void stop() {
        if (stopped) {
            return;
        }
        stopped = true;
        unapplied.clear();
        afterApplying.clear();
        drafts.end();
        expirer.close();
        if (givingUp == null) {
            feeds.stop();
        } else {
            givingUp.cancel();
        }
        Check.notNull(feeder, "the feeder").stop();
    }

    /** @param wait tells this deposition from a later one */
    private void claim(Timer wait) {
        if (stopped || !wait.equals(givingUp)) {
            return;
        }
        Check.notNull(feeder, "the feeder").checkAwaited(awaited -> {
            if (stopped || !wait.equals(givingUp)) {
                return;
            }
            if (awaited) {
                group.askForLead();
                env.schedule(BETWEEN_CLAIMS, () -> claim(wait));
            } else {
                stop();
            }
        });
    }

    private void load(SavedLog piece, Link<CaptureProtocol.Reply> link) {
        if (Check.notNull(feeder, "the feeder").isHeld()) {
            LogImage.commandsFor(piece, env.config().get(ClusterSetting.HISTORY_BASE))
                    .forEach(command -> append(Command.CODEC.encode(command)));
            whenApplied(() -> link.send(new CaptureProtocol.Loaded()));
        }
    }

    private Feeds newFeeds() {
        return new Feeds(
                env, group, tables.window(), sequence -> append(Command.CODEC.encode(new Command.Delivered(sequence))));
    }

    private void judge() {
        verdicts.judge(tables.standing(), tables.isSettled() ? tables.soundFrom() : Long.MAX_VALUE, status);
    }

    private SourceProbe.Summary summary() {
        Map<Long, Long> rowCounts = new TreeMap<>();
        definitions().forEach(table -> rowCounts.put(table.id(), rowsOf(table.id())));
        return new SourceProbe.Summary(tables.standing().head(), rowCounts);
    }
}
