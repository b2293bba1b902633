package io.freshet.connect.api;

/** Why a try at following an upstream has ended. The message is a clause that can follow "where". */
public final class Stall extends Exception {
    private static final long serialVersionUID = 1;

    public enum Kind {
        /** Nothing is wrong, but the servers must be looked at afresh. */
        MOVING_ON,
        /** The stream can't say what became of the tables, so it takes a new snapshot. */
        INVALID,
        WAITING,
        /** The upstream gave an error that it may give again at the same place. */
        FAILED,
        /** Likewise, and the error is that it can't read its own log. */
        UNREADABLE,
        /** Until its cause is mended. */
        STOPPED,
        /** Until an operator asks for a new snapshot, even if its cause can no longer be seen. */
        STOPPED_FOR_GOOD
    }

    private final Kind kind;

    public Stall(Kind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    public static Stall movingOn(String message) {
        return new Stall(Kind.MOVING_ON, message);
    }

    public static Stall waiting(String message) {
        return new Stall(Kind.WAITING, message);
    }

    public static Stall stopped(String message) {
        return new Stall(Kind.STOPPED, message);
    }

    public static Stall stoppedForGood(String message) {
        return new Stall(Kind.STOPPED_FOR_GOOD, message);
    }

    public Kind kind() {
        return kind;
    }

    public String reason() {
        return String.valueOf(getMessage());
    }

    public boolean needsOperator() {
        return kind == Kind.STOPPED || kind == Kind.STOPPED_FOR_GOOD;
    }
}
