package io.freshet.postgres.probe;

/** The sizes of a server's log pages and files. */
record WalPages(long pageBytes, long segmentBytes) {
    private static final int PAGE_HEADER = 24;
    private static final int SEGMENT_HEADER = 40;

    /**
     * Where the last record ends, given where the next will start. They differ after a record that fills its page, and
     * an idle server would then never flush or replay as far as the insert position.
     */
    long endOfRecords(long inserted) {
        int header = inserted % segmentBytes < pageBytes ? SEGMENT_HEADER : PAGE_HEADER;
        return inserted % pageBytes == header ? inserted - header : inserted;
    }
}
