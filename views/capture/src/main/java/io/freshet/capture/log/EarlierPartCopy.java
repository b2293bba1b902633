package io.freshet.capture.log;

import io.freshet.connect.api.Part;
import io.freshet.core.codec.EarlierForm;
import java.util.Map;

/** A {@link PartCopy} up to cluster version 6, when no segment was read by key. */
record EarlierPartCopy(
        long id,
        long tableId,
        Part part,
        boolean beside,
        boolean inTable,
        long since,
        Map<Long, Spans> done,
        long read,
        long rows)
        implements EarlierForm<PartCopy> {

    @Override
    public PartCopy converted() {
        return new PartCopy(id, tableId, part, beside, inTable, since, done, read, rows, Map.of());
    }
}
