package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.Wording;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.PostgresCatalog;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Name;
import io.freshet.sql.bound.Effect;
import io.freshet.sql.bound.ResultOrigin;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks up tables, views and system relations. Those of {@code pg_catalog} come before the search path. */
final class Relations {
    static final String SYSTEM_SCHEMA = "pg_catalog";

    private final Context context;
    private final Catalog catalog;

    Relations(Context context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    Input scan(Name name, boolean only, Wording.Use use) {
        List<String> schemas = new Names(context).schemasFor(name);
        if (context.references != null) {
            QualifiedName meant = new QualifiedName(schemas.getFirst(), name.name());
            Optional<Input> known = context.references.scan(meant, only);
            if (known.isPresent()) {
                context.text.mention(
                        name,
                        use,
                        meant,
                        context.text
                                .meaningOf(name)
                                .map(Wording.Mention::inlined)
                                .orElse(null));
                return known.get();
            }
        }
        for (String schema : name.schema() == null && !schemas.contains(SYSTEM_SCHEMA)
                ? Lists.concat(List.of(SYSTEM_SCHEMA), schemas)
                : schemas) {
            QualifiedName full = new QualifiedName(schema, name.name());
            Optional<List<ColumnDef>> system = context.environment.system().relation(schema, name.name());
            if (system.isPresent()) {
                context.requireSession(name.toString());
                context.effects.add(Effect.READS_CATALOG);

                context.text.mention(name, use, full, null);
                Plan scan = new Plan.SystemScan(schema, name.name(), List.of(), ColumnDef.types(system.get()));
                Input rows = input(schema, name.name(), scan, system.get());
                context.environment
                        .system()
                        .oidOf(schema, name.name())
                        .ifPresent(oid ->
                                context.tableOids.put(rows.rel().columns().getFirst(), oid));
                return rows;
            }
            CatalogObject found = Catalog.SYSTEM_SCHEMAS.contains(schema)
                    ? null
                    : new Names(context).relation(full).orElse(null);
            if (found != null) {
                context.text.mention(name, use, full, found.kind() == ObjectKind.VIEW ? found.id() : null);
                // The plan may turn out not to scan it, and may be kept for other roles.
                context.needs.add(new Need(Privilege.SELECT, found.id()));
                Input rows = scan(permitted(found), only);
                long oid = context.environment.system().oidOf(catalog, found.id());
                for (int place = 0; place < rows.rel().columns().size(); place++) {
                    context.origins.put(rows.rel().columns().get(place), new ResultOrigin(oid, place + 1));
                }
                return rows;
            }
        }
        if (PostgresCatalog.hasRelation(Objects.requireNonNullElse(name.schema(), SYSTEM_SCHEMA), name.name())) {
            throw SqlException.unsupported("the system relation " + name);
        }
        throw missing(name);
    }

    private Input scan(CatalogObject relation, boolean only) {
        return switch (relation.kind()) {
            case TABLE -> scan(tableOf(relation), only);
            case MATERIALIZED_VIEW -> scan(catalog.viewOfRelation(relation.id()).orElseThrow());
            case VIEW ->
                new PlainViews(context).scan((InlinedDef.PlainView)
                        catalog.inlined(relation.id()).orElseThrow());
            default -> throw Names.wrongKind(relation, ObjectKind.TABLE);
        };
    }

    Input scan(ViewDef view) {
        note(view.scan(), view.scan());
        return readFrom(
                view.sources(),
                view.plan(),
                input(view.qualifiedName().schema(), view.qualifiedName().name(), view.scan(), view.columns()));
    }

    Input scan(TableDef table) {
        return scan(table, true);
    }

    Input scan(TableDef table, boolean only) {
        return readFrom(List.of(table.source()), new Plan.TableScan(table), rowsOf(table, only));
    }

    /** @param rows the relation's scan, with those of its children */
    private void note(Plan scan, Plan rows) {
        context.scanned.addAll(rows.scannedIds());
        context.text.name(scan);
    }

    Input readFrom(List<String> sources, Plan definition, Input rows) {
        context.databases.read(sources);
        if (context.tracesOrigins) {
            List<Set<String>> origins = new ColumnSources(catalog).of(definition);
            for (int place = 0; place < origins.size(); place++) {
                context.ids.giveDefault(
                        rows.rel().columns().get(place), context.databases.originOf(origins.get(place)));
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
        note(new Plan.TableScan(table), rows);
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
        context.transcript.table(table, fields);
        List<List<Expr>> keys =
                alone ? Lists.map(table.groupingKeys(), key -> Lists.map(key, rel.columns()::get)) : List.of();
        return new Input(rel, Namespace.of(new Namespace.Range(table.source(), table.name(), fields, keys)));
    }

    Input input(@Nullable String schema, String name, Plan scan, List<ColumnDef> columns) {
        Rel rel = Rel.scan(scan, columns, context.ids);
        List<Field> fields = Field.zip(Lists.map(columns, ColumnDef::name), rel.columns());
        return new Input(rel, Namespace.of(new Namespace.Range(schema, name, fields, List.of())));
    }

    Optional<TableDef> findTable(Name name) {
        return new Names(context)
                .relation(name)
                .filter(found -> found.kind() == ObjectKind.TABLE)
                .map(this::permitted)
                .map(this::tableOf);
    }

    /** A table, a view or an index. */
    CatalogObject relation(Name name) {
        return permitted(new Names(context).relation(name).orElseThrow(() -> missing(name)));
    }

    private CatalogObject relation(Name name, ObjectKind kind) {
        CatalogObject found = relation(name);
        if (found.kind() != kind) {
            throw Names.wrongKind(found, kind);
        }
        return found;
    }

    TableDef table(Name name) {
        return tableOf(relation(name, ObjectKind.TABLE));
    }

    ViewDef view(Name name) {
        return catalog.viewOfRelation(
                        relation(name, ObjectKind.MATERIALIZED_VIEW).id())
                .orElseThrow();
    }

    private TableDef tableOf(CatalogObject found) {
        TableDef table =
                catalog.table(found.qualifiedName().schema(), found.name()).orElseThrow();
        context.namedTables.put(table.id(), table);
        return table;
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

    private CatalogObject permitted(CatalogObject relation) {
        if (!context.environment.mayName(relation.id())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied for " + relation.kind() + " " + relation.name());
        }
        return relation;
    }

    private SqlException missing(Name name) {
        String hint = catalog.sources().stream()
                .flatMap(source -> catalog.table(source, name.name()).stream())
                .filter(table -> context.environment.mayName(table.id()))
                .map(table -> "There is a table " + table.qualifiedName() + ".")
                .findFirst()
                .orElse(null);
        return new SqlError(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", hint).toException();
    }
}
