package io.freshet.dataflow;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;

/** A catalog that is built from SQL text. */
final class Schema {
    private Catalog catalog;
    private long lastId;

    Schema(String... sources) {
        this.catalog = Catalog.empty(List.of(sources));
    }

    Schema define(String statements) {
        for (Parsed parsed : Sql.parse(statements)) {
            catalog = catalog.apply(((Bound.Define) bind(parsed)).changes());
        }
        return this;
    }

    ViewDef view(String name, String query) {
        define("CREATE MATERIALIZED VIEW " + name + " AS " + query);
        return catalog.view(name).orElseThrow();
    }

    Plan query(String query) {
        return ((Bound.Select) bind(Sql.parse(query).getFirst())).plan();
    }

    TableDef table(String name) {
        return tables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    List<TableDef> tables() {
        return List.copyOf(catalog.tables());
    }

    List<ViewDef> views() {
        return List.copyOf(catalog.views());
    }

    private Bound bind(Parsed parsed) {
        return Sql.bind(parsed, new Environment(catalog, SystemObjects.NONE, () -> ++lastId), List.of())
                .statement();
    }
}
