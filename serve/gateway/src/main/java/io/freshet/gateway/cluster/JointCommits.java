package io.freshet.gateway.cluster;

import io.freshet.core.Frontier;
import io.freshet.plan.Catalog;
import io.freshet.plan.TableDef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which transactions that changed both the catalog and rows are known to have landed at their source, which comes second. */
public final class JointCommits {
    private Map<Long, Long> landed = Map.of();
    private long version = -1;
    private List<TableDef> joint = List.of();

    /** For each table's id, the number of such a transaction. The map never changes. */
    public Map<Long, Long> landed() {
        return landed;
    }

    /** The tables whose rows a moment may lack, if that was asked for when only these had landed. */
    public List<TableDef> inDoubt(Catalog catalog, Frontier moment, Map<Long, Long> before) {
        if (version != catalog.version()) {
            version = catalog.version();
            joint = catalog.tables().stream()
                    .filter(table -> table.notes().joint() != 0)
                    .toList();
        }
        return joint.stream()
                .filter(table -> moment.has(table.source())
                        && before.getOrDefault(table.id(), 0L) != table.notes().joint())
                .toList();
    }

    /** Call it once the source has heard of this definition. */
    public void noteLanded(TableDef table) {
        Map<Long, Long> next = new HashMap<>(landed);
        next.keySet().retainAll(joint.stream().map(TableDef::id).toList());
        next.put(table.id(), table.notes().joint());
        landed = next;
    }
}
