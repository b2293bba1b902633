package io.freshet.worker.checkpoint;

import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;

/** What a {@link Lender} sends to a {@link Borrower}, which asks by opening the link. */
sealed interface Loan {
    Protocol<Loan, Loan> PROTOCOL = Protocol.of("worker/loan", 1, Loan.class, Loan.class);

    /** The protocol that one run lends on. */
    static Protocol<Loan, Loan> of(long run) {
        return PROTOCOL.instance(Long.toString(run));
    }

    /** The lender lives, and has no checkpoint yet. */
    @Tag(1)
    record Waiting() implements Loan {}

    @Tag(2)
    record Refused(String reason) implements Loan {}

    /** It comes before the pieces. Only the same build can read them, or the manifest. */
    @Tag(3)
    record Offer(String build, byte[] manifest, int files, long bytes) implements Loan {}

    /** The next bytes of a file, whose name is without its checkpoint's prefix. Files come one after another. */
    @Tag(4)
    record Piece(String name, byte[] bytes, boolean last) implements Loan {}
}
