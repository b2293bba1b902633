package io.freshet.consensus.write;

/** What one log, or all of them, can say of a transaction that has an id. */
public enum Fate {
    COMMITTED,
    /** It has not been committed, and never will be. */
    ABORTED,
    /** It may yet go either way. */
    UNDECIDED,
    /** It is too old for anyone to know. */
    FORGOTTEN,
    /** No transaction has had this id yet. */
    UNISSUED
}
