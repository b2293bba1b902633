package io.freshet.source.replica;

import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.SegmentLog;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entries that a replica has received: all that are kept on disk, and the latest in memory too. */
final class ReplicaLog {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLog.class);
    private static final Codec<Stored> RECORDS = Codec.of(Stored.class);
    private static final int VERSION = 1;
    private static final int SEGMENT_BYTES = 16 << 20;
    /** The pieces of a big transaction are above this, and ordinary batches of commits below. */
    private static final int COMPRESSED_FROM_BYTES = 64 << 10;

    private static final int MANY_COMMITS = 100;
    private static final int PAGE_BYTES = 1 << 20;
    private static final long MARK_MICROS = 1_000_000;
    private static final long MARK_BYTES = 2 << 20;
    private static final Duration SCRUB_PAUSE = Duration.ofMillis(50);

    /**
     * A point from which the disk can be searched, and when the entry before it arrived.
     *
     * @param amidPieces true if a big transaction had begun and not ended; else null
     */
    record Mark(
            long sequence,
            long head,
            long wallMicros,
            @Nullable Boolean amidPieces) {}

    /** One record on disk, under its entry's sequence number. */
    record Stored(int version, long wallMicros, CommittedEntry entry) {}

    private final Env env;
    private final Storage storage;
    private final SegmentLog segments;
    private final EntryWindow window;
    private final SharedPages pages;
    private final long clockOffsetMicros;
    /** In order, and never empty. The first is where the kept log starts. */
    private final List<Mark> marks = new ArrayList<>();

    /** The big transactions that have begun by name, as far as the entries since the start show. */
    private final Set<Long> begun = new HashSet<>();

    private @Nullable Boolean amidPieces;
    private long bytesSinceMark;
    private long bytesAdded;

    /** The last entry that a read has found damaged, or 0. */
    private long damaged;

    ReplicaLog(Env env, Storage storage) {
        this.storage = storage;
        this.env = env;
        this.segments = SegmentLog.openCompressing(env, "log", SEGMENT_BYTES, COMPRESSED_FROM_BYTES);
        this.window = EntryWindow.ofReplica(env);
        this.pages = new SharedPages(env, this::readPage);
        this.clockOffsetMicros = env.wallMicros() - TimeUnit.NANOSECONDS.toMicros(env.nanoTime());
    }

    /** Reads back what follows a checkpoint, as far as it is intact, and cuts off the rest. */
    void recover(LogPoint from, List<Mark> saved, Consumer<CommittedEntry> replay, Runnable done) {
        if (segments.baseKey() > from.sequence() || segments.lastKey() < from.sequence()) {
            reset(from);
            done.run();
            return;
        }
        window.reset(from);
        marks.addAll(saved);
        amidPieces = saved.getLast().amidPieces();
        recoverAfter(from, replay, done);
    }

    /** The wall clock as it ran at the start. If it followed a jump, the whole log would suddenly be too old. */
    long nowMicros() {
        return clockOffsetMicros + TimeUnit.NANOSECONDS.toMicros(env.nanoTime());
    }

    /** The point after the last entry received. */
    LogPoint received() {
        return window.last();
    }

    void append(CommittedEntry entry) {
        append(entry, nowMicros());
    }

    /** Adds an entry that arrived at another replica at this time, and is kept for only as long as it is there. */
    void append(CommittedEntry entry, long wallMicros) {
        Stored stored = new Stored(VERSION, wallMicros, entry);
        remember(stored);

        // A load is compressed already, and batches of many commits grow big just when cores are short.
        boolean compressible = !(entry.entry() instanceof LogEntry.Load)
                && !(entry.entry() instanceof LogEntry.Commits commits && commits.ends().length > MANY_COMMITS);
        segments.append(entry.point().sequence(), RECORDS.encode(stored), compressible);
    }

    /** Forgets everything, and goes on after this point. */
    void reset(LogPoint point) {
        segments.reset(point.sequence());
        damaged = 0;
        pages.clear();
        window.reset(point);
        marks.clear();
        marks.add(new Mark(point.sequence(), point.head(), nowMicros(), null));
        amidPieces = null;
        begun.clear();
    }

    void truncateAfter(LogPoint point) {
        segments.truncateAfter(point.sequence());
        damaged = damaged > point.sequence() ? 0 : damaged;
        pages.clear();
        window.reset(point);
        marks.removeIf(mark -> mark.sequence() > point.sequence());
        amidPieces = marks.getLast().amidPieces();
        begun.removeIf(start -> start > point.sequence());
    }

    /** Gives up the entries up to the last mark that is not after this sequence number. */
    void discardUpTo(long sequence) {
        int first = 0;
        while (first + 1 < marks.size() && marks.get(first + 1).sequence() <= sequence) {
            first++;
        }
        marks.subList(0, first).clear();
        segments.discardUpTo(marks.getFirst().sequence());
    }

    List<Mark> marks() {
        return Collections.unmodifiableList(marks);
    }

    /** A sequence number after which the transaction that follows this position begins, or -1 if it is not kept. */
    long sequenceAt(long position) {
        if (position < marks.getFirst().head()) {
            return -1;
        }
        long recent = window.sequenceAt(position);
        if (recent >= 0) {
            return recent;
        }
        return marks.reversed().stream()
                .filter(mark -> mark.head() <= position)
                .findFirst()
                .orElseThrow()
                .sequence();
    }

    /** The entry with this sequence number, if it is in memory. */
    @Nullable
    CommittedEntry recent(long sequence) {
        return window.get(sequence);
    }

    /** Reads some entries from this sequence number on. There are none if that one is not kept or is damaged. */
    void load(long sequence, Consumer<List<CommittedEntry>> done) {
        pages.load(sequence, done);
    }

    private void readPage(long sequence, Consumer<List<CommittedEntry>> done) {
        read(
                sequence,
                page -> done.accept(decode(page).stream().map(Stored::entry).toList()));
    }

    /** Whether an entry that is kept, and that leads up to this point, has been found damaged. */
    boolean isDamagedUpTo(LogPoint point) {
        return damaged > marks.getFirst().sequence() && damaged <= point.sequence();
    }

    /** Reads the kept log through once, slowly, so that damage is found while another replica can still mend it. */
    void scrubUpTo(long last) {
        scrub(marks.getFirst().sequence() + 1, last);
    }

    private void scrub(long from, long last) {
        long next = Math.max(from, segments.baseKey() + 1);
        if (next <= Math.min(last, segments.lastKey())) {
            read(next, page -> {
                if (page instanceof SegmentLog.Page.Entries(List<SegmentLog.Entry> entries) && !entries.isEmpty()) {
                    long read = entries.getLast().key();
                    env.schedule(SCRUB_PAUSE, () -> scrub(read + 1, last));
                }
            });
        }
    }

    private void read(long sequence, Consumer<SegmentLog.Page> done) {
        segments.read(sequence - 1, PAGE_BYTES, page -> {
            if (page instanceof SegmentLog.Page.Damaged) {
                damaged = Math.max(damaged, sequence);
            }
            done.accept(page);
        });
    }

    void sync(Runnable done) {
        segments.sync(done);
    }

    long bytesOnDisk() {
        return segments.sizeBytes();
    }

    long bytesWaitingForDisk() {
        return segments.backlogBytes();
    }

    /** The size of all entries that were recovered or appended since the node started. */
    long bytesAdded() {
        return bytesAdded;
    }

    /** Each page is read and decompressed while the one before it is replayed. */
    private void recoverAfter(LogPoint point, Consumer<CommittedEntry> replay, Runnable done) {
        segments.read(
                point.sequence(),
                PAGE_BYTES,
                page -> storage.whenRoom(() -> {
                    List<Stored> records = decode(page);
                    LogPoint end = point;
                    int taken = 0;
                    while (taken < records.size() && records.get(taken).entry().follows(end)) {
                        end = records.get(taken++).entry().point();
                    }
                    if (taken > 0) {
                        List<Stored> following = records.subList(0, taken);
                        env.execute(() -> following.forEach(stored -> {
                            remember(stored);
                            replay.accept(stored.entry());
                        }));
                        recoverAfter(end, replay, done);
                        return;
                    }
                    if (segments.lastKey() > received().sequence()) {
                        LOG.warn(
                                "The log after entry {} is damaged, and will be fetched again. Check the disk.",
                                received().sequence());
                        segments.truncateAfter(received().sequence());
                    }
                    done.run();
                }));
    }

    private void remember(Stored stored) {
        CommittedEntry entry = stored.entry();
        window.add(entry);
        switch (entry.entry()) {
            case LogEntry.Begin _ -> open(entry.point().sequence());
            case LogEntry.Piece piece -> open(piece.start());
            case LogEntry.Sealing seal -> close(seal.firstPiece());
            case LogEntry.Abort abort -> close(abort.start());
            case LogEntry.Discard _ -> {
                begun.clear();
                amidPieces = null;
            }
            default -> {}
        }
        bytesAdded += entry.byteSize();
        bytesSinceMark += entry.byteSize();
        if (bytesSinceMark >= MARK_BYTES
                || !Objects.equals(amidPieces, marks.getLast().amidPieces())
                || Math.abs(stored.wallMicros() - marks.getLast().wallMicros()) >= MARK_MICROS) {
            marks.add(new Mark(entry.point().sequence(), entry.point().head(), stored.wallMicros(), amidPieces));
            bytesSinceMark = 0;
        }
    }

    private void open(@Nullable Long start) {
        amidPieces = true;
        if (start != null) {
            begun.add(start);
        }
    }

    private void close(long start) {
        begun.remove(start);
        amidPieces = begun.isEmpty() ? null : Boolean.TRUE;
    }

    private static List<Stored> decode(SegmentLog.Page page) {
        List<Stored> records = new ArrayList<>();
        if (page instanceof SegmentLog.Page.Entries found) {
            for (SegmentLog.Entry entry : found.entries()) {
                Stored stored = RECORDS.decode(entry.payload());
                Check.that(stored.version() == VERSION, "cannot read a replica's log of version %d", stored.version());
                records.add(stored);
            }
        }
        return records;
    }
}
