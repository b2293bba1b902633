package io.freshet.postgres;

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
    IGNORES_PROMOTIONS
}
