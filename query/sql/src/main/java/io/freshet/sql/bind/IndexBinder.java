package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.IndexDef;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.QualifiedName;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Binds CREATE INDEX. */
final class IndexBinder {
    private static final int MAX_KEYS = 32;

    /** A name has 63 bytes at most, and a chosen one needs room for its ending. */
    private static final int MAX_STEM_BYTES = 55;

    private final Catalog catalog;
    private final Names names;
    private final Relations relations;
    private final DefinitionBinder definitions;

    IndexBinder(Context context) {
        this.catalog = context.catalog();
        this.names = new Names(context);
        this.relations = new Relations(context);
        this.definitions = new DefinitionBinder(context);
    }

    Bound create(Statement.CreateIndex create) {
        String tag = "CREATE INDEX";
        CatalogObject relation = relations.relation(create.view());
        if (relation.kind() != ObjectKind.MATERIALIZED_VIEW && relation.kind() != ObjectKind.TABLE) {
            throw Names.wrongKind(relation, ObjectKind.MATERIALIZED_VIEW);
        }
        if (catalog.followed(relation.qualifiedName().schema()).isPresent()) {
            throw SqlException.unsupported("CREATE INDEX on a table of a followed source");
        }
        names.requireOwner(relation);
        QualifiedName on = relation.qualifiedName();
        if (create.keys().size() > MAX_KEYS) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "cannot use more than " + MAX_KEYS + " columns in an index");
        }
        create.keys().forEach(key -> check(key.column(), catalog.columnsOf(relation.id())));
        // An index holds whole rows anyway.
        create.included().forEach(column -> find(column, catalog.columnsOf(relation.id())));
        String name = create.name() == null ? chooseName(on, create.keys()) : create.name();
        if (create.ifNotExists() && isTaken(on, name)) {
            return DefinitionBinder.skip(tag, "relation \"" + name + "\" already exists");
        }
        IndexDef index = new IndexDef(definitions.newId(), name, relation.id(), create.keys());
        return definitions.define(tag, List.of(new CatalogChange.CreateIndex(index)), List.of());
    }

    private static ColumnDef find(String column, List<ColumnDef> columns) {
        int place = ColumnDef.indexOf(columns, column);
        if (place < 0) {
            throw new SqlException(SqlState.UNDEFINED_COLUMN, "column \"" + column + "\" does not exist");
        }
        return columns.get(place);
    }

    private static void check(String column, List<ColumnDef> columns) {
        SqlType type = find(column, columns).type();
        if (!type.isComparable()) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT, "data type " + type + " has no order, and cannot be indexed");
        }
    }

    /** As PostgreSQL does: {@code view_a_b_idx}, with a number if that is taken. */
    private String chooseName(QualifiedName on, List<IndexDef.Key> keys) {
        String stem = on.name() + "_" + String.join("_", Lists.map(keys, IndexDef.Key::column));
        while (stem.getBytes(StandardCharsets.UTF_8).length > MAX_STEM_BYTES) {
            stem = stem.substring(0, stem.offsetByCodePoints(stem.length(), -1));
        }
        String name = stem + "_idx";
        for (int number = 1; isTaken(on, name); number++) {
            name = stem + "_idx" + number;
        }
        return name;
    }

    private boolean isTaken(QualifiedName on, String name) {
        return names.relation(new QualifiedName(on.schema(), name)).isPresent();
    }
}
