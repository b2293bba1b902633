package io.freshet.postgres.feed;

/** Capture can't go on for now. The message is a clause that can follow "where". */
final class Stall extends Exception {
    private static final long serialVersionUID = 1;

    private enum Kind {
        WAITING,
        STOPPED,
        STOPPED_FOR_GOOD
    }

    private final Kind kind;

    private Stall(String message, Kind kind) {
        super(message, null, false, false);
        this.kind = kind;
    }

    static Stall waiting(String message) {
        return new Stall(message, Kind.WAITING);
    }

    /** Until its cause is mended. */
    static Stall stopped(String message) {
        return new Stall(message, Kind.STOPPED);
    }

    /** Until an operator asks for a new snapshot, even if its cause can no longer be seen. */
    static Stall stoppedForGood(String message) {
        return new Stall(message, Kind.STOPPED_FOR_GOOD);
    }

    boolean needsOperator() {
        return kind != Kind.WAITING;
    }

    boolean isForGood() {
        return kind == Kind.STOPPED_FOR_GOOD;
    }
}
