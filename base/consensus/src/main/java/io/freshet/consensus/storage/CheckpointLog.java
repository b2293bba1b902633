package io.freshet.consensus.storage;

import io.freshet.consensus.StateMachine;
import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.SegmentLog;
import io.freshet.runtime.disk.SegmentLog.Page;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A member's checkpoints, one after another in a segment log. Each is its pieces and then a manifest, and counts only
 * once the manifest is durable. The one before it is discarded then.
 */
public final class CheckpointLog {
    /** Just after a table has gone to its files a checkpoint is small, so it needs only this share of the least log. */
    public static final int TIMES_SOONER_IF_CHEAP = 4;

    private static final int PAGE_BYTES = 1 << 20;
    private static final int BYTES_PER_SYNC = 2 << 20;
    private static final long SHORT_LOG_BYTES = 96 << 20;
    private static final int BYTES_PER_LOG_BYTE = 8;
    private static final long REST_NANOS_PER_BYTE = 60;
    private static final int LOADING_STRETCH = 64;
    private static final long LOADING_LOG_BYTES = 2L << 30;
    private static final Duration REST = Duration.ofMillis(50);
    private static final Codec<Part> PARTS = Codec.of(Part.class);

    /** A record of the log. */
    sealed interface Part permits Piece, Manifest {}

    /** The {@code number}th piece of its checkpoint, counted from 0. */
    @Tag(1)
    record Piece(long number, byte[] bytes) implements Part {}

    /**
     * Describes a whole checkpoint.
     *
     * @param id tells it from any other checkpoint of the same position, whose pieces may be cut differently
     * @param position the last entry that it reflects
     * @param bytes of the pieces alone
     * @param maps the files of each map on disk that the pieces refer to; null in format 2
     * @param reigns the leaderships up to its position; null before format 4
     */
    @Tag(2)
    public record Manifest(
            long id,
            LogPosition position,
            long pieces,
            long bytes,
            @Nullable List<List<DiskMap.SavedFile>> maps,
            @Nullable Reigns reigns)
            implements Part {
        public List<List<DiskMap.SavedFile>> files() {
            return Objects.requireNonNullElse(maps, List.of());
        }

        /** The size of the pieces and the files together. */
        public long totalBytes() {
            return bytes + fileBytes();
        }

        public long fileBytes() {
            return files().stream()
                    .flatMap(List::stream)
                    .mapToLong(DiskMap.SavedFile::size)
                    .sum();
        }
    }

    private final Env env;
    private final SegmentLog log;
    private final CheckpointFiles files;
    private @Nullable Manifest latest;

    /** The latest checkpoint's maps, from when they were verified until they are restored. */
    private List<DiskMap> opened = List.of();

    private long latestKey;
    private long restingKey;
    private long restUntil;
    private long draftId;
    private List<List<DiskMap.SavedFile>> draftFiles = List.of();
    private long draftBytes;
    private long unsyncedBytes;

    /** Opens the files in a folder of their own. Nothing is known of them until {@link #load}. */
    public CheckpointLog(Env env, String folder, int segmentBytes) {
        this.env = env;
        this.log = SegmentLog.open(env, folder, segmentBytes);
        this.files = new CheckpointFiles(env, folder + MemberFiles.MAPS);
        this.draftId = env.random().nextLong();
    }

    /** Finds the latest whole checkpoint and verifies every piece of it. Anything else on disk is dropped. */
    public void load(Runnable done) {
        findManifest(log.lastKey(), () -> dropOtherFiles(done));
    }

    public boolean isEmpty() {
        return log.lastKey() == 0;
    }

    /** Durably forgets every checkpoint, before {@link #load}. */
    public void erase(Runnable done) {
        clear(() -> log.sync(done));
    }

    /** Hands over the maps of the checkpoint that was just loaded or fetched. */
    public List<DiskMap> takeMaps() {
        List<DiskMap> maps = opened;
        opened = List.of();
        return maps;
    }

    /** The latest whole checkpoint, if there is one. */
    public @Nullable Manifest latest() {
        return latest;
    }

