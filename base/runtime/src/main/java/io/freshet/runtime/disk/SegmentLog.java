package io.freshet.runtime.disk;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * An append-only log of checksummed records under rising keys, which may have gaps. It holds every record with a key
 * in ({@link #baseKey}, {@link #lastKey}]. A crash loses only a tail of what was not synced.
 *
 * <p>It is used on one loop and never blocks it. Operations take effect in order on another thread, and their callbacks
 * come in order. All the syncs asked for during one round of disk work share the next one.
 */
public final class SegmentLog {
    /** One record. */
    public record Entry(long key, byte[] payload, boolean compressible) {
        public Entry(long key, byte[] payload) {
            this(key, payload, true);
        }
    }

    /** What a read found. */
    public sealed interface Page {
        /** The next records, which are none only at the log's end. */
        record Entries(List<Entry> entries) implements Page {}

        /** The next record is no longer kept. */
        record Discarded() implements Page {}

        /** The next record is missing or fails its checksum. The owner should truncate or reset the log. */
        record Damaged() implements Page {}
    }

    /** Where no commit waits, records gather for this long or to this size, and share one thread's wake-up and one write. */
    private static final Duration GATHERING = Duration.ofMillis(50);

    private static final long GATHERED_BYTES = 256 << 10;

    private final Env env;
    private final long gatheredBytes;
    private final SegmentFiles files;
    private Round next = new Round();
    private boolean busy;
    private boolean gathering;
    private long baseKey;
    private long lastKey;
    private long bytesOnDisk;
    private long backlogBytes;

    /** Work that goes to the disk together. */
    private static final class Round {
        final List<Runnable> work = new ArrayList<>();
        final List<Runnable> callbacks = new ArrayList<>();
        boolean sync;
        boolean isDue;
        long appendedBytes;
    }

    private SegmentLog(Env env, SegmentFiles files, long gatheredBytes) {
        this.gatheredBytes = gatheredBytes;
        this.env = env;
        this.files = files;
        this.baseKey = files.baseKey();
        this.lastKey = files.lastKey();
        this.bytesOnDisk = files.sizeBytes();
    }

    /**
     * Opens or creates the log in a folder of its own. This blocks while it checks the last segment, which it cuts off
     * at the first bad record. Damage in earlier segments shows when they are read.
     *
     * @param segmentBytes the size at which a new file is begun, and the unit in which space is freed; 16 MB is good
     */
    public static SegmentLog open(Env env, String folder, int segmentBytes) {
        return new SegmentLog(env, new SegmentFiles(env.disk(), folder, segmentBytes, Integer.MAX_VALUE), 0);
    }

    /** Opens a log that compresses its records from some size on, and writes small ones together. That suits one which no commit waits for. */
    public static SegmentLog openCompressing(Env env, String folder, int segmentBytes, int compressedFromBytes) {
        return new SegmentLog(
                env, new SegmentFiles(env.disk(), folder, segmentBytes, compressedFromBytes), GATHERED_BYTES);
    }

    /** Some record of a log that is not open, unless it has none. This blocks, and changes no file. */
    public static Optional<Entry> peek(Disk disk, String folder) {
        return SegmentFiles.peek(disk, folder);
    }

    /** The key after which every record is kept. It starts at 0, and may be lower after a restart than before. */
    public long baseKey() {
        return baseKey;
    }

    /** The key of the last record appended, synced or not, or the base key if there is none. */
    public long lastKey() {
        return lastKey;
    }

    /** The space that the log takes, or is about to. */
    public long sizeBytes() {
        return bytesOnDisk + backlogBytes;
    }

    /** The size of the records that are still in memory, waiting for the disk. */
    public long backlogBytes() {
        return backlogBytes;
    }

    /** Adds a record with a key above the last. The array must not be changed afterwards. */
    public void append(long key, byte[] payload) {
        append(key, payload, true);
    }

    /** The same, for an entry that may not be worth compressing. */
    public void append(long key, byte[] payload, boolean compressible) {
        Check.that(key > lastKey, "key %d does not follow %d", key, lastKey);
        lastKey = key;
        Entry entry = new Entry(key, payload, compressible);
        backlogBytes += Segment.sizeOf(entry);
        next.appendedBytes += Segment.sizeOf(entry);
        next.work.add(() -> files.append(entry));
        if (next.appendedBytes >= gatheredBytes) {
            wake();
        } else if (!gathering) {
            gathering = true;
            env.schedule(GATHERING, this::endGathering);
        }
    }

    private void endGathering() {
        gathering = false;
        if (!next.work.isEmpty()) {
            wake();
        }
    }

    /** Calls back once everything before this call is durable. */
    public void sync(Runnable done) {
        next.sync = true;
        next.callbacks.add(done);
        wake();
    }

    /** Reads the records with keys above {@code afterKey}: at least one, and about {@code maxBytes} at most. */
    public void read(long afterKey, int maxBytes, Consumer<Page> done) {
        AtomicReference<Page> page = new AtomicReference<>(new Page.Discarded());
        next.callbacks.add(() -> done.accept(Check.notNull(page.get(), "the page")));
        if (afterKey >= baseKey) {
            next.work.add(() -> page.set(files.read(afterKey, maxBytes)));
        }
        wake();
    }

    /** Says whether the records in this stretch were all there, and sound, when their files were first read. */
    public void check(long afterKey, long upToKey, Consumer<Boolean> done) {
        AtomicBoolean sound = new AtomicBoolean();
        next.callbacks.add(() -> done.accept(sound.get()));
        submit(() -> sound.set(files.isSound(afterKey, upToKey)));
    }

    /** Removes the records after this key, which is the base key or a record's. */
    public void truncateAfter(long key) {
        Check.that(key >= baseKey && key <= lastKey, "key %d is outside %d to %d", key, baseKey, lastKey);
        lastKey = key;
        submit(() -> files.truncateAfter(key));
    }

    /** Gives up the records up to and including this key. */
    public void discardUpTo(long key) {
        long newBase = Math.min(key, lastKey);
        if (newBase > baseKey) {
            baseKey = newBase;
            submit(() -> files.discardUpTo(newBase));
        }
    }

    /** Removes every record, and goes on after this key, which may be lower or higher than before. */
    public void reset(long key) {
        Check.that(key >= 0, "key %d is negative", key);
        baseKey = key;
        lastKey = key;
        submit(() -> files.reset(key));
    }

    private void submit(Runnable work) {
        next.work.add(work);
        wake();
    }

    private void wake() {
        next.isDue = true;
        if (!busy) {
            busy = true;
            env.execute(this::runRound);
        }
    }

    private void runRound() {
        Round round = next;
        next = new Round();
        env.offload(() -> perform(round), size -> finish(round, size));
    }

    private long perform(Round round) {
        round.work.forEach(Runnable::run);
        if (round.sync) {
            files.sync();
        } else {
            files.write();
        }
        return files.sizeBytes();
    }

    private void finish(Round round, long size) {
        bytesOnDisk = size;
        backlogBytes -= round.appendedBytes;
        round.callbacks.forEach(Runnable::run);
        if (next.isDue) {
            runRound();
        } else {
            busy = false;
        }
    }
}
