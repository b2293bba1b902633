package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.QualifiedName;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collated;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.Serial;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Identifiers;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.syntax.Parser;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds CREATE TABLE, and the columns that ALTER TABLE adds. */
final class TableBinder {
    private static final Map<String, SqlType> SERIAL_TYPES = Map.of(
            "smallserial",
            SqlType.INT2,
            "serial2",
            SqlType.INT2,
            "serial",
            SqlType.INT4,
            "serial4",
            SqlType.INT4,
            "bigserial",
            SqlType.INT8,
            "serial8",
            SqlType.INT8);

    private final Context context;
    private final Catalog catalog;
    private final Names lookup;
    private final DefinitionBinder definitions;

    TableBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
        this.lookup = new Names(context);
        this.definitions = new DefinitionBinder(context);
    }

    Bound createTable(Statement.CreateTable create) {
        String tag = "CREATE TABLE";
        QualifiedName name = lookup.forCreation(create.name());
        String source = name.schema();
        if (!catalog.sources().contains(source)) {
            throw new SqlException(
                    SqlState.INVALID_SCHEMA_NAME,
                    "a table must be created in the schema of a source: " + String.join(", ", catalog.sources()));
        }
        if (create.ifNotExists() && lookup.relation(name).isPresent()) {
            return DefinitionBinder.skip(tag, "relation \"" + name.name() + "\" already exists");
        }
        if (create.columns().size() > Parser.MAX_COLUMNS) {
            throw Parser.tooManyColumns("a table");
        }
        List<String> names = Lists.map(create.columns(), Statement.Column::name);
        Relations.requireDistinct(names);
        if (catalog.followed(source).isPresent()) {
            return definitions.define(tag, declare(create, name, names), List.of());
        }
        ExpiryBinder.refuseOthers(create.options().keySet());
        List<String> key = primaryKey(create, names);
        context.storeIn("a default");
        List<ColumnDef> columns = Lists.map(
                create.columns(),
                column -> isSerial(column) && key.equals(List.of(column.name()))
                        ? serialKey(name, column)
                        : column(column, key.contains(column.name())));
        TableDef table =
                new TableDef(definitions.newId(), source, name.name(), columns, Lists.map(key, names::indexOf));
        TableDef keyed = create.primaryKeys().isEmpty()
                ? table.awaitingKey()
                : table.withKeyName(create.primaryKeys().getFirst().name());
        return definitions.define(
                tag,
                Lists.concat(
                        lookup.creation(new CatalogChange.CreateTable(keyed), table.id(), source),
                        new ExpiryBinder(context).atCreation(table, create.options())),
                List.of());
    }

    /** The source's login may read what no role of Freshet's should. Its connector checks the rest, and adds the table of errors. */
    private List<CatalogChange> declare(Statement.CreateTable create, QualifiedName name, List<String> names) {
        lookup.requireSuperuser("declare a table of a followed source");
        List<String> key = create.primaryKeys().isEmpty() ? List.of() : primaryKey(create, names);
        context.storeIn("a default");
        List<ColumnDef> columns = Lists.map(create.columns(), column -> column(column, key.contains(column.name())));
        long id = definitions.newId();
        TableDef table = new TableDef(id, name.schema(), name.name(), columns, Lists.map(key, names::indexOf));
        Map<String, String> options = ExpiryBinder.othersAmong(create.options());

        boolean expires = options.size() < create.options().size();
        table = table.with(Upstream.declared(
                id,
                columns.size(),
                new Declaration(options, Datum.NULL, definitions.newId(), Declaration.Kind.RECORDS, expires)));
        long schema = lookup.schema(name.schema());
        return Lists.concat(
                Lists.concat(
                        List.of(new CatalogChange.CreateTable(table)),
                        new ExpiryBinder(context).atCreation(table, create.options())),
                Lists.map(
                        catalog.rights().defaultGrants(catalog.rights().ownerOf(schema), schema, id),
                        CatalogChange.ChangeRole::new));
    }

    private static List<String> primaryKey(Statement.CreateTable create, List<String> columns) {
        if (create.primaryKeys().isEmpty()) {
            if (columns.isEmpty() || !create.columns().getFirst().notNull()) {
                throw TableDef.withoutKey();
            }
            return columns.subList(0, 1);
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

    private static boolean isSerial(Statement.Column column) {
        return SERIAL_TYPES.containsKey(column.type().name())
                && !column.type().array()
                && column.type().modifiers().isEmpty();
    }

    private static ColumnDef serialKey(QualifiedName table, Statement.Column column) {
        if (column.defaultValue() != null || column.collation() != null) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "serial column \"" + column.name() + "\" can't have a default or a collation");
        }
        SqlType type = Check.notNull(SERIAL_TYPES.get(column.type().name()), "a serial type");
        String sequence = Identifiers.quote(table.schema()) + "."
                + Identifiers.quote(table.name() + "_" + column.name() + "_seq");
        return new ColumnDef(column.name(), type, true, Serial.next(sequence, type));
    }

    ColumnDef column(Statement.Column column, boolean inKey) {
        if (isSerial(column)) {
            throw SqlException.unsupported("a serial column that is not its table's whole primary key");
        }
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
        return new ColumnDef(
                column.name(),
                type,
                inKey || column.notNull(),
                defaultValue(column.defaultValue(), type, column.name()));
    }

    @Nullable
    Expr defaultValue(@Nullable Expression written, SqlType type, String column) {
        return written == null
                ? null
                : context.resolver.assign(
                        new ExpressionBinder(context, Scope.root(Clause.DEFAULT)).bind(written), type, column);
    }
}
