package io.freshet.catalog;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives an object another name or schema. Nothing is computed again, since all that refers to it goes by its id. */
final class Renaming {
    private final Catalog next;
    private final FormerNames formerNames;

    /** The views that have been renamed, as they were before. */
    private final Map<Long, Original> originals = new LinkedHashMap<>();

    private record Original(
            CatalogObject view, long version, @Nullable Property naming) {}

    Renaming(Catalog next) {
        this.next = next;
        this.formerNames = new FormerNames(next);
    }

    void make(CatalogChange.Rename change) {
        CatalogObject object =
                next.object(change.object()).orElseThrow(() -> CatalogEdit.changedMeanwhile(change.name()));
        if (change.schema() == null) {
            renameSchema(object, change.name());
            return;
        }
        QualifiedName name = new QualifiedName(change.schema(), change.name());
        next.requireOwnSchema(name.schema());
        if (next.inlined(object.id()).orElse(null) instanceof InlinedDef.Function function) {
            next.requireFree(name, function.signature());
        } else {
            next.requireFree(name);
        }
        if (!name.schema().equals(object.schema())) {
            next.indexes().stream()
                    .filter(index -> index.relation() == object.id())
                    .forEach(index -> next.requireFree(new QualifiedName(name.schema(), index.name())));
        }
        rename(object, name);
    }

    /** A view that ends a batch with the name that it began with has been seen under no other, so its subscribers can still resume. */
    void settle() {
        originals.forEach((id, original) -> {
            if (next.object(id).equals(Optional.of(original.view)) && next.versionOf(id) == original.version) {
                next.properties.compute(new CatalogEntry.Key(CatalogEntry.Kind.NAMING, id), (_, _) -> original.naming);
            }
        });
    }

    private void renameSchema(CatalogObject schema, String name) {
        next.requireNoSchema(name);
        List<CatalogObject> members = next.objectsIn(schema.name());
        next.add(new SchemaDef(schema.id(), name));
        for (CatalogObject member : members) {
            QualifiedName moved = new QualifiedName(name, member.name());
            if (member.kind() != ObjectKind.FUNCTION) {
                next.requireFree(moved);
            }
            rename(member, moved);
        }
    }

    private void rename(CatalogObject object, QualifiedName name) {
        long id = object.id();
        if (object.kind() == ObjectKind.FUNCTION) {
            formerNames.leaveFunction(id, object.qualifiedName());
            formerNames.takeFunction(id, name);
        }
        next.inlined(id).ifPresent(inlined -> next.add(inlined.with(name, inlined.query())));
        next.indexes.computeIfPresent(id, (_, index) -> new IndexDef(id, name.name(), index.relation(), index.keys()));
        if (object.kind() == ObjectKind.MATERIALIZED_VIEW) {
            next.views.rename(id, name);
            next.replacements.rename(id, name);
        }
        if (object.kind() == ObjectKind.MATERIALIZED_VIEW || object.kind() == ObjectKind.VIEW) {
            originals.putIfAbsent(
                    id, new Original(object, next.versionOf(id), next.property(CatalogEntry.Kind.NAMING, id, "")));
            formerNames.leave(object.qualifiedName(), false);
            formerNames.take(id, name, false);
        }
    }
}
