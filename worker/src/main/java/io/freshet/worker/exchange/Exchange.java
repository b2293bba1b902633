package io.freshet.worker.exchange;

import io.freshet.controller.placement.Run;
import io.freshet.core.KeyRange;
import io.freshet.core.Moment;
import io.freshet.dataflow.Dataflow;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.store.publish.RangeOutput;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * All that one range sends to and hears from the other ranges of its run. Output reaches range 0 by a few
 * <em>branches</em>: its own, and one for each child with all the ranges below it.
 */
public final class Exchange {
    private static final Duration OVERDUE = Duration.ofSeconds(1);

    /** Hears from the other ranges. */
    public interface Listener {
        /** The links are all up, rows have arrived, or there is room to send again. */
        void onProgress();

        /** Range 0 has released the next steps, while the run did or did not hold its leases. A checkpoint may be due after the last. */
        void onSteps(List<Moment> moments, boolean leased, boolean saves);

        /** This is range 0, and one of its branches has computed this. */
        void onOutput(int branch, RangeOutput piece);

        /** The exchange can't go on, for this reason. */
        void onFailed(String reason);
    }

    private final Env env;
    private final Run run;
    private final Listener listener;
    private final boolean isRoot;
    private final int parent;
    private final List<Integer> children;
    private final Peers peers;
    private final Shuffle shuffle;
    private final Gather gather;
    private long waitingSince;

    public Exchange(Env env, Run run, KeyRange self, Dataflow dataflow, Listener listener) {
        int fanOut = env.config().get(ClusterSetting.WORKER_FAN_OUT).intValue();
        Routes routes = new Routes(self, fanOut);
        Routing routing = Routing.of(self.count() == 1 ? List.of() : dataflow.explain(), self.count(), fanOut);
        this.env = env;
        this.run = run;
        this.listener = listener;
        this.isRoot = self.index() == 0;
        this.parent = isRoot ? 0 : routes.parent();
        this.children = routes.children();
        this.waitingSince = env.nanoTime();
        this.gather = new Gather(branches());
        this.peers = new Peers(env, run.id(), run.workerNames(), self.index(), routing, routes.peers(), new Incoming());
        this.shuffle = new Shuffle(routes, peers::send);
    }

    public int branches() {
        return 1 + children.size();
    }

    public boolean isConnected() {
        return peers.areAllLinked();
    }

    /** Sends each range, this one included, its share of a stage. */
    public void sendStage(List<byte[]> rows) {
        waitingSince = env.nanoTime();
        shuffle.begin(rows);
    }

    /** Passes on other ranges' rows, and gives what they sent this one in the stage, or null until it is all here. */
    public @Nullable List<byte[]> receiveStage() {
        return shuffle.advance();
    }

    /** A worker that has kept this range waiting for long, for its link or for the rows of the latest stage. */
    public @Nullable String overduePeer() {
        if (env.nanoTime() - waitingSince <= OVERDUE.toNanos()) {
            return null;
        }
        OptionalInt range = isConnected() ? shuffle.awaited() : peers.firstUnlinked();
        return range.isPresent() ? run.workers().get(range.getAsInt()).name() : null;
    }

    /** Tells this range and those below it of the next steps. Range 0 starts it. */
    public void releaseSteps(List<Moment> moments, boolean leased, boolean saves) {
        children.forEach(child -> peers.send(child, new Message.Steps(moments, leased, saves)));
        listener.onSteps(moments, leased, saves);
    }

    public boolean canSendOutput() {
        return isRoot || peers.isWritable(parent);
    }

    /** Sends a piece of this range's own output toward range 0. */
    public void sendOutput(RangeOutput piece) {
        collect(0, piece);
    }

    public void close() {
        peers.close();
    }

    private void collect(int branch, RangeOutput piece) {
        if (isRoot) {
            listener.onOutput(branch, piece);
        } else {
            gather.add(branch, piece);
            forwardOutput();
        }
    }

    private void forwardOutput() {
        while (!isRoot && peers.isWritable(parent)) {
            RangeOutput piece = gather.poll();
            if (piece == null) {
                return;
            }
            peers.send(parent, new Message.Output(piece));
        }
    }

    private final class Incoming implements Peers.Listener {
        @Override
        public void onMessage(int range, Message message) {
            switch (message) {
                case Message.Steps steps -> releaseSteps(steps.moments(), steps.leased(), steps.saves());
                case Message.Output output -> collect(1 + children.indexOf(range), output.piece());
                case Message.Hop hop -> {
                    if (shuffle.receive(range, hop)) {
                        listener.onProgress();
                    }
                }
                case Message.Hello _ -> {}
            }
        }

        @Override
        public void onProgress() {
            forwardOutput();
            listener.onProgress();
        }

        @Override
        public void onFailed(String reason) {
            listener.onFailed(reason);
        }
    }
}
