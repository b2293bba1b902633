package io.freshet.postgres.feed;

/** Capture can't go on for now. The message is a clause that can follow "where". */
final class Stall extends Exception {
    private static final long serialVersionUID = 1;

    private final boolean needsOperator;

    private Stall(String message, boolean needsOperator) {
        super(message, null, false, false);
        this.needsOperator = needsOperator;
    }

    static Stall waiting(String message) {
        return new Stall(message, false);
    }

    static Stall stopped(String message) {
        return new Stall(message, true);
    }

    boolean needsOperator() {
        return needsOperator;
    }
}
