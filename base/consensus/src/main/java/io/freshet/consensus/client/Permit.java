package io.freshet.consensus.client;

/** Whether a commit may take its place in a log. */
public enum Permit {
    /** Give it its place in this turn of the loop. */
    GRANTED,
    /** Ask again when called back. */
    PENDING,
    REFUSED
}
