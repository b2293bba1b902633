package io.freshet.worker.exchange;

import io.freshet.controller.placement.Run;
import io.freshet.core.Check;
import io.freshet.core.KeyRange;
import io.freshet.core.Moment;
import io.freshet.dataflow.Dataflow;
import io.freshet.runtime.Env;
import io.freshet.store.publish.RangeOutput;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that one range sends to and hears from the other ranges of its run, if it has any. */
public final class Exchange {
    private static final Duration OVERDUE = Duration.ofSeconds(1);

    /** Small pieces of output travel together, up to about this. */
    private static final int OUTPUT_BYTES = 1 << 20;

    /** Hears from the other ranges. */
    public interface Listener {
        /** The links are all up, rows have arrived, or there is room to send again. */
        void onProgress();

        /** Range 0 has released the next steps. */
        void onSteps(Steps steps);

        /** This is range 0, and a slice of the run has computed this. */
        void onOutput(SliceOutput output);

        /** The exchange can't go on, for this reason. */
        void onFailed(String reason);
    }

    /**
     * Steps that the ranges may start on.
     *
     * @param leased whether the run holds its leases
     * @param urgent whether anybody waits for its output
     * @param saves whether a checkpoint is due after the last
     * @param takePieces whether they are a shadow's, and take the pieces of its transaction
     */
    public record Steps(List<Moment> moments, boolean leased, boolean urgent, boolean saves, boolean takePieces) {}

    private final Env env;
    private final Run run;
    private final Listener listener;
    private final boolean isRoot;
    private final Peers peers;

    /** By the range that sent them, which may be a stage ahead of this one. */
    private final Map<Integer, Queue<Message.Rows>> arrived = new TreeMap<>();

    private long waitingSince;

    public Exchange(Env env, Run run, KeyRange self, Dataflow dataflow, Listener listener) {
        Routing routing = Routing.of(env.build(), self.count() == 1 ? List.of() : dataflow.explain());
        IntStream.range(0, self.count())
                .filter(range -> range != self.index())
                .forEach(range -> arrived.put(range, new ArrayDeque<>()));
        this.env = env;
        this.run = run;
        this.listener = listener;
        this.isRoot = self.index() == 0;
        this.waitingSince = env.nanoTime();
        this.peers =
                new Peers(env, run.id(), run.workerNames(), self.index(), routing, arrived.keySet(), new Incoming());
    }

    public boolean isConnected() {
        return peers.areAllLinked();
    }

    /** Sends each of the other ranges its rows of a stage. */
    public void sendStage(IntFunction<List<byte[]>> rowsFor) {
        waitingSince = env.nanoTime();
        arrived.keySet().forEach(range -> peers.send(range, new Message.Rows(rowsFor.apply(range))));
    }

    /** What each of the other ranges sent this one in the stage, or null until it is all here. */
    public @Nullable List<List<byte[]>> receiveStage() {
        return awaited().isPresent()
                ? null
                : arrived.values().stream()
                        .map(queue -> queue.remove().bySlice())
                        .toList();
    }

    /** A worker that has kept this range waiting for long, for its link or for the rows of the latest stage. */
    public @Nullable String overduePeer() {
        if (env.nanoTime() - waitingSince <= OVERDUE.toNanos()) {
            return null;
        }
        OptionalInt range = isConnected() ? awaited() : peers.firstUnlinked();
        return range.isPresent() ? run.workers().get(range.getAsInt()).name() : null;
    }

    /** For range 0: tells every range of the next steps. */
    public void releaseSteps(Steps steps) {
        arrived.keySet().forEach(range -> peers.send(range, new Message.Release(steps)));
        listener.onSteps(steps);
    }

    public boolean canSendOutput() {
        return isRoot || peers.isWritable(0);
    }

    /** Sends this range's output to range 0. */
    public void sendOutput(List<SliceOutput> pieces) {
        if (isRoot) {
            pieces.forEach(listener::onOutput);
            return;
        }
        long bytes = 0;
        for (int from = 0, to = 1; to <= pieces.size(); to++) {
            for (RangeOutput.ViewChanges view : pieces.get(to - 1).piece().changes()) {
                bytes += view.rows().byteSize() + view.errors().byteSize();
            }
            if (bytes >= OUTPUT_BYTES || to == pieces.size()) {
                peers.send(0, new Message.Output(pieces.subList(from, to)));
                from = to;
                bytes = 0;
            }
        }
    }

    public void close() {
        peers.close();
    }

    private OptionalInt awaited() {
        return arrived.entrySet().stream()
                .filter(from -> from.getValue().isEmpty())
                .mapToInt(Map.Entry::getKey)
                .findFirst();
    }

    private final class Incoming implements Peers.Listener {
        @Override
        public void onMessage(int range, Message message) {
            switch (message) {
                case Message.Release(Steps steps) -> listener.onSteps(steps);
                case Message.Output output -> output.pieces().forEach(listener::onOutput);
                case Message.Rows rows -> {
                    Check.notNull(arrived.get(range), "another range of the run")
                            .add(rows);
                    if (awaited().isEmpty()) {
                        listener.onProgress();
                    }
                }
                case Message.Hello _, Message.Packed _ -> {}
            }
        }

        @Override
        public void onProgress() {
            listener.onProgress();
        }

        @Override
        public void onFailed(String reason) {
            listener.onFailed(reason);
        }
    }
}
