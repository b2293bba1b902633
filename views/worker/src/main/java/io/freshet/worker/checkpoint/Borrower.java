package io.freshet.worker.checkpoint;

import io.freshet.controller.placement.Run;
import io.freshet.controller.placement.SavedRange;
import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.Env;
import io.freshet.runtime.ThisBuild;
import io.freshet.runtime.Timer;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.net.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches a checkpoint of a run's origin, and files it as the run's own. It runs on the run's loop. */
public final class Borrower implements Link.Listener<Loan> {
    private static final Duration TICK = Duration.ofMillis(100);

    /** Counted in ticks, so that a pause of this process isn't blamed on the lender. It covers the origin's planning too. */
    private static final int SILENT_TICKS = 50;

    private static final int MOST_QUEUED_PIECES = 16;

    private final Env env;
    private final Checkpoints checkpoints;
    private final Run run;
    private final Run.Origin origin;
    private final Consumer<Run> onFetched;
    private final Consumer<String> onFailed;
    private final Timer ticker;
    private final List<Loan.Piece> queued = new ArrayList<>();
    private Link<Loan> link;
    private @Nullable Manifest manifest;
    private int quietTicks;
    private boolean hasHeard;
    private boolean isWriting;
    private boolean isOver;

    // Other threads use these, under its lock. The loop may have ended before the last write does.
    private @Nullable ScratchFile file;
    private boolean isDiscarded;
    private int missingFiles;

    /**
     * Exactly one of the two is called, unless it is closed first.
     *
     * @param onFetched gets the run as it goes on from that checkpoint
     */
    public Borrower(
            Env env,
            Checkpoints checkpoints,
            Run run,
            Run.Origin origin,
            Consumer<Run> onFetched,
            Consumer<String> onFailed) {
        this.env = env;
        this.checkpoints = checkpoints;
        this.run = run;
        this.origin = origin;
        this.onFetched = onFetched;
        this.onFailed = onFailed;
        this.link = env.network().connect(origin.worker(), Loan.of(origin.run()), this);
        this.ticker = env.every(TICK, this::tick);
    }

    /** Gives up, and deletes what has come. */
    public void close() {
        if (!isOver) {
            end();
            env.offload(this::discard, () -> {});
        }
    }

    @Override
    public void onMessage(Loan message) {
        hasHeard = true;
        quietTicks = 0;
        switch (message) {
            case Loan.Waiting _ -> {}
            case Loan.Refused(String reason) -> fail(reason);
            case Loan.Offer offer -> accept(offer);
            case Loan.Piece piece -> {
                queued.add(piece);
                write();
            }
        }
    }

    @Override
    public void onClosed() {
        if (hasHeard) {
            fail("it has stopped");
        }
    }

    private void tick() {
        if (!isWriting && ++quietTicks > SILENT_TICKS) {
            fail("it is silent");
        } else if (!hasHeard && !link.isOpen()) {
            link = env.network().connect(origin.worker(), Loan.of(origin.run()), this);
        }
    }

    private void accept(Loan.Offer offer) {
        if (!offer.build().equals(ThisBuild.ID)) {
            fail("its worker has another build");
            return;
        }
        Manifest theirs = Checkpoints.MANIFESTS.decode(offer.manifest());
        Run own = run.startingAt(theirs.saved().moment());
        manifest = new Manifest(
                new SavedRange(own, own.start()), theirs.definitions(), theirs.heapBytes(), theirs.digests());
        missingFiles = offer.files();
        if (!checkpoints.hasRoomFor(offer.bytes())) {
            fail("this worker's disk is nearly full");
        }
    }

    private void write() {
        link.setReading(queued.size() < MOST_QUEUED_PIECES);
        Manifest own = manifest;
        if (isWriting || queued.isEmpty() || own == null) {
            return;
        }
        List<Loan.Piece> pieces = List.copyOf(queued);
        queued.clear();
        link.setReading(true);
        isWriting = true;
        env.<@Nullable String>offload(() -> write(own, pieces), problem -> {
            isWriting = false;
            if (isOver) {
                return;
            }
            if (problem != null) {
                fail(problem);
            } else if (missingFiles == 0) {
                end();
                onFetched.accept(own.saved().run());
            } else {
                write();
            }
        });
    }

    /** Gives what went wrong, if anything. */
    private synchronized @Nullable String write(Manifest own, List<Loan.Piece> pieces) {
        if (isDiscarded) {
            return null;
        }
        try {
            for (Loan.Piece piece : pieces) {
                ScratchFile open = file == null ? env.disk().newFile() : file;
                file = open;
                open.append(piece.bytes(), piece.bytes().length);
                if (piece.last()) {
                    checkpoints.adopt(own.saved().id(), piece.name(), open);
                    open.close();
                    file = null;
                    missingFiles--;
                }
            }
            if (missingFiles == 0) {
                checkpoints.finish(own);
            }
            return null;
        } catch (DiskException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private synchronized void discard() {
        isDiscarded = true;
        if (file != null) {
            file.close();
        }
        if (manifest != null) {
            checkpoints.discard(manifest.saved().id());
        }
    }

    private void fail(String reason) {
        if (!isOver) {
            close();
            onFailed.accept(reason);
        }
    }

    private void end() {
        isOver = true;
        ticker.cancel();
        link.close();
    }
}
