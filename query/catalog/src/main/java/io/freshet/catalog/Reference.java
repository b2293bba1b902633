package io.freshet.catalog;

import io.freshet.core.Hashing;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.InheritedOrders;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a name in a view's query meant when the query was written. With these the query can be bound again after its
 * tables and columns have been renamed, retyped or added to, and still mean the same.
 *
 * @param schema a table's source. For a view it is {@code public}, and the name has any other.
 * @param columns those that the query could see, in the order of {@code *}
 * @param sqlName the {@link Upstream#sqlName} of a followed table that had this name, if it is known
 * @param lost true once it can't be told which table or columns it means, or else null
 */
public record Reference(
        String schema,
        String name,
        long relation,
        List<Column> columns,
        @Nullable String sqlName,
        @Nullable Boolean lost) {
    /**
     * One column under the name that the query knows.
     *
     * @param id its {@link TableDef#columnId}; a view's columns go by their names
     * @param needed whether the query's answer depends on it, leaving {@link InheritedOrders} aside
     */
    public record Column(String name, long id, SqlType type, boolean needed) {
        public Column with(TypeDetail.Enumeration labels) {
            return new Column(name, id, type.withDetail(labels), needed);
        }

        private boolean hasAny(Set<Long> identities) {
            return identities.contains(id)
                    || ColumnDef.labelIds(List.of(type)).stream().anyMatch(identities::contains);
        }
    }

    /** To anything but a followed table. */
    public Reference(String schema, String name, long relation, List<Column> columns) {
        this(schema, name, relation, columns, null, null);
    }

    public Reference with(long otherRelation, List<Column> otherColumns) {
        return new Reference(schema, name, otherRelation, otherColumns, sqlName, lost);
    }

    /** Lost, if it needs a table, column or label with one of these identities. */
    public Reference without(Set<Long> identities) {
        return identities.contains(relation)
                        || columns.stream()
                                .anyMatch(column -> column.needed()
                                        && (column.hasAny(identities)
                                                || identities.contains(within(relation, column.id()))))
                ? new Reference(schema, name, relation, columns, sqlName, true)
                : this;
    }

    /** An identity for a column whose id tells it only from the others of its table. */
    public static long within(long relation, long columnId) {
        return Hashing.combine(~relation, columnId);
    }

    /** No longer lost: it means whatever has its names now. */
    public Reference reattached() {
        return new Reference(schema, name, relation, columns, sqlName, null);
    }

    /** The same for a query that is not planned again. It keeps no identity that the table lacks, or it would be lost once more. */
    public Reference reattachedTo(TableDef table, Catalog catalog) {
        Reference found = reattached().foundIn(table, catalog);
        return found.with(
                found.relation,
                found.columns.stream()
                        .map(column -> {
                            int field = found.fieldOf(column, table, catalog);
                            return field >= 0
                                            && column.type().scalar().detail() instanceof TypeDetail.Enumeration written
                                            && table.visibleColumns()
                                                            .get(field)
                                                            .type()
                                                            .scalar()
                                                            .detail()
                                                    instanceof TypeDetail.Enumeration now
                                    ? column.with(written.carriedTo(now, now))
                                    : column;
                        })
                        .toList());
    }

    public boolean isOfView() {
        return schema.equals(Catalog.PUBLIC);
    }

    public boolean isCalled(QualifiedName other) {
        return isOfView() ? name.equals(other.toString()) : schema.equals(other.schema()) && name.equals(other.name());
    }

    /** The table that it meant, or that stands for it in another database. If that is gone, whichever has the name. */
    public Optional<TableDef> tableIn(Catalog catalog) {
        return catalog.tableOfRelation(relation)
                .or(() -> catalog.followed(schema).stream()
                        .flatMap(_ -> catalog.tablesOf(schema).stream())
                        .filter(this::isSucceededBy)
                        .findFirst())
                .or(() -> catalog.table(schema, name));
    }

    private boolean isSucceededBy(TableDef table) {
        return table.upstream() != null && table.upstream().namesakes().contains(relation);
    }

    /** Which of the table's visible columns one of the query's is, or -1. */
    public int fieldOf(Column column, TableDef table, Catalog catalog) {
        boolean same = catalog.relationOf(table) == relation || isSucceededBy(table);
        List<Long> ids = table.visiblePlaces().stream().map(table::columnId).toList();
        int field = same ? ids.indexOf(column.id()) : -1;
        // Only PostgreSQL can drop a column that a query needs, and put another in its place.
        if (field >= 0 || (same && catalog.followed(schema).isEmpty())) {
            return field;
        }
        int namesake = ColumnDef.indexOf(table.visibleColumns(), column.name());
        boolean taken = same && namesake >= 0 && columns.stream().anyMatch(other -> other.id() == ids.get(namesake));
        return taken ? -1 : namesake;
    }

    /** Now that it has been found to mean this table. */
    public Reference foundIn(TableDef table, Catalog catalog) {
        List<Column> found = new ArrayList<>();
        for (Column column : columns) {
            int field = fieldOf(column, table, catalog);
            found.add(
                    field < 0
                            ? column
                            : new Column(
                                    column.name(),
                                    table.columnId(table.visiblePlaces().get(field)),
                                    typeAsKnown(
                                            column.type(),
                                            table.visibleColumns().get(field).type()),
                                    column.needed()));
        }
        return new Reference(
                schema,
                name,
                catalog.relationOf(table),
                found,
                table.name().equals(name) ? table.sqlName() : sqlName,
                lost);
    }

    /** The query's labels are those of the first version that it saw of the column's present enum. */
    private static SqlType typeAsKnown(SqlType written, SqlType now) {
        return written.scalar().detail() instanceof TypeDetail.Enumeration known
                        && known.isVersionOf(now.scalar().detail())
                ? written
                : now;
    }

    /** Those of a plan that is as the binder made it. */
    public static List<Reference> of(Plan plan) {
        List<Reference> references = new ArrayList<>();
        ColumnUse.ofScans(plan).forEach((leaf, needed) -> {
            if (leaf instanceof Plan.TableScan(TableDef table)) {
                List<Column> columns = table.visiblePlaces().stream()
                        .map(place -> column(table.columns().get(place), table.columnId(place), needed.get(place)))
                        .toList();
                references.add(
                        new Reference(table.source(), table.name(), table.relation(), columns, table.sqlName(), null));
            } else if (leaf instanceof Plan.ViewScan view) {
                List<Column> columns = IntStream.range(0, view.columns().size())
                        .mapToObj(place -> column(view.columns().get(place), 0, needed.get(place)))
                        .toList();
                references.add(new Reference(Catalog.PUBLIC, view.name(), view.relation(), columns));
            }
        });
        return references;
    }

    private static Column column(ColumnDef column, long id, boolean needed) {
        return new Column(column.name(), id, column.type(), needed);
    }
}
