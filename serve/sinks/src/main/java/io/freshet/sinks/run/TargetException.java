package io.freshet.sinks.run;

import io.freshet.catalog.SinkDef;

/** A call of a target has failed. Whether it took effect is learnt from the next claim. */
public final class TargetException extends Exception {
    private static final long serialVersionUID = 1;

    /** What a sink does about a failure depends on this alone. */
    public enum Kind {
        /** The server can't be reached, or the connection broke. */
        UNREACHABLE,
        /** The server took longer than the connection's patience. */
        SILENT,
        /** The progress is not as this connection left it: another has claimed the target, or it has lost commits. */
        MOVED,
        /** Two rows would have had one key, or one value of another unique index. */
        DUPLICATE_KEY,
        /** The rows are not those that the progress says. */
        DIVERGED,
        /** Anything else, which may take a person to mend. */
        REFUSED
    }

    private final Kind kind;

    public TargetException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }

    public String reason() {
        return String.valueOf(getMessage());
    }

    public static TargetException refusal(String reason) {
        return new TargetException(Kind.REFUSED, reason);
    }

    public static TargetException tiedTo(SinkDef.Destination relative) {
        return refusal("it has a foreign key to or from " + relative
                + ", which another sink writes. Each would wait for the other: drop the foreign key");
    }

    static TargetException unpermitted() {
        return new TargetException(Kind.MOVED, "the controller has not confirmed that the sink runs");
    }

    static TargetException repeatedRow() {
        return new TargetException(Kind.DUPLICATE_KEY, "the view has a row twice");
    }
}
