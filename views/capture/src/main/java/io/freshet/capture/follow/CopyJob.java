package io.freshet.capture.follow;

import io.freshet.capture.log.PartCopy;
import io.freshet.capture.log.Spans;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Part;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader knows of one {@link PartCopy} beyond what is in the log. */
final class CopyJob {
    private static final long FIRST_ADDRESSES = 16 << 10;
    private static final int MOST_KEYS = 1024;
    private static final int MOST_GROWTH = 8;

    /** A chunk holds a lock and a snapshot for as long as it takes. */
    private static final Duration CHUNK_TIME = Duration.ofMillis(500);

    /** Below both this and the first chunk's addresses, a chunk's time is that of its round trips. */
    private static final int SMALL_BYTES = 64 << 10;

    private static final Duration FIRST_REST = Duration.ofMillis(50);
    private static final Duration LONGEST_REST = Duration.ofSeconds(30);

    /** As the log will have it once what has been appended is applied. */
    PartCopy copy;

    /** Those that have been asked for and are not yet in the log. */
    final List<ChunkRequest> chunks = new ArrayList<>();

    /** For a counted part, from when its snapshot is asked for until all has been read. */
    @Nullable
    Pin pin;

    /** Null if it had nobody to wait for. A copy that starts again with the same contents keeps it. */
    @Nullable
    WriterWait writers;

    /** Why the last try at it failed. */
    @Nullable
    String trouble;

    /** The count of commands that must be applied before its rows can be judged. */
    long lastCommand;

    private long after;
    private long addresses = FIRST_ADDRESSES;
    private int keys = MOST_KEYS;
    private int setbacks;
    private long partialRows = Long.MAX_VALUE;
    private int fruitlessLookups;
    private long restUntilNanos;

    CopyJob(PartCopy copy, long now, long lastCommand, @Nullable CopyJob predecessor) {
        this.copy = copy;
        this.lastCommand = lastCommand;
        this.restUntilNanos = predecessor == null ? now : predecessor.restUntilNanos;
        this.setbacks = predecessor == null ? 0 : predecessor.setbacks;
        this.trouble = predecessor == null ? null : predecessor.trouble;
    }

    /** It takes no change up to this position, and reads no chunk before the stream is there. */
    long start() {
        return writers == null ? copy.since() : Math.max(copy.since(), writers.end());
    }

    /** Whether its chunks need a pinned snapshot. */
    boolean needsPin() {
        return copy.part().counted() && !copy.hasReadAll();
    }

    /** Whether the stream's changes after this position are for the log. */
    boolean admits(long position) {
        return position >= start() && !copy.isPurging() && (pin != null ? pin.hasMet() : !needsPin());
    }

    boolean isResting(long now) {
        return now - restUntilNanos < 0;
    }

    /** The upstream was busy, which counts for nothing. */
    void rest(long now) {
        fruitlessLookups = 0;
        restUntilNanos = now + FIRST_REST.toNanos();
    }

    void onSetback(long now, String reason) {
        trouble = reason;
        restUntilNanos =
                now + Math.min(FIRST_REST.toNanos() << Math.min(setbacks++, Short.SIZE), LONGEST_REST.toNanos());
    }

    /** Notes that this many rows are about to be looked up, and says how often that has left as many. */
    int countLookup(long partial) {
        fruitlessLookups = partial < partialRows ? 0 : fruitlessLookups + 1;
        partialRows = partial;
        return fruitlessLookups;
    }

    /** A counted part can still lose all that it has. */
    void onProgress() {
        trouble = null;
        setbacks = needsPin() ? setbacks : 0;
    }

    /**
     * The position that its ranges must see. Any from its start on would do, since a row that the stream has touched is never
     * taken from them. It keeps to one, which spares the upstream from waiting for commits again.
     */
    long after(long head) {
        after = after == 0 ? head : after;
        return after;
    }

    int mostKeys() {
        return keys;
    }

    /** The next rows to ask for, if any can be now. */
    Chunk.@Nullable Rows nextRange() {
        for (Part.Segment segment : copy.part().segments()) {
            Chunk.Rows next = segment.byKey() ? nextKeys(segment.id()) : nextAddresses(segment.id());
            if (next != null) {
                return next;
            }
        }
        return null;
    }

    /** The log keeps one bound for a segment, so its ranges of keys are logged in their order. */
    boolean isDue(ChunkRequest request) {
        return !(request.chunk.rows() instanceof Chunk.KeyRange range)
                || keyRangesIn(range.segment()).indexOf(request) == 0;
    }

    /** The ranges of keys that go on from this one's end. If it is read again, it may end elsewhere. */
    List<ChunkRequest> dependingOn(ChunkRequest request) {
        if (request.trusted && request.chunk.rows() instanceof Chunk.KeyRange range) {
            List<ChunkRequest> all = keyRangesIn(range.segment());
            return all.subList(all.indexOf(request) + 1, all.size());
        }
        return List.of();
    }

    /** A segment's first chunk goes alone, since it tells where the segment ends. */
    private Chunk.@Nullable Range nextAddresses(long segment) {
        Spans asked = copy.doneIn(segment);
        for (ChunkRequest request : chunks) {
            if (request.trusted
                    && request.chunk.rows() instanceof Chunk.Range(long id, long from, long to)
                    && id == segment) {
                asked = asked.with(from, to).with(request.answer == null ? Spans.END : request.answer.end(), Spans.END);
            }
        }
        long from = asked.gapStart();
        return from != Spans.END && (asked.equals(Spans.NONE) || asked.tail() != Spans.END)
                ? new Chunk.Range(segment, from, Math.min(asked.gapEnd(), from + addresses))
                : null;
    }

    private Chunk.@Nullable KeyRange nextKeys(long segment) {
        List<ChunkRequest> asked = keyRangesIn(segment);
        if (asked.isEmpty()) {
            return copy.doneIn(segment).gapStart() == Spans.END
                    ? null
                    : new Chunk.KeyRange(segment, copy.bounds().get(segment), addresses);
        }
        Observation.Bounded last = asked.getLast().bounded;
        return last == null || last.upto() == null ? null : new Chunk.KeyRange(segment, last.upto(), addresses);
    }

    private List<ChunkRequest> keyRangesIn(long segment) {
        return chunks.stream()
                .filter(request -> request.trusted
                        && request.chunk.rows() instanceof Chunk.KeyRange range
                        && range.segment() == segment)
                .toList();
    }

    /** Sizes later chunks by one that has been read. Under a row filter, few bytes may take long. */
    void onRead(Chunk.Rows rows, long bytes, long nanos, int wantedBytes) {
        if (!(rows instanceof Chunk.Named)) {
            long asked = rows.size();
            double inTime = (double) asked * CHUNK_TIME.toNanos() / (nanos + 1);
            double least = Math.min(FIRST_ADDRESSES, (double) asked * SMALL_BYTES / (bytes + 1));
            double inRoom = asked * Math.min(MOST_GROWTH, (double) wantedBytes / (bytes + 1));
            addresses = Math.clamp((long) Math.min(inRoom, Math.max(least, inTime)), 1, Integer.MAX_VALUE);
        }
    }

    void onTooBig(Chunk.Rows rows) {
        long fewer = Math.max(1, rows.size() / MOST_GROWTH);
        switch (rows) {
            case Chunk.Range _, Chunk.KeyRange _ -> addresses = fewer;
            case Chunk.Named _ -> keys = Math.toIntExact(fewer);
        }
    }
}
