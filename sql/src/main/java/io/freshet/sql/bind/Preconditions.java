package io.freshet.sql.bind;

import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ViewDef;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What a statement's changes take for granted of the catalog that it was bound to, which may not be the one that they reach. */
final class Preconditions {
    private Preconditions() {}

    /**
     * The changes, after their guards. A drop goes by id, and would do nothing if another transaction had made its object
     * again. A view that the statement doesn't name is dropped or planned again for what its present definition reads.
     *
     * @param named the relations of the views that the statement names
     */
    static List<CatalogChange> before(List<CatalogChange> changes, Set<Long> named, Catalog catalog) {
        List<CatalogChange> guards = new ArrayList<>();
        for (CatalogChange change : changes) {
            switch (change) {
                case CatalogChange.DropTable(long id) ->
                    catalog.table(id)
                            .ifPresent(table ->
                                    guards.add(new CatalogChange.RequireNoSuccessor(id, table.source(), table.name())));
                case CatalogChange.DropIndex(long id) ->
                    catalog.indexes().stream()
                            .filter(index -> index.id() == id)
                            .forEach(index -> guards.add(
                                    new CatalogChange.RequireNoSuccessor(id, Catalog.VIEW_SCHEMA, index.name())));
                case CatalogChange.DropView(long relation) -> {
                    ViewDef view = catalog.viewOfRelation(relation).orElseThrow();
                    guards.add(
                            named.contains(relation)
                                    ? new CatalogChange.RequireNoSuccessor(relation, Catalog.VIEW_SCHEMA, view.name())
                                    : unchanged(relation, catalog));
                }
                case CatalogChange.ReplaceView(ViewDef view)
                when !named.contains(view.relation()) -> guards.add(unchanged(view.relation(), catalog));
                default -> {}
            }
        }
        return Lists.concat(guards, changes);
    }

    private static CatalogChange unchanged(long relation, Catalog catalog) {
        ViewDef view = catalog.beforeSwitch(catalog.viewOfRelation(relation).orElseThrow());
        return new CatalogChange.RequireDefinition(view.id(), view.name());
    }
}
