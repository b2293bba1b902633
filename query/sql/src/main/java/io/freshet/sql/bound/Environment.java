package io.freshet.sql.bound;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.access.Roles;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement's names are looked up in.
 *
 * @param newIds draws the id of each object that a statement creates
 * @param nowMicros the time for a column that is added with a default of {@code now()}, and for {@code 'now'} in a definition; 0 if there is none
 * @param role the one that runs the statement
 * @param searchPath the schemas in which it finds names that have none
 * @param zone the time zone; null for UTC
 * @param literalZone the one that the statement's literals were read in, which differs if it was prepared in another
 */
public record Environment(
        Catalog catalog,
        SystemObjects system,
        LongSupplier newIds,
        long nowMicros,
        long role,
        List<String> searchPath,
        @Nullable String zone,
        @Nullable String literalZone) {
    /** For statements that need no time when they are bound, and no privileges. */
    public Environment(Catalog catalog, SystemObjects system, LongSupplier newIds) {
        this(catalog, system, newIds, 0, Roles.FIRST_USER.id(), Catalog.DEFAULT_PATH, null, null);
    }

    /** Whether the role has any privilege on the table or view with this id. No error tells of the others' columns. */
    public boolean mayName(long id) {
        return catalog.rights().mayUse(role, catalog.relationOf(id));
    }

    public Environment at(long micros) {
        return new Environment(catalog, system, newIds, micros, role, searchPath, zone, literalZone);
    }

    public Environment inZone(@Nullable String otherZone) {
        return new Environment(catalog, system, newIds, nowMicros, role, searchPath, otherZone, otherZone);
    }

    public Environment withLiteralsIn(@Nullable String otherZone) {
        return new Environment(catalog, system, newIds, nowMicros, role, searchPath, zone, otherZone);
    }

    public Environment as(long otherRole) {
        return new Environment(catalog, system, newIds, nowMicros, otherRole, searchPath, zone, literalZone);
    }
}
