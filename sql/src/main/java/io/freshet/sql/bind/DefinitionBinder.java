package io.freshet.sql.bind;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collated;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.Premise;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.syntax.Parser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;

/** Binds CREATE and DROP to changes of the catalog. */
final class DefinitionBinder {
    private final Context context;
    private final Catalog catalog;
    private final Relations relations;

    DefinitionBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
        this.relations = new Relations(context);
    }

    Bound createTable(Statement.CreateTable create) {
        String tag = "CREATE TABLE";
        Name name = create.name();
        String source = name.schema();
        if (source == null || Relations.isInViewSchema(name)) {
            throw new SqlException(
                    SqlState.INVALID_SCHEMA_NAME,
                    "a table must be created in the schema of a source: " + String.join(", ", catalog.sources()));
        }
        if (create.ifNotExists() && relations.findTable(name).isPresent()) {
            return skip(tag, "relation \"" + name.name() + "\" already exists");
        }
        if (create.columns().size() > Parser.MAX_COLUMNS) {
            throw Parser.tooManyColumns("a table");
        }
        List<String> names = Lists.map(create.columns(), Statement.Column::name);
        Relations.requireDistinct(names);
        List<String> key = primaryKey(create, names);
        context.storeIn("a default");
        List<ColumnDef> columns = Lists.map(create.columns(), column -> column(column, key.contains(column.name())));
        TableDef table = new TableDef(newId(), source, name.name(), columns, Lists.map(key, names::indexOf));
        String keyName = create.primaryKeys().getFirst().name();
        return define(
                tag,
                List.of(new CatalogChange.CreateTable(keyName == null ? table : table.withKeyName(keyName))),
                List.of());
    }

    private static List<String> primaryKey(Statement.CreateTable create, List<String> columns) {
        if (create.primaryKeys().isEmpty()) {
            throw SqlException.unsupported("a table without a primary key");
        }
        if (create.primaryKeys().size() > 1) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"" + create.name().name() + "\" are not allowed");
        }
        List<String> key = create.primaryKeys().getFirst().columns();
        Relations.requireDistinct(key);
        for (String name : key) {
            if (!columns.contains(name)) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" named in key does not exist");
            }
        }
        return key;
    }

    ColumnDef column(Statement.Column column, boolean inKey) {
        SqlType type = column.type().resolve();
        if (column.collation() != null) {
            SqlType collated =
                    context.collate(Exprs.nullOf(type), column.collation()).type();
            type = column.collation().equals("default")
                    ? type
                    : type.with(new Collated(collated.collation(), Collated.Strength.IMPLICIT));
        }
        if (type.kind() == TypeKind.UNKNOWN) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION, "column \"" + column.name() + "\" has pseudo-type unknown");
        }
        if (inKey && !type.isComparable()) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "data type " + type + " cannot be part of a primary key");
        }
        Expr defaultValue = null;
        if (column.defaultValue() != null) {
            Expr value = new ExpressionBinder(context, Scope.root(Clause.DEFAULT)).bind(column.defaultValue());
            defaultValue = context.resolver.assign(value, type, column.name());
        }
        return new ColumnDef(column.name(), type, inKey || column.notNull(), defaultValue);
    }

    Bound createView(Statement.CreateView create) {
        String tag = "CREATE MATERIALIZED VIEW";
        ViewDef view = view(create);
        if (create.ifNotExists() && relations.findView(create.name()).isPresent()) {
            return skip(tag, "relation \"" + view.name() + "\" already exists");
        }
        if (view.relation() == view.id()) {
            return define(tag, List.of(new CatalogChange.CreateView(view)), List.of());
        }
        List<ViewDef> readers = Replanner.readersOfWholeRows(catalog, view, context.environment.newIds());
        return define(
                tag,
                Lists.concat(List.of(new CatalogChange.ReplaceView(view)), Lists.map(readers, this::replanning)),
                List.of());
    }

    /** The change that gives a view a plan which was made from its present one. */
    CatalogChange replanning(ViewDef planned) {
        context.premises.add(new Premise.HasDefinition(
                catalog.beforeSwitch(catalog.viewOfRelation(planned.relation()).orElseThrow())));
        return new CatalogChange.ReplaceView(planned);
    }

    ViewDef view(Statement.CreateView create) {
        Name name = create.name();
        if (!Relations.isInViewSchema(name)) {
            throw catalog.sources().contains(name.schema())
                    ? SqlException.unsupported("a view outside the schema public")
                    : new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name.schema() + "\" does not exist");
        }
        context.storeIn("a view");
        Selection query = new QueryBinder(context).bind(create.query(), Scope.root(Clause.FROM));

        if (create.columns().size() > query.fields().size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
        }
        Rel rel = query.toRel(context);
        List<Field> fields =
                Field.rename(Field.zip(Field.names(query.fields()), rel.columns()), create.columns(), name.name());
        Relations.requireDistinct(Field.names(fields));
        // None is marked NOT NULL: the views that read this one must stay right when it is replaced.
        List<ColumnDef> columns = Lists.map(fields, Field::toColumn);
        Plan plan = FailingConstants.checked(rel.toPlan(), catalog);
        long id = newId();
        ViewDef replaced = create.orReplace() ? relations.findView(name).orElse(null) : null;
        ViewDef view = new ViewDef(
                id,
                name.name(),
                create.text(),
                columns,
                plan,
                catalog.sourcesOf(plan),
                replaced == null ? id : replaced.relation(),
                null,
                null,
                null,
                context.environment.zone(),
                context.environment.nowMicros() == 0 ? null : context.environment.nowMicros());
        List<TypeDetail.Enumeration> named = context.databases.namedEnums();
        return named.isEmpty() ? view : view.withMeanings(KnownEnums.withCasts(view.meanings(), named));
    }

    /** Each source is a schema already, and there are no others. */
    Bound createSchema(Statement.CreateSchema create) {
        if (!catalog.sources().contains(create.name()) && !create.name().equals(Catalog.PUBLIC)) {
            throw SqlException.unsupported("CREATE SCHEMA (each source is a schema)");
        }
        String message = "schema \"" + create.name() + "\" already exists";
        if (!create.ifNotExists()) {
            throw new SqlException(SqlState.DUPLICATE_SCHEMA, message);
        }
        return skip("CREATE SCHEMA", message);
    }

    Bound drop(Statement.Drop drop) {
        String kind = drop.views() ? "materialized view" : "table";
        List<String> notices = new ArrayList<>();
        Set<Long> dropped = new LinkedHashSet<>();
        if (drop.cascade()) {
            context.premises.add(new Premise.KnowsDependents());
        }
        for (Name name : drop.names()) {
            if (drop.ifExists()
                    && relations.findView(name).isEmpty()
                    && relations.findTable(name).isEmpty()) {
                notices.add(kind + " \"" + name.name() + "\" does not exist, skipping");
            } else {
                dropped.add(
                        drop.views()
                                ? relations.view(name).id()
                                : relations.table(name).id());
            }
        }
        List<CatalogChange> changes = new ArrayList<>();
        if (!drop.views()) {
            dropped.forEach(id -> changes.add(new CatalogChange.DropTable(id)));
        }
        return define(
                "DROP " + kind.toUpperCase(Locale.ROOT),
                Lists.concat(dropViews(dropped, drop.cascade(), notices), changes),
                notices);
    }

    /** Drops the views among these tables and views, and with {@code cascade} every view that depends on any of them. */
    List<CatalogChange> dropViews(Set<Long> ids, boolean cascade, List<String> notices) {
        Set<Long> dropped = new HashSet<>(ids);
        List<CatalogChange> changes = new ArrayList<>();
        for (ViewDef view : catalog.views()) {
            if (cascade && !dropped.contains(view.id()) && view.plan().readsAny(dropped)) {
                dropped.add(view.id());
                notices.add(cascadesTo(view));
            }
            if (dropped.contains(view.id())) {
                changes.add(new CatalogChange.DropView(view.relation()));
            }
        }
        if (cascade) {
            changes.addAll(giveUpReplacements(
                    view -> dropped.contains(view.id()) || view.plan().readsAny(dropped), dropped, notices));
        }
        // Views come after what they read, so the reverse order drops dependents first.
        return changes.reversed();
    }

    /** Another session's new definition has not taken effect, so a cascade that reaches only that leaves its view as it is. */
    List<CatalogChange> giveUpReplacements(Predicate<ViewDef> isReached, Set<Long> droppedViews, List<String> notices) {
        List<CatalogChange> changes = new ArrayList<>();
        for (ViewDef request : catalog.replacements().requested()) {
            if (isReached.test(request)
                    && catalog.viewOfRelation(request.relation())
                            .filter(view -> !droppedViews.contains(view.id()))
                            .isPresent()) {
                notices.add("drop cascades to the new definition of materialized view " + request.name());
                changes.add(new CatalogChange.AbandonDrafts(
                        request.id(),
                        new SqlError(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "what the new definition of materialized view " + request.name()
                                        + " reads was dropped before the switch")));
            }
        }
        return changes;
    }

    /** Notes that a view is dropped for what its query reads, and gives the notice. */
    String cascadesTo(ViewDef view) {
        context.readDefinition(view.relation(), "materialized view " + view.name());
        return "drop cascades to materialized view " + view.name();
    }

    Bound define(String tag, List<CatalogChange> changes, List<String> notices) {
        catalog.apply(changes);
        return context.define(tag, changes, notices);
    }

    static Bound skip(String tag, String reason) {
        return new Bound.Define(tag, List.of(), List.of(reason + ", skipping"), List.of(), List.of(), List.of());
    }

    long newId() {
        return context.environment.newIds().getAsLong();
    }
}
