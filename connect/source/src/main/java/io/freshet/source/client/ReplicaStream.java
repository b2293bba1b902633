package io.freshet.source.client;

import io.freshet.core.Check;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import io.freshet.source.Weights;
import io.freshet.source.log.Bundles;
import io.freshet.source.log.Changes;
import io.freshet.source.wire.ReadProtocol;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Delivers a stream's reads in order, and only while its owner is reading. The {@link ReplayGate} fetches them. */
final class ReplicaStream implements SourceReader.RowStream {
    /** A reader deals with a part in one turn of its loop. */
    private static final int CHANGES_PER_PART = 2000;

    /** It completes the rows that lack added columns, whose values may be long. */
    private static final int PADDING_PER_PART = 1 << 20;

    private final Env env;
    private final ReplayGate gate;
    private final Runnable leaveGate;
    /** For each unfinished read, the calls to its sink that are ready. */
    private final Deque<Delivery<?>> deliveries = new ArrayDeque<>();

    private boolean reading = true;
    private boolean closed;

    ReplicaStream(Env env, String source, Selection selection) {
        this(env, new StreamGates(env, source, 0), new ReadProtocol.Select(selection));
    }

    ReplicaStream(Env env, StreamGates gates, ReadProtocol.Select opening) {
        StreamGates.Gate taken = gates.take(opening);
        this.env = env;
        this.gate = taken.replicas;
        this.leaveGate = () -> gates.giveBack(taken);
    }

    /** Has the first read go to this replica. */
    void startAt(String replica) {
        gate.startAt(replica);
    }

    @Override
    public void snapshot(long position, SourceReader.Sink<SourceReader.TableRows> sink) {
        ask(new ReadProtocol.ReadSnapshot(position, 0, 0), new Delivery<>(sink, ReplicaStream::rowsOf, false));
    }

    @Override
    public void changes(long after, long upto, SourceReader.Sink<SourceReader.TableRows> sink) {
        Check.that(after <= upto, "there are no changes in (%d, %d]", after, upto);
        ask(
                after == upto ? null : new ReadProtocol.ReadChanges(new ReadProtocol.LogRange(after, 0, upto), 0),
                new Delivery<>(sink, ReplicaStream::rowsOf, false));
    }

    void logThenClose(long after, long upto, SourceReader.Sink<List<SourceReader.LoggedChange>> sink) {
        ask(
                after >= upto ? null : new ReadProtocol.ReadLog(new ReadProtocol.LogRange(after, 0, upto)),
                new Delivery<>(sink, ReplicaStream::changesOf, true));
    }

    @Override
    public void setReading(boolean wanted) {
        if (reading != wanted && !closed) {
            reading = wanted;
            gate.setReading(wanted);
            if (wanted) {
                env.execute(this::deliver);
            }
        }
    }

    @Override
    public @Nullable String waitingFor() {
        return closed ? null : gate.waitingFor();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            deliveries.clear();
            leaveGate.run();
        }
    }

    /** An empty range, given as null, needs no replica. */
    private void ask(ReadProtocol.@Nullable Read read, Delivery<?> delivery) {
        if (closed) {
            return;
        }
        deliveries.add(delivery);
        if (read == null) {
            delivery.ready.add(delivery::complete);
            env.execute(this::deliver);
        } else {
            gate.ask(read, delivery);
        }
    }

    private void deliver() {
        while (reading && !deliveries.isEmpty() && !deliveries.getFirst().ready.isEmpty()) {
            deliveries.getFirst().ready.removeFirst().run();
        }
    }

    private static List<SourceReader.TableRows> rowsOf(ReadProtocol.Chunk chunk) {
        return ((ReadProtocol.RowChunk) chunk).rows();
    }

    private static List<List<SourceReader.LoggedChange>> changesOf(ReadProtocol.Chunk chunk) {
        ReadProtocol.LogChunk log = (ReadProtocol.LogChunk) chunk;
        Long2ObjectMap<TableDef> tables = new Long2ObjectOpenHashMap<>();
        log.tables().forEach(table -> tables.put(table.id(), table));
        List<SourceReader.LoggedChange> changes = new ArrayList<>();
        for (ReadProtocol.Logged logged : log.transactions()) {
            Bundles.unpack(Changes.of(logged.changes()), (tableId, _, oldRow, newRow) -> {
                // A table that has been forgotten, or that the catalog never had, takes its changes with it.
                if (tables.containsKey(tableId)) {
                    changes.add(new SourceReader.LoggedChange(
                            logged.position(),
                            tables.get(tableId),
                            oldRow == null ? null : oldRow.toBytes(),
                            newRow == null ? null : newRow.toBytes()));
                }
            });
        }
        long padding = log.tables().stream()
                .mapToLong(table -> Weights.ofValues(table.backfill()))
                .max()
                .orElse(0);
        int perPart = Math.clamp(PADDING_PER_PART / (1 + padding), 1, CHANGES_PER_PART);
        return changes.stream().gather(Gatherers.windowFixed(perPart)).toList();
    }

    private final class Delivery<T> implements ReplayGate.Receiver {
        final Deque<Runnable> ready = new ArrayDeque<>(4);
        private final SourceReader.Sink<T> sink;
        private final Function<ReadProtocol.Chunk, List<T>> unpack;
        private final boolean closesStream;

        Delivery(SourceReader.Sink<T> sink, Function<ReadProtocol.Chunk, List<T>> unpack, boolean closesStream) {
            this.sink = sink;
            this.unpack = unpack;
            this.closesStream = closesStream;
        }

        @Override
        public void onChunk(ReadProtocol.Chunk chunk) {
            unpack.apply(chunk).forEach(part -> ready.add(() -> sink.onChunk(part)));
            if (chunk.rest() == null) {
                ready.add(this::complete);
            } else if (chunk.rest() instanceof ReadProtocol.ReadSnapshot rest) {
                ready.add(() -> sink.onReached(rest.place()));
            }
            deliver();
        }

        @Override
        public void onNotKept() {
            ready.add(() -> {
                close();
                sink.onNotKept();
            });
            deliver();
        }

        void complete() {
            deliveries.removeFirst();
            if (closesStream) {
                close();
            }
            sink.onComplete();
        }
    }
}
