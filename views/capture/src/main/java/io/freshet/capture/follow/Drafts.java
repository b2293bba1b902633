package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import java.util.function.BooleanSupplier;

/**
 * Logs the pieces of a transaction that has yet to commit. They must come to the same as if they had been logged at its commit,
 * so they are given up as soon as anything but the stream's own commits changes the tables.
 */
final class Drafts {
    private enum State {
        NONE,
        LOGGED,
        /** The connector's present draft has been given up. */
        REFUSED
    }

    private final Try attempt;
    private final BooleanSupplier isCalm;
    private State state = State.NONE;

    /** @param isCalm whether no table is being copied, and the stream is decoded for the present ones */
    Drafts(Try attempt, BooleanSupplier isCalm) {
        this.attempt = attempt;
        this.isCalm = isCalm;
    }

    void add(byte[] edits) {
        if (state != State.REFUSED && isCalm.getAsBoolean()) {
            state = State.LOGGED;
            attempt.append(new Command.Draft(edits));
        } else {
            giveUp();
            state = State.REFUSED;
        }
    }

    void giveUp() {
        if (state == State.LOGGED) {
            state = State.REFUSED;
            attempt.append(new Command.Discard());
        }
    }

    void withdraw() {
        giveUp();
        state = State.NONE;
    }

    /** Makes the draft the start of the big transaction that comes next, if the log has all of it. */
    boolean adopt() {
        if (state != State.LOGGED || !isCalm.getAsBoolean()) {
            withdraw();
            return false;
        }
        state = State.NONE;
        attempt.append(new Command.Piece(new byte[0]));
        return true;
    }
}
