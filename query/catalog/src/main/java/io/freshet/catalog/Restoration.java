package io.freshet.catalog;

import io.freshet.catalog.access.RoleChange;
import io.freshet.core.SqlException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a new history's catalog the objects of a backup, as they were. It follows no rule of SQL: they stood together once, in whatever order and
 * by whatever rules they came to, and one refusal would cost all of the backup's rows.
 */
public final class Restoration {
    private Restoration() {}

    /** The catalog's next version. An object that it has already is put in its own place, so a retry is harmless. */
    public static Catalog apply(Catalog before, List<CatalogChange> changes) {
        Map<CatalogEntry.Key, CatalogEntry> entries = new LinkedHashMap<>();
        before.entries().forEach(entry -> entries.put(entry.key(), entry));
        List<RoleChange> roleChanges = new ArrayList<>();
        for (CatalogChange change : changes) {
            if (change instanceof CatalogChange.ChangeRole(RoleChange role)) {
                roleChanges.add(role);
            } else {
                CatalogEntry entry = entryOf(change);
                entries.put(entry.key(), entry);
            }
        }
        Catalog next = Catalog.of(new Catalog.Snapshot(before.version() + 1, List.copyOf(entries.values())));
        next.roles = next.roles.apply(roleChanges, next::has);
        return next;
    }

    private static CatalogEntry entryOf(CatalogChange change) {
        return switch (change) {
            case CatalogChange.CreateSource create -> new CatalogEntry.Followed(create.source(), 0);
            case CatalogChange.AlterSource alter -> new CatalogEntry.Followed(alter.source(), 0);
            case CatalogChange.CreateSchema create -> new CatalogEntry.Schema(create.schema());
            case CatalogChange.CreateTable create -> new CatalogEntry.Table(create.table());
            case CatalogChange.CreateView create -> new CatalogEntry.View(CatalogEntry.Kind.VIEW, create.view());
            case CatalogChange.DefineInlined define -> new CatalogEntry.Inlined(define.definition());
            case CatalogChange.CreateIndex create -> new CatalogEntry.Index(create.index());
            case CatalogChange.CreateSink create -> new CatalogEntry.Sink(create.sink());
            case CatalogChange.SetProperty set -> set.property();
            default -> throw SqlException.unsupported(change.getClass().getSimpleName() + " in a restore");
        };
    }
}
