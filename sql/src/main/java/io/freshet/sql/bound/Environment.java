package io.freshet.sql.bound;

import io.freshet.plan.Catalog;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement's names are looked up in.
 *
 * @param newIds draws the id of each table and view that a statement creates
 * @param nowMicros the time for a column that is added with a default of {@code now()}, and for {@code 'now'} in a definition; 0 if there is none
 * @param mayName whether the user has any privilege on the table or view with this id. No error tells of the others' columns.
 * @param zone the time zone; null for UTC
 * @param literalZone the one that the statement's literals were read in, which differs if it was prepared in another
 */
public record Environment(
        Catalog catalog,
        SystemObjects system,
        LongSupplier newIds,
        long nowMicros,
        LongPredicate mayName,
        @Nullable String zone,
        @Nullable String literalZone) {
    /** For statements that need no time when they are bound, and no privileges. */
    public Environment(Catalog catalog, SystemObjects system, LongSupplier newIds) {
        this(catalog, system, newIds, 0, _ -> true, null, null);
    }

    public Environment at(long micros) {
        return new Environment(catalog, system, newIds, micros, mayName, zone, literalZone);
    }

    public Environment inZone(@Nullable String otherZone) {
        return new Environment(catalog, system, newIds, nowMicros, mayName, otherZone, otherZone);
    }
}
