package io.freshet.e2e.differential;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.plan.TableDef;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bind.OutdatedViews;
import io.freshet.sql.bind.Replanner;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Freshet's side of a comparison: a catalog, and its tables' rows as they were last copied from PostgreSQL. */
final class Database {
    private Catalog catalog = Catalog.empty(List.of("s"));

    /** Each table's rows, by primary key. */
    private final Map<TableDef, Map<List<Datum>, List<Datum>>> tables = new HashMap<>();

    private long lastId = 1L << 40;

    Catalog catalog() {
        return catalog;
    }

    void define(String sql) {
        catalog = catalog.apply(bind(sql, catalog.version() + 1).changes());
    }

    /** Runs any DDL, as one transaction. The replacements that it asks for take over at once. */
    void run(String sql) {
        Catalog changed = catalog;
        for (Parsed parsed : Sql.parse(sql)) {
            if (!(parsed.statement() instanceof Command.SetSetting)) {
                Environment environment = new Environment(changed, SystemCatalog.OBJECTS, () -> ++lastId);
                changed = changed.apply(
                        ((Bound.Define) Sql.bind(parsed, environment, List.of()).statement()).guarded());
            }
        }
        switchTo(changed);
    }

    /** Replaces the views that are outdated, as a gateway does in the background. */
    void renew() {
        OutdatedViews.in(catalog, ClusterVersion.spoken())
                .forEach(views -> Replanner.renew(catalog, views, _ -> {}, () -> ++lastId)
                        .forEach(renewed -> switchTo(catalog.apply(new CatalogChange.RenewView(renewed)))));
    }

    private void switchTo(Catalog changed) {
        List<Long> drafts =
                changed.replacements().drafts().stream().map(ViewDef::id).toList();
        catalog = drafts.isEmpty()
                ? changed
                : changed.apply(List.of(
                        new CatalogChange.CloseViews(drafts),
                        new CatalogChange.SwitchViews(
                                ++lastId, drafts.stream().collect(Collectors.toMap(id -> id, _ -> Frontier.EMPTY)))));
    }

    /** Binds a view without adding it to the catalog. */
    ViewDef bindView(String sql, long id) {
        Bound.Define define = bind(sql, id);
        return ((CatalogChange.CreateView) define.changes().getFirst()).view();
    }

    private Bound.Define bind(String sql, long id) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, () -> id);
        return (Bound.Define)
                Sql.bind(Sql.parse(sql).getFirst(), environment, List.of()).statement();
    }

    /** Replaces a table's rows, and gives the difference, with an update as its old row followed by its new one. */
    List<Engine.Change> replace(TableDef table, List<List<String>> rows) {
        List<ValueType> forms = Lists.map(table.types(), ValueType::of);
        Map<List<Datum>, List<Datum>> before = tables.getOrDefault(table, Map.of());
        Map<List<Datum>, List<Datum>> after = new LinkedHashMap<>();
        for (List<String> texts : rows) {
            List<Datum> row = IntStream.range(0, texts.size())
                    .mapToObj(i ->
                            texts.get(i) == null ? Datum.NULL : forms.get(i).parse(texts.get(i)))
                    .toList();
            after.put(Lists.map(table.primaryKey(), row::get), row);
        }
        tables.put(table, after);
        List<Engine.Change> changes = new ArrayList<>();
        for (List<Datum> key : Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .toList()) {
            if (!Objects.equals(before.get(key), after.get(key))) {
                Optional.ofNullable(before.get(key)).ifPresent(row -> changes.add(new Engine.Change(table, -1, row)));
                Optional.ofNullable(after.get(key)).ifPresent(row -> changes.add(new Engine.Change(table, 1, row)));
            }
        }
        return changes;
    }

    Collection<List<Datum>> rows(TableDef table) {
        return tables.getOrDefault(table, Map.of()).values();
    }

    RowBatch contents(TableDef table) {
        RowBatch.Builder batch = RowBatch.builder();
        rows(table).forEach(row -> batch.add(1, Datum.toRow(row)));
        return batch.build();
    }
}
