package io.freshet.pgcatalog;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.IndexDef;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.Reference;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.Hashing;
import io.freshet.plan.TableDef;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a catalog's objects their OIDs. Each comes from the object's id, so it is the same on every gateway and outlasts renaming and
 * replacing. Should two ids give the same, the object that the catalog lists later takes the next that is free.
 */
public final class Oids {
    public static final long DATABASE = 16_384;
    static final long FIRST_USER = 10;
    static final long SYSTEM_SCHEMA = 11;
    static final long PUBLIC_SCHEMA = 2200;

    /** They are even, and the odd one after a table's is its primary key's, as that after a column's is its sequence's. Those of enums come after them all. */
    private static final long FIRST = 1 << 15;

    private static final long SLOTS = ((1L << 30) - FIRST) / 2;

    private record Kept(WeakReference<Catalog> catalog, Oids oids) {}

    private static volatile @Nullable Kept last;

    /** Only those that have had to move. */
    private final Map<Long, Long> moved = new HashMap<>();

    private final long publicSchema;

    Oids(Catalog catalog) {
        this.publicSchema = catalog.schemaNamed(Catalog.PUBLIC).orElseThrow();
        LongOpenHashSet taken = new LongOpenHashSet();
        Stream.of(
                        catalog.roles().all().stream().map(RoleDef::id),
                        catalog.schemas().stream().flatMap(name -> catalog.schemaNamed(name).stream()),
                        catalog.tables().stream().map(catalog::relationOf),
                        catalog.views().stream().map(ViewDef::relation),
                        catalog.inlined().stream().map(InlinedDef::id),
                        catalog.indexes().stream().map(IndexDef::id),
                        catalog.tables().stream()
                                .flatMap(table ->
                                        table.visiblePlaces().stream().map(place -> columnId(catalog, table, place))))
                .flatMap(ids -> ids)
                .forEach(id -> {
                    long oid = derived(id);
                    while (!taken.add(oid)) {
                        oid += 2;
                        moved.put(id, oid);
                    }
                });
    }

    /** Takes time in proportion to the catalog, unless that is the one that was last asked about. */
    @SuppressWarnings("ReferenceEquality") // Two transactions' uncommitted catalogs may have the same version.
    public static long of(Catalog catalog, long id) {
        Kept kept = last;
        if (kept == null || kept.catalog.get() != catalog) {
            kept = new Kept(new WeakReference<>(catalog), new Oids(catalog));
            last = kept;
        }
        return kept.oids.of(id);
    }

    /** Stands for a column's default and its NOT NULL constraint. */
    static long columnId(Catalog catalog, TableDef table, int place) {
        return Reference.within(catalog.relationOf(table), table.columnId(place));
    }

    long of(long id) {
        if (id == Roles.FIRST_USER.id() || id == Roles.PUBLIC.id()) {
            return id == Roles.PUBLIC.id() ? 0 : FIRST_USER;
        }
        return id == CatalogObject.DATABASE.id()
                ? DATABASE
                : id == publicSchema ? PUBLIC_SCHEMA : moved.getOrDefault(id, derived(id));
    }

    /** For a row that is no object of the catalog's, such as a membership. */
    static long of(String description) {
        return derived(Hashing.hash(description.getBytes(StandardCharsets.UTF_8)));
    }

    private static long derived(long id) {
        return FIRST + 2 * Math.floorMod(id, SLOTS);
    }
}
