package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.Premise;
import io.freshet.catalog.ViewDef;
import io.freshet.sql.bind.Replanner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The materialized views that a statement plans again because it replaces a plain view or function. Another transaction may meanwhile do
 * the same to them, for something else that they use. That is no conflict: they are planned once more, from both new queries.
 */
final class Followers {
    private Followers() {}

    /** The changes, with the followers that this catalog has other plans of planned from those. */
    static List<CatalogChange> renewed(List<CatalogChange> changes, Catalog catalog, LongSupplier newIds) {
        List<CatalogChange> renewed = new ArrayList<>(changes);
        for (int at = 0; at < changes.size(); at++) {
            if (changes.get(at) instanceof CatalogChange.DefineInlined(InlinedDef used)) {
                renew(renewed, at, used, catalog, newIds);
            }
        }
        return renewed;
    }

    /** Such a statement has its premises, then the new query, and then the followers. */
    private static void renew(
            List<CatalogChange> changes, int at, InlinedDef used, Catalog catalog, LongSupplier newIds) {
        int first = at;
        while (first > 0 && changes.get(first - 1) instanceof Premise) {
            first--;
        }
        int end = at + 1;
        while (end < changes.size() && changes.get(end) instanceof CatalogChange.ReplaceView) {
            end++;
        }
        if (end == at + 1) {
            return;
        }
        List<CatalogChange> premises = changes.subList(first, at);
        Catalog before = first == 0 ? catalog : catalog.apply(List.copyOf(changes.subList(0, first)));
        List<String> stale = premises.stream()
                .filter(premise -> premise instanceof Premise.HasDefinition has && !has.holdsIn(before))
                .map(premise -> ((Premise.HasDefinition) premise).name())
                .toList();
        if (stale.isEmpty()) {
            return;
        }
        for (ViewDef planned : Replanner.usersOf(used.id(), before.apply(changes.get(at)), newIds)) {
            ViewDef present = before.viewOfRelation(planned.relation()).orElseThrow();
            for (int i = at + 1; i < end && stale.contains(present.name()); i++) {
                ViewDef asked = ((CatalogChange.ReplaceView) changes.get(i)).view();
                if (asked.relation() == present.relation()
                        && asked.isWrittenAs(present)
                        && asked.columns().equals(planned.columns())) {
                    changes.set(i, new CatalogChange.ReplaceView(planned));
                    premises.replaceAll(premise -> premise instanceof Premise.HasDefinition has
                                    && has.name().equals(present.name())
                            ? new Premise.HasDefinition(present)
                            : premise);
                }
            }
        }
    }
}
