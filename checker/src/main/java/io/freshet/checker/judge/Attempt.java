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

    /** It may be committed, now or later, but only once. */
    public record Unknown(String why) implements Outcome {}

    @Override
    public String toString() {
        return "ticket " + ticket + " " + steps + " " + outcome.getNow(new Unknown("no answer yet"));
    }
}
