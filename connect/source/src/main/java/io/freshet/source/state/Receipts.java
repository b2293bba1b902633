package io.freshet.source.state;

import io.freshet.consensus.write.Fates;
import io.freshet.consensus.write.ReceiptBook;
import io.freshet.core.Heap;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a source remembers of its commits: receipts for their writers, and the fates of transactions that have ids. */
public final class Receipts {
    /** A receipt, and the position that its transaction took. */
    public record Issued(Receipt receipt, long position) {}

    /** Earlier releases let receipts pile up. Beyond this the oldest only prove their commits. */
    private static final long MAX_LOADED_BYTES = Heap.BYTES / 4;

    private final ReceiptBook<Issued> book = new ReceiptBook<>();
    private final Fates fates = new Fates();

    /** The request's receipt. Without one the request was not committed, if {@link #isComplete} for the writer. */
    public @Nullable Issued find(long writer, long request) {
        return book.find(writer, request);
    }

    /** False if the writer's receipts may have been forgotten. */
    public boolean isComplete(long writer) {
        return book.isComplete(writer);
    }

    public Fates fates() {
        return fates;
    }

    /** Takes in a commit from the log. */
    void add(Issued added) {
        keep(added);
        if (added.receipt().known() != null) {
            fates.commit(added.receipt().known());
        }
    }

    void retain(LogEntry.Answered answered) {
        book.retain(answered.writer(), answered.below(), answered.open());
    }

    /** Takes in what an image has saved. One from before transactions had ids has no fates. */
    void load(List<Issued> all, Fates.@Nullable Image saved) {
        long bytes = all.stream()
                .mapToLong(issued -> Receipt.byteSize(issued.receipt().effects()))
                .sum();
        for (Issued issued : all) {
            keep(bytes > MAX_LOADED_BYTES ? new Issued(issued.receipt().withoutEffects(), issued.position()) : issued);
            bytes -= Receipt.byteSize(issued.receipt().effects());
        }
        if (saved != null) {
            fates.load(saved);
        }
    }

    List<Issued> all() {
        return book.all();
    }

    private void keep(Issued issued) {
        Receipt receipt = issued.receipt();
        book.add(receipt.writer(), receipt.request(), receipt.answeredBelow(), issued);
    }
}