    /**
     * How much log makes the next checkpoint due. Replaying takes several times as long for each byte as loading, so the log
     * may be as long as a small checkpoint, but only a part of a big one. A log that grows very fast is let grow for a while all
     * the same, or checkpoints would take most when cores and disks are shortest.
     *
     * @param loading see {@link StateMachine#isLoading}
     */
    public long logBytesDue(long least, boolean loading) {
        long bytes = latest == null ? 0 : latest.bytes();
        if (latestKey != restingKey) {
            restingKey = latestKey;
            restUntil = env.nanoTime() + REST_NANOS_PER_BYTE * bytes;
        }
        long share = env.nanoTime() - restUntil < 0 ? bytes : SHORT_LOG_BYTES + bytes / BYTES_PER_LOG_BYTE;
        long due = Math.max(least, Math.min(bytes, share));
        return loading
                ? Math.max(due, Math.min(LOADING_LOG_BYTES, LOADING_STRETCH * Math.min(least, LOADING_LOG_BYTES)))
                : due;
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

    /**
     * Gives every piece of the latest checkpoint in turn, as fast as the storage has room, while the next are being read.
     *
     * @param done hears whether they were all sound
     */
    public void readAll(Storage storage, Consumer<byte[]> reader, Consumer<Boolean> done) {
        readFrom(0, storage, reader, done);
    }

    private void readFrom(long first, Storage storage, Consumer<byte[]> reader, Consumer<Boolean> done) {
        Manifest checkpoint = Check.notNull(latest, "the latest checkpoint");
        if (first == checkpoint.pieces()) {
            env.execute(() -> done.accept(true));
            return;
        }
        read(
                checkpoint,
                first,
                pieces -> storage.whenRoom(() -> {
                    if (pieces == null) {
                        done.accept(false);
                        return;
                    }
                    env.execute(() -> pieces.forEach(piece -> {
                        reader.accept(piece);
                        storage.noteWritten(piece.length);
                    }));
                    readFrom(first + pieces.size(), storage, reader, done);
                }));
    }

    /** Reads part of a file. The result is null if the checkpoint is damaged or has been replaced. */
    public void read(Manifest checkpoint, FilePart part, Consumer<byte @Nullable []> done) {
        files.read(checkpoint.id(), part, done);
    }

    /** Says whether the files of a checkpoint's maps are still sound. */
    public void verifyMaps(Manifest checkpoint, Consumer<Boolean> done) {
        files.open(checkpoint.id(), checkpoint.files(), maps -> {
            env.disk().reclaimMaps();
            done.accept(maps != null);
        });
    }

    /** Gives the next checkpoint its maps on disk, whose images must be of this turn of the loop. */
    public void addMaps(Storage storage, List<DiskMap> maps, Runnable done) {
        files.save(storage, draftId, maps, saved -> {
            draftFiles = saved;
            done.run();
        });
    }

    /** Says which parts of another member's files have yet to be fetched. Earlier attempts may have left some. */
    public void missingParts(Manifest checkpoint, Consumer<List<FilePart>> done) {
        files.missingParts(checkpoint, done);
    }

    /** Keeps part of another member's file. */
    public void add(Manifest checkpoint, FilePart part, byte[] bytes, Runnable done) {
        files.write(checkpoint, part, bytes, done);
    }

    /** Makes the fetched files the next checkpoint's maps, and says whether they are sound. */
    public void openMaps(Manifest fetched, Consumer<Boolean> done) {
        draftFiles = fetched.files();
        files.claim(
                fetched,
                draftId,
                () -> files.open(draftId, draftFiles, maps -> {
                    opened = Objects.requireNonNullElse(maps, List.of());
                    done.accept(maps != null);
                }));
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
        finish(position, null, done);
    }

    /** The same for a group's member, which keeps the leaderships up to that position. */
    public void finish(LogPosition position, @Nullable Reigns reigns, Runnable done) {
        long key = log.lastKey() + 1;
        Manifest manifest = new Manifest(draftId, position, key - latestKey - 1, draftBytes, draftFiles, reigns);
        log.append(key, PARTS.encode(manifest));
        log.sync(() -> {
            log.discardUpTo(latestKey);
            latest = manifest;
            latestKey = key;
            startDraft();
            dropOtherFiles(() -> files.dropFetched(done));
        });
    }

    /** Drops what was added since the latest checkpoint, but for fetched files. Nothing else may be written until it calls back. */
    public void abandon(Runnable done) {
        log.truncateAfter(latestKey);
        startDraft();
        dropOtherFiles(done);
    }

    private void startDraft() {
        draftId = env.random().nextLong();
        draftFiles = List.of();
        draftBytes = 0;
    }

    private void dropOtherFiles(Runnable done) {
        files.keepOnly(latest == null ? null : latest.id(), done);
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
                    log.truncateAfter(key);
                    verify(manifest, done);
                }
            }
        });
    }

    // Damage must be found before the state machine sees any piece, because a machine cannot be emptied again.
    private void verify(Manifest manifest, Runnable done) {
        log.check(latestKey - manifest.pieces() - 1, latestKey, sound -> {
            if (!sound) {
                clear(done);
                return;
            }
            files.openOwn(manifest.id(), manifest.files(), maps -> {
                if (maps == null) {
                    clear(done);
                } else {
                    opened = maps;
                    done.run();
                }
            });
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
