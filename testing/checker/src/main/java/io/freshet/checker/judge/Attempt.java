package io.freshet.checker.judge;

import io.freshet.checker.model.Step;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A transaction whose commit a client has asked for.
 *
 * @param sentAt the monotonic time just before the commit was sent
 */
public record Attempt(long ticket, List<Step> steps, long sentAt, CompletableFuture<Outcome> outcome) {
    /** What the client was told. */
    public sealed interface Outcome {}

    /** It is saved at this position. */
    public record Acknowledged(long position) implements Outcome {}

    /** Nothing was committed. */
    public record Refused(String why) implements Outcome {}

    /** It may be committed, but only once, and before any commit that is sent after the monotonic time given. */
    public record Unknown(String why, long precedesFrom) implements Outcome {
        /** With no promise about its order. */
        public Unknown(String why) {
            this(why, Long.MAX_VALUE);
        }
    }

    @Override
    public String toString() {
        return "ticket " + ticket + " " + steps + " " + outcome.getNow(new Unknown("no answer yet"));
    }
}
