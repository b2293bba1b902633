package io.freshet.store.publish;

import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.runtime.Env;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowDigest;
import io.freshet.store.rows.RowSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the key ranges' output, and hands the steps on in order. A small step is added up once every range has delivered it. A big one
 * is handed on in parts as it comes, so that stores and mirrors work on it while the rest is computed.
 */
final class StepAssembler {
    /** More than this takes over a few milliseconds to add up. */
    private static final long MAX_SMALL_BYTES = 1 << 20;

    private final Env env;
    private final Consumer<StepPart> output;

    /** Those that some range has yet to deliver, oldest first. */
    private final List<Step> steps = new ArrayList<>();

    /** For each range, how many of those steps it has delivered. */
    private final int[] delivered;

    /** The spools of steps that have been handed on and may still be kept, by their versions. */
    private final Map<Long, Spool> handedOn = new HashMap<>();

    private final long maxHeldBytes;
    private final long maxSmallBytes;
    private long heldBytes;
    private long version;

    private static final class Step {
        final Moment moment;
        final List<KeptDelta> waiting = new ArrayList<>();
        final Map<Long, RowDigest> digests = new HashMap<>();
        long waitingBytes;
        long heldBytes;
        int rangesDone;
        boolean hasParts;

        @Nullable
        Spool spool;

        Step(Moment moment) {
            this.moment = moment;
        }
    }

    StepAssembler(Env env, int ranges, Consumer<StepPart> output) {
        this.env = env;
        this.output = output;
        this.delivered = new int[ranges];
        this.maxHeldBytes = env.mapMemoryBytes() / 16;
        this.maxSmallBytes = Math.min(MAX_SMALL_BYTES, maxHeldBytes);
    }

    void offer(int range, RangeOutput piece) {
        if (delivered[range] == steps.size()) {
            steps.add(new Step(piece.moment()));
        }
        Step step = steps.get(delivered[range]);
        Check.that(
                step.moment.seq() > version && step.moment.equals(piece.moment()),
                "range %d disagrees on the step to %s",
                range,
                step.moment);
        for (RangeOutput.ViewChanges changes : piece.changes()) {
            for (RowBatch whole : List.of(changes.rows(), changes.errors())) {
                Batches.split(whole).forEach(rows -> keep(step, changes.view(), rows));
            }
        }
        if (piece.last()) {
            delivered[range]++;
            step.rangesDone++;
        }
        if (step.rangesDone == delivered.length) {
            finish(steps.removeFirst());
        }
        // A shard must know the size of a fill before it takes any of it.
        if (version > 0
                && !steps.isEmpty()
                && steps.getFirst().waitingBytes > (steps.getFirst().hasParts ? maxSmallBytes / 4 : maxSmallBytes)) {
            handOn(steps.getFirst(), version, false);
        }
    }

    /** Frees the spools of steps that nobody keeps any more. */
    void freeSpools(LongPredicate isKept) {
        handedOn.entrySet().removeIf(entry -> {
            boolean isFree = !isKept.test(entry.getKey());
            if (isFree) {
                entry.getValue().close();
            }
            return isFree;
        });
    }

    /** Frees every spool, half-written ones too. */
    void close() {
        steps.stream().map(step -> step.spool).filter(Objects::nonNull).forEach(Spool::close);
        freeSpools(_ -> false);
    }

    private void keep(Step step, long view, RowBatch rows) {
        step.digests.merge(view, RowDigest.of(rows), RowDigest::plus);
        step.waitingBytes += rows.byteSize();
        if (heldBytes + rows.byteSize() <= maxHeldBytes) {
            heldBytes += rows.byteSize();
            step.heldBytes += rows.byteSize();
            step.waiting.add(KeptDelta.of(view, rows));
            return;
        }
        if (step.spool == null) {
            step.spool = new Spool(env.disk().newFile());
        }
        step.waiting.add(step.spool.write(new ViewDelta(view, rows)));
    }

    private void finish(Step step) {
        Arrays.setAll(delivered, range -> delivered[range] - 1);
        heldBytes -= step.heldBytes;
        long from = version;
        version = step.moment.seq();
        if (step.spool != null) {
            handedOn.put(version, step.spool);
        }
        handOn(step, from, true);
    }

    private void handOn(Step step, long from, boolean last) {
        boolean first = !step.hasParts;
        boolean isSmall = first && last && from > 0 && step.waitingBytes <= maxSmallBytes;
        List<KeptDelta> sum = isSmall ? addUp(step.waiting) : null;
        StepPart part = new StepPart(
                from,
                step.moment,
                sum == null ? List.copyOf(step.waiting) : sum,
                sum == null,
                first,
                last,
                last ? step.digests : Map.of());
        step.hasParts = true;
        step.waiting.clear();
        step.waitingBytes = 0;
        output.accept(part);
    }

    /** One range's change can cancel another's. Gives null if a count is too big, which is left for the store to name. */
    private static @Nullable List<KeptDelta> addUp(List<KeptDelta> deltas) {
        SortedMap<Long, List<RowBatch>> byView = new TreeMap<>();
        deltas.forEach(delta -> byView.computeIfAbsent(delta.view(), _ -> new ArrayList<>())
                .add(delta.rows().get()));
        try {
            byView.replaceAll((_, batches) -> batches.size() > 1 ? RowSum.of(batches) : batches);
        } catch (ArithmeticException _) {
            return null;
        }
        List<KeptDelta> sum = new ArrayList<>();
        byView.forEach((view, batches) -> batches.forEach(rows -> sum.add(KeptDelta.of(view, rows))));
        return sum;
    }
}
