package io.freshet.gateway.limit;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Privilege;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Whose writers a view may slow. A role that can only read a table must not be able to hold up its writers by defining a costly view. */
public final class SlowedTables {
    private static final List<Privilege> WRITES = List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);

    private SlowedTables() {}

    /** The ids of the tables under a view that its owner may write. */
    public static Set<Long> of(ViewDef view, Catalog catalog) {
        long owner = catalog.rights().ownerOf(view.relation());
        return catalog.withDependencies(List.of(view)).stream()
                .flatMap(each -> each.plan().find(Plan.TableScan.class).stream())
                .map(Plan.TableScan::table)
                .filter(table -> view.needsConsent() == null || mayWrite(owner, table, catalog))
                .map(TableDef::id)
                .collect(Collectors.toSet());
    }

    private static boolean mayWrite(long role, TableDef table, Catalog catalog) {
        return catalog.roles().isSuperuser(role)
                || WRITES.stream()
                        .anyMatch(privilege -> catalog.rights().allows(role, privilege, catalog.relationOf(table)));
    }
}
