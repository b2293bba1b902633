package io.freshet.e2e.simulation.capture;

/** A rule of real moments that a run breaks on purpose, to show that the test would notice. */
enum Flaw {
    NONE,
    /** The first reading is taken for the moment. */
    SAMPLES_ONCE,
    /** The second reading is the flushed position, as if no commit ended before it was flushed. */
    TRUSTS_THE_FLUSH,
    /** A reading counts before it is flushed. */
    IGNORES_CRASHES,
    /** The decoded server is not asked for its timeline. */
    IGNORES_PROMOTIONS,
    /** A chunk is logged before the stream has passed it. */
    LETS_CHUNKS_OVERTAKE,
    /** Sends no edit again that it has drafted, whatever capture has done with those. */
    TRUSTS_DRAFTS,
    /** A chunk need not see a commit that has been decoded. */
    IGNORES_INVISIBLE_COMMITS,
    /** A pinned snapshot is taken to see every commit up to a position. */
    TAKES_SNAPSHOTS_FOR_PREFIXES,
    /** A table whose columns have swapped their names is not said to be altered. */
    OVERLOOKS_RENAMINGS
}
