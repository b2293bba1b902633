package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogEntry;
import io.freshet.catalog.Premise;
import io.freshet.catalog.Property;
import io.freshet.core.Heap;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Codec;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Bounds the catalog, which every controller, gateway and capture node holds whole and copies. The leader asks before it
 * logs a client's change. One that makes the catalog no bigger always passes.
 */
final class CatalogBudget {
    static final long USUAL_LIMIT_BYTES = Math.max(32 << 20, Heap.BYTES / 16);

    /** So that a full catalog still takes a new password or a rename. */
    private static final long TRIFLE_BYTES = 512;

    private static final Codec<CatalogEntry> ENTRIES = Codec.of(CatalogEntry.class);

    private record Measured(CatalogEntry entry, int bytes) {}

    private final long limitBytes;

    /** The entries of the catalog that was last measured. Versions share most of them. */
    private Map<CatalogEntry.Key, Measured> sizes = Map.of();

    CatalogBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Fails with 54000 if there is no room for the catalog that the changes have made. */
    void check(Catalog before, List<CatalogChange> changes, Catalog after) {
        if (changes.stream().allMatch(CatalogBudget::isUpkeep)) {
            return;
        }
        Map<CatalogEntry.Key, Measured> present = new HashMap<>();
        long bytes = measure(before, present, Long.MAX_VALUE);
        sizes = present;
        long growth = measure(after, new HashMap<>(), bytes + limitBytes) - bytes;
        long limit = growth <= TRIFLE_BYTES ? limitBytes + limitBytes / 8 : limitBytes;
        if (growth > 0 && bytes + growth > limit) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the definitions of all tables, views and roles may take at most " + (limitBytes >> 20) + " MiB");
        }
    }

    /** Drops, stops, and the steps that renew a view or end its replacement, which must never be kept from their end. */
    private static boolean isUpkeep(CatalogChange change) {
        return change instanceof CatalogChange.DropView
                || change instanceof CatalogChange.KeepDropped
                || change instanceof CatalogChange.DropTable
                || change instanceof CatalogChange.PlaceBirths
                || change.endedSink().isPresent()
                || change instanceof Premise
                || (change instanceof CatalogChange.Replacing && !(change instanceof CatalogChange.ReplaceView));
    }

    /** The catalog's size, or any figure past {@code enough}. A long default is encoded again in each plan that reads its table. */
    private long measure(Catalog catalog, Map<CatalogEntry.Key, Measured> measured, long enough) {
        long sum = 0;
        for (Iterator<CatalogEntry> entries = catalog.entries().iterator(); sum <= enough && entries.hasNext(); ) {
            CatalogEntry entry = entries.next();
            Measured known = sizes.get(entry.key());
            int bytes = known != null && known.entry.equals(entry) ? known.bytes : ENTRIES.encode(entry).length;
            measured.put(entry.key(), new Measured(entry, bytes));
            // There is only one, and a drop may add it.
            sum += entry instanceof Property.NamesVersion ? 0 : bytes;
        }
        return sum;
    }
}
