package io.freshet.worker.checkpoint;

import io.freshet.runtime.Env;
import io.freshet.runtime.ThisBuild;
import io.freshet.runtime.Timer;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends a new checkpoint of a run to each that is to start as its copy. It runs on the run's loop. */
public final class Lender {
    private static final Duration TICK = Duration.ofMillis(50);
    private static final int PIECE_BYTES = 512 << 10;

    /** A run that is filled and yet takes no step, or whose steps don't reach the stores, is not waited for longer. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** If its copies keep failing, its state may be to blame, and the next must be filled. */
    private static final int MOST_LOANS = 2;

    private static final Duration LOANS_REMEMBERED = Duration.ofMinutes(10);

    /** The run that lends. */
    public interface Origin {
        /** The version of the last step that it has computed, or 0 during its fill. */
        long computed();

        /** The version that the stores have of all its views. */
        long stored();

        /** Has it try to take a checkpoint soon. */
        void requestCheckpoint();

        boolean isCheckpointRequested();
    }

    private final Env env;
    private final Checkpoints checkpoints;
    private final long run;
    private final Origin origin;
    private final Network.Service service;
    private final Set<Session> sessions = new LinkedHashSet<>();
    private final ArrayDeque<Long> lentAtNanos = new ArrayDeque<>();

    public Lender(Env env, Checkpoints checkpoints, long run, Origin origin) {
        this.env = env;
        this.checkpoints = checkpoints;
        this.run = run;
        this.origin = origin;
        this.service = env.network().serve(Loan.of(run), Session::new);
    }

    public void close() {
        service.close();
        List.copyOf(sessions).forEach(Session::end);
    }

    private final class Session implements Link.Listener<Loan> {
        private final Link<Loan> link;
        private final Timer ticker;

        /** Those yet to be sent. While {@link #isReading}, another thread has them. */
        private final ArrayDeque<Map.Entry<String, DiskFile>> files = new ArrayDeque<>();

        private long requestedAfter;
        private long requestedNanos;
        private long position;
        private boolean isReading;

        Session(Link<Loan> link) {
            this.link = link;
            this.ticker = env.every(TICK, this::tick);
            sessions.add(this);
        }

        @Override
        public void onMessage(Loan message) {}

        @Override
        public void onWritable() {
            sendNext();
        }

        @Override
        public void onClosed() {
            end();
        }

        private void tick() {
            long now = env.nanoTime();
            lentAtNanos.removeIf(at -> now - at > LOANS_REMEMBERED.toNanos());
            if (lentAtNanos.size() >= MOST_LOANS) {
                refuse("it has been copied too often of late");
            } else if (requestedAfter == 0 && origin.computed() > 0) {
                requestedAfter = origin.computed();
                requestedNanos = now;
                origin.requestCheckpoint();
            } else if (requestedAfter > 0 && now - requestedNanos > PATIENCE.toNanos()) {
                refuse("its steps are stalled");
            } else if (requestedAfter > 0 && !origin.isCheckpointRequested()) {
                Optional<Manifest> taken = checkpoints
                        .newestOf(run)
                        .filter(newest -> newest.saved().moment().seq() >= requestedAfter);
                if (taken.isEmpty()) {
                    refuse("it could take no checkpoint");
                } else if (taken.get().saved().moment().seq() <= origin.stored()) {
                    // A copy has no fill, so it could do nothing for stores that are behind it.
                    offer(taken.get());
                }
            }
            if (link.isWritable()) {
                link.send(new Loan.Waiting());
            }
        }

        private void offer(Manifest manifest) {
            ticker.cancel();
            lentAtNanos.add(env.nanoTime());
            read(() -> open(manifest), link::send);
        }

        private Loan.Offer open(Manifest manifest) {
            files.addAll(checkpoints.openFiles(manifest.saved().id()).entrySet());
            long bytes =
                    files.stream().mapToLong(file -> file.getValue().size()).sum();
            return new Loan.Offer(ThisBuild.ID, Checkpoints.MANIFESTS.encode(manifest), files.size(), bytes);
        }

        private void sendNext() {
            if (isReading || files.isEmpty() || !link.isWritable()) {
                return;
            }
            Map.Entry<String, DiskFile> file = files.element();
            long at = position;
            read(() -> file.getValue().read(at, PIECE_BYTES), bytes -> {
                boolean last = bytes.length < PIECE_BYTES;
                link.send(new Loan.Piece(file.getKey(), bytes, last));
                position = last ? 0 : at + bytes.length;
                if (last) {
                    files.remove().getValue().close();
                }
            });
        }

        private <T> void read(Supplier<T> reading, Consumer<T> done) {
            isReading = true;
            env.<Runnable>offload(
                    () -> {
                        try {
                            T result = reading.get();
                            return () -> done.accept(result);
                        } catch (DiskException e) {
                            return () -> refuse(String.valueOf(e.getMessage()));
                        }
                    },
                    next -> {
                        next.run();
                        isReading = false;
                        if (link.isOpen()) {
                            sendNext();
                        } else {
                            end();
                        }
                    });
        }

        private void refuse(String reason) {
            link.send(new Loan.Refused(reason));
            end();
        }

        private void end() {
            ticker.cancel();
            link.close();
            sessions.remove(this);
            while (!isReading && !files.isEmpty()) {
                files.remove().getValue().close();
            }
        }
    }
}
