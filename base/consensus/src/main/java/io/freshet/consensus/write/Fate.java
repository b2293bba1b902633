package io.freshet.consensus.write;

import io.freshet.core.codec.Tag;

/** What one log, or all of them, can say of a transaction that has an id. */
public enum Fate {
    @Tag(1)
    COMMITTED,
    /** It has not been committed, and never will be. */
    @Tag(2)
    ABORTED,
    /** It may yet go either way. */
    @Tag(3)
    UNDECIDED,
    /** It is too old for anyone to know. */
    @Tag(4)
    FORGOTTEN,
    /** No transaction has had this id yet. */
    @Tag(5)
    UNISSUED,
    /** It is aborted here, and no other source can have committed it. */
    @Tag(6)
    ABORTED_AT_ITS_SOURCE
}
