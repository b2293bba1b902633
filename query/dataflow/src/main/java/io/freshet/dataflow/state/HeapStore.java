package io.freshet.dataflow.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The store whose structures are arrays on the Java heap, until a {@link Spiller} moves some. */
final class HeapStore implements StateStore, Tape.Part {
    private final @Nullable HeapStore whole;
    private final @Nullable Spiller spiller;

    /** All that it has made, its parts included, in an order that the program decides. */
    private final List<Tape.Part> parts = new ArrayList<>();

    private boolean discarded;

    private long bytes;

    HeapStore(@Nullable HeapStore whole, @Nullable Spiller spiller) {
        this.whole = whole;
        this.spiller = spiller;
    }

    HeapStore(Overflow overflow) {
        this.whole = null;
        this.spiller = new Spiller(this, overflow);
    }

    @Override
    public HeapStore part() {
        return kept(subtotal());
    }

    /** A store that only counts the memory of a structure's own. */
    HeapStore subtotal() {
        return new HeapStore(this, spiller);
    }

    @Override
    public KeyedTable table(int words) {
        return spiller == null
                ? kept(new PagedTable(this, words, false))
                : kept(new SpillingTable(this, part(), words, spiller));
    }

    @Override
    public RowIndex index(int keyColumns) {
        return spiller == null ? kept(new PagedIndex(this)) : kept(new SpillingIndex(this, spiller, keyColumns));
    }

    @Override
    public Tally tally() {
        return kept(new Tally(this, spiller));
    }

    @Override
    public SortedBag sortedBag() {
        return spiller == null ? kept(new BTree(this, false)) : kept(new SpillingBag(this, spiller, BagKind.SORTED));
    }

    @Override
    public RankedBag rankedBag() {
        return spiller == null ? kept(new BTree(this, true)) : kept(new SpillingBag(this, spiller, BagKind.RANKED));
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public long cachedBytes() {
        return spiller == null ? 0 : spiller.cachedBytes();
    }

    @Override
    public long diskBytes() {
        return spiller == null ? 0 : spiller.diskBytes();
    }

    @Override
    public void relieve() {
        if (spiller != null) {
            spiller.relieve();
        }
    }

    @Override
    public void relieveBetweenPasses() {
        if (spiller != null) {
            spiller.relieveBetweenPasses();
        }
    }

    @Override
    public void expectBurst() {
        if (spiller != null) {
            spiller.expectBurst();
        }
    }

    @Override
    public void stepEnded() {
        if (spiller != null) {
            spiller.stepEnded();
        }
    }

    @Override
    public boolean tidy() {
        return spiller != null && spiller.tidy();
    }

    @Override
    public boolean isUntidy() {
        return spiller != null && spiller.isUntidy();
    }

    @Override
    public void keep(Tape.Part part) {
        parts.add(part);
    }

    @Override
    public void discard() {
        if (!discarded) {
            discarded = true;
            parts.forEach(Tape.Part::discard);
        }
    }

    @Override
    public void transfer(Tape tape) {
        if (tape.flag(discarded)) {
            discard();
        } else {
            parts.forEach(part -> part.transfer(tape));
        }
    }

    @Override
    public void save(Tape.Sink sink) {
        Tape.save(parts, sink);
    }

    @Override
    public void load(Tape.Source source) {
        if (spiller != null) {
            spiller.noteLoaded();
        }
        Tape.load(parts, source);
    }

    @Override
    public void close() {
        if (spiller != null) {
            spiller.owned().closeAll();
        }
    }

    <T extends Tape.Part> T kept(T structure) {
        keep(structure);
        return structure;
    }

    @Override
    public void account(long change) {
        bytes += change;
        if (whole != null) {
            whole.account(change);
        }
    }
}
