package io.freshet.source;

import java.util.List;

/**
 * A transaction that is being logged in pieces, has not ended, and is worth {@linkplain SourceChanges.Reader#readAhead reading ahead}.
 *
 * @param tables the ids of those that it changes, as far as is known
 * @param rows about how many it changes in all, or so far if its statements still run
 * @param loggedThrough the sequence number of the last of its entries that is committed
 * @param isLogged whether only its seal is missing
 */
public record BigTransaction(
        Id id, List<Long> tables, long rows, long loggedBytes, long loggedThrough, boolean isLogged) {
    /**
     * Names one transaction of a source for good, whatever becomes of its primary.
     *
     * @param start the sequence number of its first entry
     * @param lineage the log's with that entry
     */
    public record Id(long start, long lineage) {}
}
