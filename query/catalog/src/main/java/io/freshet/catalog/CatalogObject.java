package io.freshet.catalog;

import io.freshet.core.Check;
import io.freshet.expr.function.Identifiers;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What every object has, whatever its definition.
 *
 * @param schema null for one that is in none
 */
public record CatalogObject(
        long id, ObjectKind kind, @Nullable String schema, String name) {
    /** The only database. What belongs to the whole catalog is filed under it. */
    public static final CatalogObject DATABASE = new CatalogObject(-1, ObjectKind.DATABASE, null, "freshet");

    private CatalogObject(long id, ObjectKind kind, QualifiedName name) {
        this(id, kind, name.schema(), name.name());
    }

    static Optional<CatalogObject> find(long id, Catalog catalog) {
        return catalog.viewOfRelation(id)
                .map(view -> new CatalogObject(id, ObjectKind.MATERIALIZED_VIEW, view.qualifiedName()))
                .or(() -> catalog.tableOfRelation(id)
                        .map(table -> new CatalogObject(id, ObjectKind.TABLE, table.source(), table.name())))
                .or(() -> catalog.inlined(id)
                        .map(each -> new CatalogObject(
                                id,
                                each instanceof InlinedDef.PlainView ? ObjectKind.VIEW : ObjectKind.FUNCTION,
                                each.name())))
                .or(() -> Optional.ofNullable(catalog.indexes.get(id))
                        .map(index -> new CatalogObject(id, ObjectKind.INDEX, catalog.nameOf(index))))
                .or(() -> catalog.sink(id).map(sink -> new CatalogObject(id, ObjectKind.SINK, null, sink.name())))
                .or(() -> Optional.of(DATABASE).filter(database -> database.id == id))
                .or(() -> catalog.schemas().stream()
                        .filter(name -> catalog.schemaNamed(name).equals(Optional.of(id)))
                        .findFirst()
                        .map(name -> new CatalogObject(
                                id,
                                catalog.followed(name).isPresent() ? ObjectKind.SOURCE : ObjectKind.SCHEMA,
                                null,
                                name)))
                .or(() -> catalog.roles()
                        .find(id)
                        .map(role -> new CatalogObject(id, ObjectKind.ROLE, null, role.name())));
    }

    public QualifiedName qualifiedName() {
        return new QualifiedName(Check.notNull(schema, "the schema"), name);
    }

    /** Its full name, as SQL. */
    public String quoted() {
        return schema == null ? Identifiers.quote(name) : qualifiedName().quoted();
    }

    @Override
    public String toString() {
        return kind + " " + (schema == null ? name : qualifiedName().toString());
    }
}
