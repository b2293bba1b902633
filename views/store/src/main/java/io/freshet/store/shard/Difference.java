package io.freshet.store.shard;

import io.freshet.core.row.RowBatch;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowSum;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Batches that add up to a draft less its view's contents. They may hold rows that no moment has, so only their sum may be shown.
 *
 * <p>Its <em>parts</em> are only appended, so mirrors can take them while it grows. Changes that are likely to cancel are first left
 * <em>loose</em>, where another thread adds them up. So voters differ in the parts, and agree on the sum.
 */
public final class Difference {
    /** Less than this is not worth another thread's time. */
    private static final long LEAST_NETTED_BYTES = 16 << 10;

    /** What doesn't cancel within this much is taken to be the big change itself. */
    private static final long MOST_NETTED_BYTES = 256 << 10;

    /** With more than this, the other thread has fallen behind, and the batches become parts as they are. */
    private static final long MOST_LOOSE_BYTES = 4 << 20;

    private final long view;
    private final Chores chores;
    private final List<Part> parts = new ArrayList<>();
    private List<Part> loose = new ArrayList<>();
    private long partBytes;
    private long looseBytes;

    /** How much of the loose batches is the result of the last netting. */
    private long nettedBytes;

    /** The first so many loose batches of a difference, to be added up on any thread. */
    static final class Netting {
        private final Difference owner;
        private final List<Part> from;
        private final List<Part> inputs;
        private List<RowBatch> sum = List.of();

        private Netting(Difference owner) {
            this.owner = owner;
            this.from = owner.loose;
            this.inputs = List.copyOf(from);
        }

        long view() {
            return owner.view;
        }

        void compute() {
            List<RowBatch> batches = inputs.stream().map(Part::rows).toList();
            try {
                sum = RowSum.of(batches);
            } catch (ArithmeticException _) {
                sum = batches;
            }
        }

        /** Puts the sum in the inputs' place, as parts if it has over so many bytes. Returns whether it made any. */
        @SuppressWarnings("ReferenceEquality") // The list is replaced when its batches become parts.
        boolean finish(long mostLooseBytes) {
            return owner.loose == from && owner.replaceLoose(inputs, sum, Math.min(mostLooseBytes, MOST_NETTED_BYTES));
        }
    }

    Difference(long view, Chores chores) {
        this.view = view;
        this.chores = chores;
    }

    /** How many parts it has. */
    public int size() {
        return parts.size();
    }

    public RowBatch part(int index) {
        return parts.get(index).rows();
    }

    public long byteSize() {
        return partBytes + looseBytes;
    }

    long looseBytes() {
        return looseBytes;
    }

    /** Adds a part. */
    void append(RowBatch rows) {
        keep(new Part(rows));
    }

    /** Adds changes that others may cancel. */
    void gather(RowBatch rows) {
        gather(new Part(rows));
    }

    void subtract(RowBatch rows) {
        gather(new Part(rows).negated());
    }

    /** It reads none of the other's rows. That must have nothing loose. */
    void subtract(Difference other) {
        for (Part part : other.parts) {
            if (other.partBytes <= MOST_LOOSE_BYTES / 2) {
                gather(part.negated());
            } else {
                parts.add(part.negated());
                partBytes += part.byteSize();
            }
        }
    }

    /** Makes parts of all that is loose. */
    void close() {
        loose.forEach(this::keep);
        loose = new ArrayList<>();
        looseBytes = 0;
        nettedBytes = 0;
    }

    /** All of it as it is now, to be read on any thread. */
    Pieces<RowBatch> snapshot() {
        return Pieces.<Part>of(allParts().toList()).map(Part::rows);
    }

    Stream<Part> allParts() {
        return Stream.concat(parts.stream(), loose.stream());
    }

    Netting startNetting() {
        return new Netting(this);
    }

    private void keep(Part part) {
        parts.add(part);
        partBytes += part.byteSize();
        chores.file(part);
    }

    private void gather(Part part) {
        loose.add(part);
        looseBytes += part.byteSize();
        if (looseBytes > MOST_LOOSE_BYTES) {
            close();
        } else if (looseBytes - nettedBytes >= Math.max(LEAST_NETTED_BYTES, nettedBytes)) {
            // Waiting for as much again as was left keeps the work for each row constant.
            chores.net(this);
        }
    }

    private boolean replaceLoose(List<Part> inputs, List<RowBatch> sum, long mostLooseBytes) {
        loose.subList(0, inputs.size()).clear();
        looseBytes -= inputs.stream().mapToLong(Part::byteSize).sum();
        long bytes = Batches.byteSize(sum);
        boolean becomesParts = bytes > mostLooseBytes;
        if (becomesParts) {
            sum.forEach(this::append);
        } else {
            loose.addAll(0, sum.stream().map(Part::new).toList());
        }
        nettedBytes = becomesParts ? 0 : bytes;
        looseBytes += nettedBytes;
        return becomesParts;
    }
}
