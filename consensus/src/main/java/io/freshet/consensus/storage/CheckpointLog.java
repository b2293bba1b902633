package io.freshet.consensus.storage;

import io.freshet.core.codec.Codec;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.SegmentLog;
import io.freshet.runtime.disk.SegmentLog.Page;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A member's checkpoints, one after another in a segment log. Each is its pieces and then a manifest, and counts only
 * once the manifest is durable. The one before it is discarded then.
 */
public final class CheckpointLog {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int BYTES_PER_SYNC = 2 << 20;
    private static final Duration REST = Duration.ofMillis(50);
    private static final Codec<Part> PARTS = Codec.of(Part.class);

    /** A record of the log. */
    sealed interface Part permits Piece, Manifest {}

    /** The {@code number}th piece of its checkpoint, counted from 0. */
    record Piece(long number, byte[] bytes) implements Part {}

    /**
     * Describes a whole checkpoint.
     *
     * @param id tells it from any other checkpoint of the same position, whose pieces may be cut differently
     * @param position the last entry that it reflects
     */
    public record Manifest(long id, LogPosition position, long pieces, long bytes) implements Part {}

    private final Env env;
    private final SegmentLog log;
    private @Nullable Manifest latest;
    private long latestKey;
    private long draftBytes;
    private long unsyncedBytes;

    /** Opens the files in a folder of their own. Nothing is known of them until {@link #load}. */
    public CheckpointLog(Env env, String folder, int segmentBytes) {
        this.env = env;
        this.log = SegmentLog.open(env, folder, segmentBytes);
    }

    /** Finds the latest whole checkpoint and verifies every piece of it. Anything else on disk is dropped. */
    public void load(Runnable done) {
        findManifest(log.lastKey(), done);
    }

    /** The latest whole checkpoint, if there is one. */
    public @Nullable Manifest latest() {
        return latest;
    }

    /** Reads a few pieces from this one on. The result is null if the checkpoint is damaged or has been replaced. */
    public void read(Manifest checkpoint, long firstPiece, Consumer<@Nullable List<byte[]>> done) {
        if (!checkpoint.equals(latest)) {
            env.execute(() -> done.accept(null));
            return;
        }
        long afterKey = latestKey - checkpoint.pieces() + firstPiece - 1;
        log.read(afterKey, PAGE_BYTES, page -> done.accept(piecesOf(page)));
    }

    /** Adds a piece to the next checkpoint. */
    public void add(byte[] piece) {
        long key = log.lastKey() + 1;
        log.append(key, PARTS.encode(new Piece(key - latestKey - 1, piece)));
        draftBytes += piece.length;
        unsyncedBytes += piece.length;
    }

    /**
     * Calls back when the next piece is due. At full speed a checkpoint fills the disk's queue and the heap with garbage,
     * and requests wait for both, so it goes only as fast as it must to stay well ahead of the log.
     *
     * @param logBytes how much the log has grown since this checkpoint began
     */
    public void pace(long logBytes, Runnable next) {
        if (unsyncedBytes < BYTES_PER_SYNC) {
            next.run();
        } else {
            sync(logBytes < draftBytes / 2 ? () -> env.schedule(REST, next) : next);
        }
    }

    /** Calls back once the pieces so far are on disk. Syncing often keeps each sync short, and the log's with it. */
    public void sync(Runnable done) {
        unsyncedBytes = 0;
        log.sync(done);
    }

    /** Makes the pieces added the latest checkpoint. Nothing else may be written until it calls back. */
    public void finish(LogPosition position, Runnable done) {
        long key = log.lastKey() + 1;
        Manifest manifest = new Manifest(env.random().nextLong(), position, key - latestKey - 1, draftBytes);
        log.append(key, PARTS.encode(manifest));
        log.sync(() -> {
            log.discardUpTo(latestKey);
            latest = manifest;
            latestKey = key;
            draftBytes = 0;
            done.run();
        });
    }

    /** Drops the pieces added since the latest checkpoint. */
    public void abandon() {
        log.truncateAfter(latestKey);
        draftBytes = 0;
    }

    private void findManifest(long key, Runnable done) {
        log.read(key - 1, 1, page -> {
            if (!(page instanceof Page.Entries found) || found.entries().isEmpty()) {
                clear(done);
                return;
            }
            switch (PARTS.decode(found.entries().getFirst().payload())) {
                case Piece piece -> findManifest(key - piece.number() - 1, done);
                case Manifest manifest -> {
                    latest = manifest;
                    latestKey = key;
                    abandon();
                    verify(manifest, 0, done);
                }
            }
        });
    }

    // Damage must be found before the state machine sees any piece, because a machine cannot be emptied again.
    private void verify(Manifest manifest, long firstPiece, Runnable done) {
        if (firstPiece == manifest.pieces()) {
            done.run();
            return;
        }
        read(manifest, firstPiece, pieces -> {
            if (pieces == null) {
                clear(done);
            } else {
                verify(manifest, firstPiece + pieces.size(), done);
            }
        });
    }

    private void clear(Runnable done) {
        log.reset(0);
        latest = null;
        latestKey = 0;
        done.run();
    }

    private static @Nullable List<byte[]> piecesOf(Page page) {
        if (!(page instanceof Page.Entries found)) {
            return null;
        }
        List<byte[]> pieces = new ArrayList<>();
        for (SegmentLog.Entry record : found.entries()) {
            if (!(PARTS.decode(record.payload()) instanceof Piece piece)) {
                break;
            }
            pieces.add(piece.bytes());
        }
        return pieces.isEmpty() ? null : pieces;
    }
}
