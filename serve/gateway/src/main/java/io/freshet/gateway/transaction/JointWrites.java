package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The older tables that a transaction has written. If it also changes the catalog, it is joint: their source holds the rows
 * behind a fence, and the catalog's commit decides on both.
 */
record JointWrites(List<Long> tables) {
    static final JointWrites NONE = new JointWrites(List.of());

    JointWrites plus(long table) {
        if (tables.isEmpty()) {
            return new JointWrites(List.of(table));
        }
        return tables.contains(table)
                ? this
                : new JointWrites(
                        Stream.concat(tables.stream(), Stream.of(table)).toList());
    }

    /** Workers don't wait at a fence, so a view could show the transaction's definitions without its rows. */
    void check(Catalog after, AlteredTables altered) {
        for (long table : tables) {
            if (altered.has(table)
                    || after.views().stream().anyMatch(view -> view.plan().reads(table))) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "a transaction that changes the catalog can't write to an older table that it alters or drops, or that a materialized view reads");
            }
        }
    }

    /** Tables that were only read are fenced too, so that what was read still holds when the rows land. */
    Stream<Operation.Fence> fences(Catalog committed, Collection<Long> read, long joint) {
        Stream<TableDef> written = tables.stream()
                .map(id -> committed
                        .table(id)
                        .orElseThrow(() -> new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access because a table was dropped meanwhile")));
        return Stream.concat(
                        written,
                        read.stream().filter(id -> !tables.contains(id)).flatMap(id -> committed.table(id).stream()))
                .map(table -> new Operation.Fence(table, null, joint));
    }
}
