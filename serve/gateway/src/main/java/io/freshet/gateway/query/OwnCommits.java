package io.freshet.gateway.query;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;

/**
 * Where a session last changed each table. Its transactions decide what to write by what they read, so their views must hold those
 * commits. This goes by table, so that a view waits for no commit that can't change it.
 */
public final class OwnCommits {
    private static final int FEWEST_TO_PRUNE = 256;

    private final Long2LongMap positions = new Long2LongOpenHashMap(0);
    private int pruneAt = FEWEST_TO_PRUNE;

    public void add(long tableId, long position, Catalog catalog) {
        if (positions.size() >= pruneAt) {
            positions.keySet().removeIf((long id) -> catalog.table(id).isEmpty());
            pruneAt = Math.max(FEWEST_TO_PRUNE, 2 * positions.size());
        }
        positions.put(tableId, position);
    }

    boolean isEmpty() {
        return positions.isEmpty();
    }

    /** The least frontier that holds every commit to the tables behind a plan. */
    public Frontier to(Plan plan, Catalog catalog) {
        if (isEmpty()) {
            return Frontier.EMPTY;
        }
        List<ViewDef> views = plan.find(Plan.ViewScan.class).stream()
                .flatMap(scan -> catalog.view(scan.viewId()).stream())
                .toList();
        List<TableDef> tables = plan.find(Plan.TableScan.class).stream()
                .map(Plan.TableScan::table)
                .toList();
        return to(new Origins(catalog, views, tables).allTables().toList());
    }

    /** The least frontier that holds every commit to these tables. */
    Frontier to(List<TableDef> tables) {
        Frontier least = Frontier.EMPTY;
        for (TableDef table : tables) {
            if (positions.containsKey(table.id())) {
                least = least.join(Frontier.of(table.source(), positions.get(table.id())));
            }
        }
        return least;
    }
}
