package io.freshet.store.publish;

import io.freshet.core.Heap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a run has computed for one shard and the shard may still lack. A standby keeps it too, to take over with. */
final class Backlog {
    private static final long MAX_BYTES = Heap.share(64, 64 << 20);
    private static final long STEP_BYTES = 4 << 10;

    private static final long USUAL_INTERVAL_MICROS = 40_000;

    private final Deque<Entry> steps = new ArrayDeque<>();
    private @Nullable Entry fill;
    private long base;
    private long head;
    private long bytes;
    private long headTickMicros;
    private long stride = 1;

    private record Entry(StepPart step, long bytes, long tick) {}

    /** The latest version that is wholly computed, or 0 before the fill. */
    long head() {
        return head;
    }

    /** How many versions pass from one of its moments to the next. Among many sources, most are those of other views. */
    long stride() {
        return stride;
    }

    boolean hasFill() {
        return fill != null;
    }

    /** Whether a view at this version needs the fill to go on, rather than only steps. */
    boolean needsFill(long version) {
        return version < base;
    }

    /** Whether one of the steps leaps over this version, so that the run can't go on from it. */
    boolean leapsOver(long version) {
        return steps.stream()
                .anyMatch(entry ->
                        entry.step.from() < version && version < entry.step.to().seq());
    }

    /** Whether it still has the step to this version. */
    boolean keeps(long version) {
        return version > base || (fill != null && version == base);
    }

    boolean hasRoom() {
        return bytes < MAX_BYTES;
    }

    void add(StepPart step, long tick) {
        Entry entry = new Entry(step, KeptDelta.byteSize(step.deltas()) + STEP_BYTES, tick);
        if (step.last()) {
            long elapsed = Math.max(step.to().tickMicros() - headTickMicros, USUAL_INTERVAL_MICROS);
            stride = Math.max(1, (step.to().seq() - head) * USUAL_INTERVAL_MICROS / elapsed);
            head = step.to().seq();
            headTickMicros = step.to().tickMicros();
        }
        if (step.isFill()) {
            fill = entry;
            base = head;
        } else {
            steps.addLast(entry);
            bytes += entry.bytes;
        }
    }

    /** Starts at this version without a fill. */
    void startAt(long version) {
        base = version;
        head = version;
    }

    /** Forgets what no view needs, given that none is older than this version. A step counts as gone with its first part. */
    void trim(long version) {
        if (version >= base) {
            fill = null;
        }
        while (!steps.isEmpty() && steps.getFirst().step.to().seq() <= version) {
            Entry dropped = steps.removeFirst();
            base = dropped.step.to().seq();
            bytes -= dropped.bytes;
        }
    }

    /** Forgets the steps that are whole and end at or before this version, and the fill. */
    void forgetUpTo(long version) {
        fill = null;
        trim(Math.min(version, head));
    }

    /** The fill, if it is kept, and the steps after it. */
    List<StepPart> all() {
        List<StepPart> all = new ArrayList<>();
        if (fill != null) {
            all.add(fill.step);
        }
        steps.forEach(entry -> all.add(entry.step));
        return all;
    }

    /** The tick at which the run first got ahead of this version, by a whole step or else by any part of one; or {@code otherwise} if it hasn't. */
    long aheadSince(long version, boolean byWholeStep, long otherwise) {
        if (fill != null && version < base) {
            return fill.tick;
        }
        for (Entry entry : steps) {
            if (entry.step.to().seq() > version && (entry.step.last() || !byWholeStep)) {
                return entry.tick;
            }
        }
        return otherwise;
    }
}
