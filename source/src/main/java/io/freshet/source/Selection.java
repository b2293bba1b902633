package io.freshet.source;

import io.freshet.core.KeyRange;
import java.util.List;

/**
 * The part of a source that a reader wants.
 *
 * @param range which rows of each table, by the hash of their primary key's canonical encoding
 */
public record Selection(List<TableColumns> tables, KeyRange range) {
    /** A table, and the places of the wanted columns in the order wanted. There may be none. */
    public record TableColumns(long tableId, int[] columns) {}
}
