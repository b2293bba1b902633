package io.freshet.connect.api;

import org.jspecify.annotations.Nullable;

/**
 * Where a log's contents came from. Capture keeps the id and the two arrays for the connector, and never reads them.
 *
 * @param resyncs the source's count of these when its snapshot was taken
 * @param describedAt how far the upstream had come when it last described its tables
 * @param tables an encoded {@link Description}; the first release kept none
 * @param history whatever lets the connector prove that an upstream continues the log
 */
@SuppressWarnings("ArrayRecordComponent") // None is compared.
public record Origin(HistoryId historyId, long resyncs, long describedAt, byte @Nullable [] tables, byte[] history) {
    public Origin with(Description later) {
        return new Origin(historyId, resyncs, describedAt, later.encode(), history);
    }
}
