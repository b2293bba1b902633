package io.freshet.source.execute;

/** How much a statement may do before it gives the loop back. */
public final class Turn {
    /** What a job may do in its only turn: a millisecond or two of work. */
    static final int ROWS = 2048;

    /** What a page of a table counts for. */
    public static final int ROWS_PER_PAGE = 512;

    private static final int BYTES_PER_ROW = 512;

    /** What happens to work that doesn't finish in the turn. */
    public enum Kind {
        /** It is thrown away, so there is no point in starting anything long. */
        ONLY,
        /** It goes on in another turn. */
        ONE_OF_MANY,
        /** It goes on in another turn, and others wait behind it: an index is worth waiting for. */
        ONE_OF_MANY_WITH_A_QUEUE
    }

    private final Kind kind;
    private long rowsLeft;
    private long spentBytes;

    public Turn(Kind kind) {
        this.kind = kind;
        // Another's commit takes several turns of the loop, and a long job may come before each of them.
        this.rowsLeft = kind == Kind.ONLY ? ROWS : ROWS_PER_PAGE / 2;
    }

    public boolean isSpent() {
        return rowsLeft <= 0;
    }

    /** Counts work that was done. */
    public void spend(long rows, long bytes) {
        rowsLeft -= rows + bytes / BYTES_PER_ROW;
        spentBytes += bytes;
    }

    /** The size of the rows that it has handled. */
    public long spentBytes() {
        return spentBytes;
    }

    Kind kind() {
        return kind;
    }
}
