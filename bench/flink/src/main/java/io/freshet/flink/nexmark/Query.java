package io.freshet.flink.nexmark;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.dataflow.Dataflow;
import io.freshet.expr.SqlType;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.table.types.logical.BigIntType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.TimestampType;
import org.apache.flink.table.types.logical.VarCharType;

/** A query of the suite, as a view for Freshet and DuckDB, and in Flink's dialect. */
record Query(String name, String forFreshet, String forFlink, ViewDef view) {
    static final String SOURCE = "nexmark";

    /** A query's file serves both dialects, unless Flink has one of its own with its window functions. */
    static Query named(String name) throws IOException {
        String query = text(name + ".sql");
        boolean own = Query.class.getResource("/nexmark/" + name + ".flink.sql") != null;
        Catalog catalog = Catalog.empty(List.of(SOURCE));
        AtomicLong ids = new AtomicLong();
        for (Parsed statement : Sql.parse(text("tables.sql") + "CREATE MATERIALIZED VIEW " + name + " AS " + query)) {
            Environment environment = new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet);
            catalog = catalog.apply(
                    ((Bound.Define) Sql.bind(statement, environment, List.of()).statement()).changes());
        }
        return new Query(
                name,
                query,
                own ? text(name + ".flink.sql") : query,
                catalog.view(name).orElseThrow());
    }

    /** Compiles it as a new view of empty tables would be, with no hints. */
    Dataflow compile(int ranges) {
        return Dataflow.compile(List.of(view), List.of(), ranges, Map.of());
    }

    /** The result's types, as Flink names them. */
    List<LogicalType> types() {
        return view.types().stream().map(Query::flinkType).toList();
    }

    static LogicalType flinkType(SqlType type) {
        return switch (type.kind()) {
            case INT8 -> new BigIntType();
            case TEXT -> VarCharType.STRING_TYPE;
            case TIMESTAMP -> new TimestampType(3);
            default -> throw new IllegalArgumentException("Nexmark has no " + type);
        };
    }

    static String text(String file) throws IOException {
        try (InputStream in = Query.class.getResourceAsStream("/nexmark/" + file)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
