package io.freshet.consensus;

/** Takes in a {@link Checkpoint}: the same pieces in the same order, on the loop, between other events. */
public interface Restore {
    /** Takes the next piece, whose checksum has been verified. */
    void accept(byte[] piece);

    /** Every piece has been given, and the machine's state must now be the checkpoint's. */
    default void finish() {}
}
