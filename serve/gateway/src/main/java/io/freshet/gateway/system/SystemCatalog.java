package io.freshet.gateway.system;

import io.freshet.core.Check;
import io.freshet.expr.SqlType;
import io.freshet.gateway.query.SystemRows;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.bind.EnumParameters;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the gateway's own relations and functions by name. */
public final class SystemCatalog implements SystemObjects {
    public static final SystemObjects OBJECTS = new SystemCatalog();

    private static final Map<String, SystemRelation> RELATIONS = Stream.of(
                    FreshetSchema.relations(), PgCatalog.relations(), InformationSchema.relations())
            .flatMap(List::stream)
            .collect(Collectors.toUnmodifiableMap(SystemRelation::name, relation -> relation));

    private SystemCatalog() {}

    /** For a client that declares a parameter's type as it was told it. */
    public static Optional<SqlType> enumWithOid(Caller caller, int oid) {
        return Types.all(caller).stream()
                .filter(type -> type.oid() == oid)
                .findFirst()
                .map(EnumParameters::byName);
    }

    /** Each read starts from the newest catalog, so it shows what another gateway has just made. */
    public static SystemRows rowsFor(Caller caller) {
        return (job, schema, name, arguments) -> caller.cluster()
                .catchUp(job)
                .thenCompose(_ -> Check.notNull(RELATIONS.get(schema + "." + name), name)
                        .contents()
                        .open(caller, job, arguments));
    }

    @Override
    public Optional<List<ColumnDef>> relation(String schema, String name) {
        return find(schema, name, 0).map(SystemRelation::columns);
    }

    @Override
    public Optional<TableFunction> tableFunction(String schema, String name, int arguments) {
        return find(schema, name, arguments)
                .map(function -> new TableFunction(function.parameters(), function.columns()));
    }

    @Override
    public Optional<SessionFunction> function(String schema, String name, int arguments) {
        return SystemFunctions.signature(schema, name, arguments);
    }

    @Override
    public Optional<Expression> macro(String name, int arguments) {
        return Macros.find(name, arguments);
    }

    private static Optional<SystemRelation> find(String schema, String name, int arguments) {
        return Optional.ofNullable(RELATIONS.get(schema + "." + name))
                .filter(relation -> relation.parameters().size() == arguments);
    }
}
