package io.freshet.e2e.differential;

/** How Freshet's reply to a query compares with PostgreSQL's. The later ones are the worse. */
enum Verdict {
    RIGHT,
    SAME_ERROR,
    /** Both refuse it, with different SQLSTATEs. */
    OTHER_ERROR,
    /** The answers differ only in ties, in an order that the query leaves open, or in the last places of floats. */
    OPEN,
    /** It needs a function, type or schema that the file made, or asks about the server itself. */
    FOREIGN,
    /** Freshet says 0A000 where PostgreSQL answers. */
    UNSUPPORTED,
    /** Freshet gives another error where PostgreSQL answers. */
    BLAMED,
    /** Freshet answers where PostgreSQL refuses. */
    ACCEPTED,
    WRONG;

    boolean isFault() {
        return compareTo(BLAMED) >= 0;
    }
}
