package io.freshet.connect.capture.log;

import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Standing;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.core.Check;
import io.freshet.core.storage.RowMapView;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.source.SourceProbe;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.DatabaseImage;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.voter.Feeds;
import io.freshet.source.wire.FeedProtocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One leadership of a source's log: it takes the feeder's commands, feeds the replicas and answers probes. */
public final class Intake {
    private final ReplicatedGroup<Boolean> group;
    private final CapturedTables tables;
    private final Feeds feeds;
    private final Verdicts verdicts;
    private final Set<Link<CaptureProtocol.Reply>> clients = new LinkedHashSet<>();
    /** What is to be done once the commands proposed so far have been applied, by their count. */
    private final Deque<Map.Entry<Long, Runnable>> afterApplying = new ArrayDeque<>();

    private @Nullable Feeder feeder;
    private SourceStatus status = SourceStatus.STARTING;
    private long proposed;
    private long applied;
    private boolean stopped;

    Intake(Env env, ReplicatedGroup<Boolean> group, CapturedTables tables) {
        this.group = group;
        this.tables = tables;
        this.feeds = new Feeds(
                env, group, tables.window(), sequence -> append(Command.CODEC.encode(new Command.Delivered(sequence))));
        this.verdicts = new Verdicts(tables.standing());
    }

    /** Proposes an encoded {@link Command}. Commands are applied in order, for as long as the leadership lasts. */
    public void append(byte[] command) {
        if (!stopped) {
            proposed++;
            group.propose(command, _ -> {});
        }
    }

    /** Runs the task when all that has been appended is committed and applied; never, if the lead is lost first. */
    public void whenApplied(Runnable task) {
        if (applied == proposed && !stopped) {
            task.run();
        } else {
            afterApplying.add(Map.entry(proposed, task));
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

    public Standing standing() {
        return tables.standing();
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
        if (feeder != null) {
            feeder.stop();
            verdicts.dismiss();
        }
        feeder = feeders.apply(this);
    }

    void onApplied(Command command, @Nullable LogEntry entry) {
        applied++;
        verdicts.onApplied(command, tables.standing());
        if (entry != null) {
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
            @Override
            public void onMessage(CaptureProtocol.Request request) {
                switch (request) {
                    case CaptureProtocol.Judge judge -> verdicts.ask(judge, link, Check.notNull(feeder, "the feeder"));
                    case CaptureProtocol.Summarize(long id) ->
                        whenConfirmed(() -> link.send(new CaptureProtocol.Summarized(id, summary())));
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

    void stop() {
        stopped = true;
        feeds.stop();
        Check.notNull(feeder, "the feeder").stop();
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
