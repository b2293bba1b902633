package io.freshet.source;

import io.freshet.core.KeyRange;
import io.freshet.plan.Padding;
import io.freshet.plan.TableDef;
import java.util.List;

/**
 * The part of a source that a reader wants.
 *
 * @param range which rows of each table, by the hash of their primary key's canonical encoding
 */
public record Selection(List<TableColumns> tables, KeyRange range) {
    /** A table, and the places of the wanted columns in the order wanted. There may be none. */
    public record TableColumns(long tableId, int[] columns, Padding padding) {
        /** Of a table that has never had a column added. */
        public TableColumns(long tableId, int[] columns) {
            this(tableId, columns, Padding.NONE);
        }

        public static TableColumns of(TableDef table, int[] columns) {
            return new TableColumns(table.id(), columns, Padding.of(table));
        }
    }
}
