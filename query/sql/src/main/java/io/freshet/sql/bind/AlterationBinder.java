package io.freshet.sql.bind;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Serial;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.syntax.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Binds one ALTER TABLE. */
final class AlterationBinder {
    private static final String TAG = "ALTER TABLE";

    private final Context context;
    private final DefinitionBinder definitions;
    private final Cascade cascade;
    private final List<String> notices;

    /** They come after the catalog's own, which can tell a view that is just being replaced. */
    private final List<SqlException> refusals = new ArrayList<>();

    AlterationBinder(Context context) {
        this.context = context;
        this.cascade = new Cascade(context);
        this.notices = cascade.notices;
        this.definitions = new DefinitionBinder(context);
    }

    Bound bind(Statement.AlterTable alter) {
        Relations relations = new Relations(context);
        Name name = alter.name();
        if (alter.ifExists() && new Names(context).relation(name).isEmpty()) {
            return DefinitionBinder.skip(TAG, "relation \"" + name.name() + "\" does not exist");
        }
        context.storeIn("a default");
        TableDef before = relations.table(name);
        context.readDefinition(context.catalog().relationOf(before), "table " + before.qualifiedName());
        new Names(context).requireOwner(relations.relation(name));
        TableDef table = before;
        // As in PostgreSQL, columns and defaults are dropped before any column is added, and defaults are set last.
        for (Statement.Alteration alteration : alter.alterations()) {
            table = alteration instanceof Statement.DropColumn drop ? drop(table, drop) : table;
            table = alteration instanceof Statement.SetDefault set && set.value() == null
                    ? setDefault(table, set)
                    : table;
        }
        for (Statement.Alteration alteration : alter.alterations()) {
            table = alteration instanceof Statement.AddColumn add ? add(table, add) : table;
            table = alteration instanceof Statement.AddKey(Statement.PrimaryKey key) ? addKey(table, key) : table;
        }
        for (Statement.Alteration alteration : alter.alterations()) {
            table = alteration instanceof Statement.SetDefault set && set.value() != null
                    ? setDefault(table, set)
                    : table;
        }
        RollupBinder.checkAlteration(before, table, context.catalog());
        List<CatalogChange> changes = cascade.changes();
        List<CatalogChange> expiry = new ExpiryBinder(context).alter(table, alter.alterations());
        Bound bound = definitions.define(
                TAG,
                Lists.concat(
                        table.equals(before)
                                ? changes
                                : Lists.concat(changes, List.of(new CatalogChange.AlterTable(table))),
                        expiry),
                notices);
        if (!refusals.isEmpty()) {
            throw refusals.getFirst();
        }
        return bound;
    }

    private TableDef add(TableDef table, Statement.AddColumn add) {
        if (ColumnDef.indexOf(table.columns(), add.column().name()) >= 0) {
            String message = describe(table, add.column().name()) + " already exists";
            if (!add.ifNotExists()) {
                throw new SqlException(SqlState.DUPLICATE_COLUMN, message);
            }
            notices.add(message + ", skipping");
            return table;
        }
        if (table.columns().size() >= Parser.MAX_COLUMNS) {
            throw Parser.tooManyColumns("a table");
        }
        ColumnDef column = new TableBinder(context).column(add.column(), false);
        Bindings now = new Bindings(List.of(), context.environment.nowMicros());
        return table.withColumn(
                column,
                Evaluator.compile(column.defaultOrNull(context.environment.zone()))
                        .value(now));
    }

    private TableDef setDefault(TableDef table, Statement.SetDefault set) {
        int place = Relations.column(table, set.column());
        ColumnDef column = table.columns().get(place);
        if (Serial.isDefault(column.defaultValue())) {
            throw SqlException.unsupported("changing the default of a serial column");
        }
        return table.withDefault(
                place, new TableBinder(context).defaultValue(set.value(), column.type(), column.name()));
    }

    private static TableDef addKey(TableDef table, Statement.PrimaryKey key) {
        if (!table.awaitsKey()) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"" + table.name() + "\" are not allowed");
        }
        if (!Relations.columns(table, key.columns()).equals(table.primaryKey())) {
            throw SqlException.unsupported("adding a primary key on anything but the first column");
        }
        return table.withKeyName(key.name());
    }

    private TableDef drop(TableDef table, Statement.DropColumn drop) {
        if (drop.ifExists() && ColumnDef.indexOf(table.visibleColumns(), drop.name()) < 0) {
            notices.add(describe(table, drop.name()) + " does not exist, skipping");
            return table;
        }
        int place = Relations.column(table, drop.name());
        if (table.primaryKey().contains(place)) {
            throw SqlException.unsupported("dropping a column of the primary key");
        }
        Mentions mentions = new Mentions(context);
        List<Long> naming = mentions.of(table, drop.name());
        if (drop.cascade()) {
            naming.forEach(cascade::reach);
            Set<Long> readers = context.catalog().readersOf(table, place).stream()
                    .map(ViewDef::id)
                    .collect(Collectors.toSet());
            cascade.reach(
                    view -> readers.contains(view.id()),
                    input -> input.relation() == table.id()
                            && input.columns().stream().anyMatch(column -> column.needed() && column.id() == place));
            cascade.reachDependents();
        } else {
            naming.stream()
                    .filter(id -> !cascade.drops(id))
                    .findFirst()
                    .ifPresent(id -> refusals.add(
                            mentions.dependedOn("column " + drop.name() + " of table " + table.qualifiedName(), id)));
        }
        return table.withoutColumn(place);
    }

    private static String describe(TableDef table, String column) {
        return "column \"" + column + "\" of relation \"" + table.name() + "\"";
    }
}
