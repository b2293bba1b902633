package io.freshet.sql.bind;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.PostgresCatalog;
import io.freshet.plan.Catalog;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.Premise;
import io.freshet.plan.QualifiedName;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import io.freshet.sql.ast.Name;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks up tables, views and system relations. A name without a schema is a system relation's or a view's. */
final class Relations {
    static final String SYSTEM_SCHEMA = "pg_catalog";

    private final Context context;
    private final Catalog catalog;

    Relations(Context context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    Input scan(Name name, boolean only) {
        Optional<Input> known = context.references == null ? Optional.empty() : context.references.scan(name, only);
        if (known.isPresent()) {
            return known.get();
        }
        String schema = Objects.requireNonNullElse(name.schema(), SYSTEM_SCHEMA);
        Optional<List<ColumnDef>> system = context.environment.system().relation(schema, name.name());
        if (system.isPresent()) {
            context.requireSession(name.toString());
            context.systemColumns.addAll(PostgresCatalog.columnsOf(schema, name.name()));
            Plan scan = new Plan.SystemScan(schema, name.name(), List.of(), ColumnDef.types(system.get()));
            return input(schema, name.name(), scan, system.get());
        }
        if (PostgresCatalog.hasRelation(schema, name.name()) && findView(name).isEmpty()) {
            throw SqlException.unsupported("the system relation " + name);
        }
        return findView(name).map(this::scan).orElseGet(() -> scan(table(name), only));
    }

    Input scan(ViewDef view) {
        return readFrom(view.sources(), view.plan(), input(Catalog.PUBLIC, view.name(), view.scan(), view.columns()));
    }

    Input scan(TableDef table) {
        return scan(table, true);
    }

    Input scan(TableDef table, boolean only) {
        return readFrom(List.of(table.source()), new Plan.TableScan(table), rowsOf(table, only));
    }

    private Input readFrom(List<String> sources, Plan definition, Input rows) {
        context.databases.read(sources);
        if (context.tracesOrigins) {
            List<Set<String>> origins = new ColumnSources(catalog).of(definition);
            for (int place = 0; place < origins.size(); place++) {
                context.ids.giveDefault(
                        rows.rel().columns().get(place), context.databases.defaultOf(origins.get(place)));
            }
        }
        return rows;
    }

    /** A table that is only written, and so lends the statement nothing of its database. */
    Input target(TableDef table) {
        return rowsOf(table, true);
    }

    private Input rowsOf(TableDef table, boolean only) {
        Plan rows = only ? Inheritance.scanOnly(table) : Inheritance.scan(table, catalog);
        // A child's rows need not keep to its parent's key.
        boolean alone = rows instanceof Plan.TableScan;
        List<ColumnDef> columns = IntStream.range(0, table.columns().size())
                .mapToObj(place ->
                        new ColumnDef("", table.columns().get(place).type(), alone && table.neverNull(place), null))
                .toList();
        Rel rel = Rel.scan(rows, columns, context.ids);
        List<Field> fields = Lists.map(
                table.visiblePlaces(),
                place -> new Field(
                        table.columns().get(place).name(), rel.columns().get(place)));
        List<List<Expr>> keys =
                alone ? Lists.map(table.groupingKeys(), key -> Lists.map(key, rel.columns()::get)) : List.of();
        return new Input(rel, Namespace.of(new Namespace.Range(table.source(), table.name(), fields, keys)));
    }

    Input input(@Nullable String schema, String name, Plan scan, List<ColumnDef> columns) {
        Rel rel = Rel.scan(scan, columns, context.ids);
        List<Field> fields = Field.zip(Lists.map(columns, ColumnDef::name), rel.columns());
        return new Input(rel, Namespace.of(new Namespace.Range(schema, name, fields, List.of())));
    }

    /** Whether a table, view or index has the name. PostgreSQL's names are no premises, since definitions follow its tables through renamings. */
    boolean lookUp(Name name) {
        QualifiedName full = new QualifiedName(Objects.requireNonNullElse(name.schema(), Catalog.PUBLIC), name.name());
        Long found = catalog.relationNamed(full).orElse(null);
        if (catalog.followed(full.schema()).isEmpty()) {
            context.premises.add(new Premise.NameMeans(full, found));
        }
        return found != null;
    }

    Optional<ViewDef> findView(Name name) {
        return lookUp(name) && isInViewSchema(name)
                ? catalog.view(name.name()).map(view -> permitted(view, view.id(), "materialized view " + view.name()))
                : Optional.empty();
    }

    Optional<TableDef> findTable(Name name) {
        Optional<TableDef> found = name.schema() == null || !lookUp(name)
                ? Optional.empty()
                : catalog.table(name.schema(), name.name())
                        .map(table -> permitted(table, table.id(), "table " + table.name()));
        found.ifPresent(table -> context.namedTables.put(table.id(), table));
        return found;
    }

    TableDef table(Name name) {
        return findTable(name).orElseThrow(() -> findView(name).isPresent() ? wrongKind(name, "table") : missing(name));
    }

    ViewDef view(Name name) {
        return findView(name)
                .orElseThrow(() -> findTable(name).isPresent() ? wrongKind(name, "materialized view") : missing(name));
    }

    static boolean isInViewSchema(Name name) {
        return name.schema() == null || name.schema().equals(Catalog.PUBLIC);
    }

    /** The places of the named columns, or with no names of all the table's. */
    static List<Integer> columns(TableDef table, List<String> names) {
        if (names.isEmpty()) {
            return table.visiblePlaces();
        }
        requireDistinct(names);
        return Lists.map(names, name -> column(table, name));
    }

    static int column(TableDef table, String name) {
        int place = ColumnDef.indexOf(table.columns(), name);
        if (place < 0 || table.dropped().contains(place)) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"" + name + "\" of relation \"" + table.name() + "\" does not exist");
        }
        return place;
    }

    static void requireDistinct(List<String> columns) {
        Set<String> seen = new HashSet<>();
        for (String name : columns) {
            if (!seen.add(name)) {
                throw new SqlException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
            }
        }
    }

    private <T> T permitted(T relation, long id, String description) {
        if (!context.environment.mayName().test(id)) {
            throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + description);
        }
        return relation;
    }

    private static SqlException wrongKind(Name name, String wanted) {
        return new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is not a " + wanted);
    }

    private SqlException missing(Name name) {
        String hint = catalog.sources().stream()
                .flatMap(source -> catalog.table(source, name.name()).stream())
                .filter(table -> context.environment.mayName().test(table.id()))
                .map(table -> "There is a table " + table.qualifiedName() + ".")
                .findFirst()
                .orElse(null);
        return new SqlError(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", hint).toException();
    }
}
