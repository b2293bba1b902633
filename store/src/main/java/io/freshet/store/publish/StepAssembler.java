package io.freshet.store.publish;

import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.runtime.Env;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowDigest;
import io.freshet.store.rows.RowSum;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Waits until every key range has delivered a step, adds up their shares, and hands the steps on in order. */
final class StepAssembler {
    /** More than this takes over a few milliseconds to add up, so it is done off the loop. */
    private static final long MAX_INLINE_BYTES = 2 << 20;

    private final Env env;
    private final Consumer<ComputedStep> output;
    private final List<Deque<Share>> shares = new ArrayList<>();
    private final long maxHeldBytes;

    /** Where the shares of steps went that would have taken more than that, by their moments. */
    private final Map<Long, Spool> spools = new HashMap<>();

    /** The spooled steps that have been handed on, and may still be kept. */
    private final Map<Long, Spool> handedOn = new HashMap<>();

    private long heldBytes;
    private long version;
    private boolean adding;

    /** What one range has delivered of one step. */
    private static final class Share {
        final Moment moment;
        final List<ViewDelta> deltas = new ArrayList<>();
        final Map<Long, RowDigest> digests = new HashMap<>();
        long bytes;
        boolean complete;

        Share(Moment moment) {
            this.moment = moment;
        }
    }

    StepAssembler(Env env, int ranges, Consumer<ComputedStep> output) {
        this.env = env;
        this.output = output;
        this.maxHeldBytes = env.mapMemoryBytes() / 16;
        for (int range = 0; range < ranges; range++) {
            shares.add(new ArrayDeque<>());
        }
    }

    /** Whether a big step is being added up, and later ones would only pile up behind it. */
    boolean isBusy() {
        return adding;
    }

    void offer(int range, RangeOutput piece) {
        Deque<Share> queue = shares.get(range);
        if (queue.isEmpty() || queue.getLast().complete) {
            queue.addLast(new Share(piece.moment()));
        }
        Share share = queue.getLast();
        Check.that(share.moment.equals(piece.moment()), "range %d left its step to %s open", range, share.moment);
        for (RangeOutput.ViewChanges changes : piece.changes()) {
            for (RowBatch whole : List.of(changes.rows(), changes.errors())) {
                Batches.split(whole).forEach(rows -> share.deltas.add(new ViewDelta(changes.view(), rows)));
                share.digests.merge(changes.view(), RowDigest.of(whole), RowDigest::plus);
                share.bytes += whole.byteSize();
                heldBytes += whole.byteSize();
            }
        }
        share.complete = piece.last();
        if (heldBytes > maxHeldBytes) {
            shares.forEach(ofRange -> ofRange.forEach(this::spool));
        }
        assembleDelivered();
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
        spools.values().forEach(Spool::close);
        spools.clear();
        freeSpools(_ -> false);
    }

    private void spool(Share share) {
        if (!share.deltas.isEmpty()) {
            spools.computeIfAbsent(share.moment.seq(), _ -> new Spool(env.disk().newFile()))
                    .write(share.deltas);
            share.deltas.clear();
            heldBytes -= share.bytes;
            share.bytes = 0;
        }
    }

    private void assembleDelivered() {
        while (!adding && shares.stream().allMatch(queue -> !queue.isEmpty() && queue.getFirst().complete)) {
            List<Share> step = shares.stream().map(Deque::removeFirst).toList();
            Moment to = step.getFirst().moment;
            Check.that(
                    to.seq() > version && step.stream().allMatch(share -> share.moment.equals(to)),
                    "the ranges disagree on the step after version %d",
                    version);
            long from = version;
            version = to.seq();
            if (spools.containsKey(version)) {
                step.forEach(this::spool);
                Spool spool = spools.remove(version);
                handedOn.put(version, spool);
                output.accept(new ComputedStep(from, to, spool.deltas(), step.size() > 1, digests(step)));
                continue;
            }
            long bytes = step.stream().mapToLong(share -> share.bytes).sum();
            heldBytes -= bytes;
            if (bytes <= MAX_INLINE_BYTES) {
                output.accept(addUp(from, to, step));
            } else {
                adding = true;
                env.offload(() -> addUp(from, to, step), this::added);
            }
        }
    }

    private void added(ComputedStep step) {
        adding = false;
        output.accept(step);
        assembleDelivered();
    }

    private static ComputedStep addUp(long from, Moment to, List<Share> step) {
        SortedMap<Long, List<RowBatch>> byView = new TreeMap<>();
        for (Share share : step) {
            share.deltas.forEach(delta ->
                    byView.computeIfAbsent(delta.view(), _ -> new ArrayList<>()).add(delta.rows()));
        }
        // One range's change can cancel another's. The store adds up a fill anyway, and shows nobody its pieces.
        boolean mayOverlap = step.size() > 1 && from != 0;
        boolean repeats = from == 0;
        try {
            byView.replaceAll((_, batches) -> mayOverlap && batches.size() > 1 ? RowSum.of(batches) : batches);
        } catch (ArithmeticException _) {
            // The store adds them up then, and names the view whose count is too big.
            repeats = true;
        }
        List<KeptDelta> deltas = new ArrayList<>();
        byView.forEach((view, batches) -> batches.forEach(rows -> deltas.add(KeptDelta.of(view, rows))));
        return new ComputedStep(from, to, deltas, repeats, digests(step));
    }

    private static Map<Long, RowDigest> digests(List<Share> step) {
        Map<Long, RowDigest> sums = new HashMap<>();
        step.forEach(share -> share.digests.forEach((view, digest) -> sums.merge(view, digest, RowDigest::plus)));
        return sums;
    }
}
