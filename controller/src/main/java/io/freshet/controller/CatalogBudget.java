package io.freshet.controller;

import io.freshet.core.Heap;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Codec;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.IndexDef;
import io.freshet.plan.Replacements;
import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import io.freshet.plan.access.RoleDef;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;

/**
 * Bounds the catalog, which every controller, gateway and capture node holds whole and copies. The leader asks before it
 * logs a client's change. One that makes the catalog no bigger always passes.
 */
final class CatalogBudget {
    static final long USUAL_LIMIT_BYTES = Math.max(32 << 20, Heap.BYTES / 16);

    /** So that a full catalog still takes a new password or a rename. */
    private static final long TRIFLE_BYTES = 512;

    private static final Codec<CatalogChange> CHANGES = Codec.of(CatalogChange.class);
    private static final Codec<TableDef> TABLES = Codec.of(TableDef.class);
    private static final Codec<ViewDef> VIEWS = Codec.of(ViewDef.class);
    private static final Codec<RoleDef> ROLES = Codec.of(RoleDef.class);
    private static final Codec<IndexDef> INDEXES = Codec.of(IndexDef.class);
    private static final Codec<SourceDef> SOURCES = Codec.of(SourceDef.class);

    private final long limitBytes;

    /** The encoded size of each definition that was last measured. Versions of the catalog share most of them. */
    private IdentityHashMap<Object, Integer> sizes = new IdentityHashMap<>();

    private long reservedBytes;

    CatalogBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    SqlError refusal() {
        return new SqlError(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the definitions of all tables, views and roles may take at most " + (limitBytes >> 20) + " MiB");
    }

    /** Reserves what the changes add, until {@link #release}. The result is empty if there is no room for that. */
    OptionalLong reserve(Catalog catalog, List<CatalogChange> changes) {
        if (changes.stream().allMatch(CatalogBudget::isUpkeep)) {
            return OptionalLong.of(0);
        }
        IdentityHashMap<Object, Integer> present = new IdentityHashMap<>();
        long before = measure(catalog, present, Long.MAX_VALUE);
        sizes = present;
        long growth = Math.max(0, growth(catalog, before, changes));
        long limit = growth <= TRIFLE_BYTES ? limitBytes + limitBytes / 8 : limitBytes;
        if (growth > 0 && before + reservedBytes + growth > limit) {
            return OptionalLong.empty();
        }
        reservedBytes += growth;
        return OptionalLong.of(growth);
    }

    void release(long bytes) {
        reservedBytes -= bytes;
    }

    /** Drops, and the steps that renew a view or end its replacement, which must never be kept from their end. */
    private static boolean isUpkeep(CatalogChange change) {
        return change instanceof CatalogChange.DropView
                || change instanceof CatalogChange.DropTable
                || change.isGuard()
                || (change instanceof CatalogChange.Replacing && !(change instanceof CatalogChange.ReplaceView));
    }

    private long growth(Catalog catalog, long before, List<CatalogChange> changes) {
        try {
            return measure(catalog.apply(changes), new IdentityHashMap<>(), before + limitBytes) - before;
        } catch (SqlException _) {
            // The log will refuse them too, unless they build on a change that is still on its way.
            return changes.stream()
                    .mapToLong(change -> CHANGES.encode(change).length)
                    .sum();
        }
    }

    /** The catalog's size, or any figure past {@code enough}. A long default is encoded again in each plan that reads its table. */
    private long measure(Catalog catalog, IdentityHashMap<Object, Integer> measured, long enough) {
        long bytes = add(0, catalog.tables(), TABLES, measured, enough);
        bytes = add(bytes, catalog.runningViews(), VIEWS, measured, enough);
        bytes = add(
                bytes,
                catalog.snapshot().replacements().requests().stream()
                        .map(Replacements.Request::view)
                        .toList(),
                VIEWS,
                measured,
                enough);
        bytes = add(bytes, catalog.roles().all(), ROLES, measured, enough);
        bytes = add(bytes, catalog.indexes(), INDEXES, measured, enough);
        return add(bytes, catalog.followed(), SOURCES, measured, enough);
    }

    private <T> long add(
            long bytes, Collection<T> parts, Codec<T> codec, IdentityHashMap<Object, Integer> measured, long enough) {
        long sum = bytes;
        for (T part : parts) {
            if (sum > enough) {
                break;
            }
            Integer known = sizes.get(part);
            int size = known != null ? known : codec.encode(part).length;
            measured.put(part, size);
            sum += size;
        }
        return sum;
    }
}
