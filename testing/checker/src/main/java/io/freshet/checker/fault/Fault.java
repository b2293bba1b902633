package io.freshet.checker.fault;

import java.io.IOException;

/** Something that goes wrong, and is then put right. */
public interface Fault {
    /** Returns as soon as the fault has ended. */
    Aftermath play(Stage stage) throws IOException;

    /**
     * What is left of a fault.
     *
     * @param cleanUp waits for the clients that the fault started
     */
    record Aftermath(Limits limits, Runnable cleanUp) {
        static Aftermath of(Limits limits) {
            return new Aftermath(limits, () -> {});
        }
    }
}
