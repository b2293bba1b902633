package io.freshet.sql;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.expr.SqlType;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.Prepared;
import io.freshet.sql.bound.SystemObjects;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A catalog that DDL is applied to, and that other statements are bound against. */
final class TestCatalog {
    private Catalog catalog;
    private long lastId;

    TestCatalog(String... sources) {
        catalog = Catalog.empty(List.of(sources));
    }

    Catalog catalog() {
        return catalog;
    }

    TestCatalog define(String script) {
        for (Parsed parsed : Sql.parse(script)) {
            Bound bound =
                    Sql.bind(parsed, environment(SystemObjects.NONE), List.of()).statement();
            catalog = catalog.apply(((Bound.Define) bound).changes());
        }
        return this;
    }

    Prepared bind(String statement) {
        return bind(statement, SystemObjects.NONE, List.of());
    }

    Prepared bind(String statement, SystemObjects system, List<SqlType> declared) {
        return Sql.bind(Sql.parse(statement).getFirst(), environment(system), declared);
    }

    Plan plan(String query) {
        return ((Bound.Select) bind(query).statement()).plan();
    }

    /** The SQLSTATE that refuses the statement, or "ok". */
    String outcome(String statement) {
        return outcome(statement, SystemObjects.NONE);
    }

    String outcome(String statement, SystemObjects system) {
        try {
            bind(statement, system, List.of());
            return "ok";
        } catch (SqlException refusal) {
            return refusal.state().code();
        }
    }

    private Environment environment(SystemObjects system) {
        return new Environment(catalog, system, () -> ++lastId);
    }

    /** A test resource's lines, without comments and blank ones. */
    static List<String> lines(String resource) {
        try (InputStream in = TestCatalog.class.getResourceAsStream("/" + resource)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("--"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static TestCatalog withSchema() {
        return new TestCatalog("s", "other").define(String.join("\n", lines("schema.sql")));
    }
}
