package io.freshet.gateway.system;

import io.freshet.catalog.Catalog;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.CatalogTypes;
import io.freshet.expr.PostgresCatalog;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.query.SystemRows;
import io.freshet.gateway.rows.RowSource;
import io.freshet.pgcatalog.CatalogFunctions;
import io.freshet.pgcatalog.Image;
import io.freshet.pgcatalog.Listings;
import io.freshet.pgcatalog.Oids;
import io.freshet.pgcatalog.SystemTables;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.bound.SystemObjects;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the gateway's own relations and functions by name. */
public final class SystemCatalog implements SystemObjects {
    public static final SystemObjects OBJECTS = new SystemCatalog();

    private static final Map<String, SystemRelation> RELATIONS = Stream.concat(
                    FreshetSchema.relations().stream(), Stream.of(SessionListings.KEYWORDS))
            .collect(Collectors.toUnmodifiableMap(SystemRelation::name, relation -> relation));

    /** The relations that a function of the same name gives too. */
    private static final Set<String> ALSO_FUNCTIONS =
            Set.of("pg_available_extensions", "pg_available_extension_versions", "pg_timezone_names");

    private SystemCatalog() {}

    /** For a client that declares a parameter's type as it was told it. */
    public static Optional<SqlType> typeWithOid(Caller caller, int oid) {
        Catalog catalog = caller.catalog();
        long role = caller.user().roleIn(catalog);
        return CatalogTypes.withOid(oid)
                .or(() -> CatalogFunctions.enumWithOid(
                        Image.kept(catalog, role).orElseGet(() -> Image.of(catalog, role, OBJECTS)), oid));
    }

    public static SystemRows rowsFor(Caller caller) {
        return (job, schema, name, arguments, columns) -> {
            SystemRelation own = RELATIONS.get(schema + "." + name);
            return own != null
                    ? caller.cluster()
                            .catchUp(job)
                            .thenCompose(_ -> own.contents().open(caller, job, arguments, columns))
                    : rows(caller, job, name, columns).thenApply(RowSource::of);
        };
    }

    private static CompletableFuture<List<RowBatch>> rows(Caller caller, Job job, String relation, BitSet columns) {
        return SessionListings.rows(caller, job, relation)
                .orElseGet(() -> Readings.search(caller, job)
                        .thenCompose(search -> job.compute(
                                !Listings.isReady(search.image(), relation, columns),
                                () -> Listings.rows(search.image(), relation, columns))));
    }

    @Override
    public Optional<List<ColumnDef>> relation(String schema, String name) {
        return find(schema, name, 0)
                .map(SystemRelation::columns)
                .or(() -> PostgresCatalog.hasRelation(schema, name)
                        ? SystemTables.columnsOf(schema, name)
                        : Optional.empty());
    }

    @Override
    public long oidOf(Catalog catalog, long relation) {
        return Oids.of(catalog, relation);
    }

    @Override
    public OptionalLong oidOf(String schema, String name) {
        return SystemTables.oidOf(schema, name);
    }

    @Override
    public Optional<TableFunction> tableFunction(String schema, String name, int arguments) {
        return find(schema, name, arguments)
                .map(function -> new TableFunction(function.parameters(), function.columns()))
                .or(() -> arguments == 0 && ALSO_FUNCTIONS.contains(name)
                        ? relation(schema, name).map(columns -> new TableFunction(List.of(), columns))
                        : Optional.empty());
    }

    @Override
    public Optional<SessionFunction> function(String schema, String name, int arguments) {
        return SystemFunctions.signature(schema, name, arguments);
    }

    @Override
    public List<CatalogFunction> catalogFunctions(String schema, String name) {
        return CatalogFunctions.named(schema, name);
    }

    private static Optional<SystemRelation> find(String schema, String name, int arguments) {
        return Optional.ofNullable(RELATIONS.get(schema + "." + name))
                .filter(relation -> relation.parameters().size() == arguments);
    }
}
