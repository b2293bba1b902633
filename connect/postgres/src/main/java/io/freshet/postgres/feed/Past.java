package io.freshet.postgres.feed;

/** What a server's log shows of a history that it once had. */
enum Past {
    KEPT,
    /** It has been taken back, so oids and columns' numbers may mean others. */
    ERASED,
    /** That part of its log is gone, or was never read. */
    UNKNOWN
}
