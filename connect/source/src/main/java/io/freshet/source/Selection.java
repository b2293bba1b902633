package io.freshet.source;

import io.freshet.core.KeyRange;
import io.freshet.plan.Padding;
import io.freshet.plan.TableDef;
import java.util.List;

/**
 * The part of a source that a reader wants.
 *
 * @param range which rows of each table, by the hash of their primary key's canonical encoding
 * @param slices into how many parts the rows are dealt. A key's rows are always in the same one.
 */
public record Selection(List<TableColumns> tables, KeyRange range, int slices) {
    public Selection(List<TableColumns> tables, KeyRange range) {
        this(tables, range, 1);
    }

    /** Snapshots and big transactions come in the order of the hashes' high bits, so only the low ones keep every slice fed. */
    public int sliceOf(long keyHash) {
        return KeyRange.indexOf(keyHash << Integer.SIZE, slices);
    }

    public boolean has(long tableId) {
        return tables.stream().anyMatch(table -> table.tableId() == tableId);
    }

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
