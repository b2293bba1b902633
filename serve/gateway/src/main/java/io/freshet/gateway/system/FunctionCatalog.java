package io.freshet.gateway.system;

import io.freshet.expr.SqlType;
import io.freshet.expr.function.Identifiers;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.InlinedDef;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What {@code pg_catalog} shows of the functions that CREATE FUNCTION has made. */
final class FunctionCatalog {
    private static final long FIRST_OID = 3L << 27;

    private FunctionCatalog() {}

    /** Those in the schemas that the caller may use. */
    static List<InlinedDef.Function> of(Caller caller) {
        return caller.catalog().inlined().stream()
                .flatMap(each -> each instanceof InlinedDef.Function function
                                && PgCatalog.mayUse(caller, function.name().schema())
                        ? Stream.of(function)
                        : Stream.empty())
                .toList();
    }

    static long oid(InlinedDef.Function function) {
        return FIRST_OID + function.id() % (1 << 27);
    }

    static String describe(List<ColumnDef> parameters) {
        return parameters.stream()
                .map(each -> (each.name().isEmpty() ? "" : Identifiers.quote(each.name()) + " ") + each.type())
                .collect(Collectors.joining(", "));
    }

    static String result(InlinedDef.Function function) {
        String columns = describe(function.columns());
        return !function.columns().getFirst().name().isEmpty()
                ? "TABLE(" + columns + ")"
                : function.returnsSet() ? "SETOF " + columns : columns;
    }

    static SystemRelation.Builder<InlinedDef.Function> relation() {
        return SystemRelation.of("pg_catalog.pg_proc", FunctionCatalog::of)
                .column("oid", SqlType.OID, FunctionCatalog::oid)
                .column("proname", SqlType.NAME, function -> function.name().name())
                .column(
                        "pronamespace",
                        SqlType.OID,
                        function -> PgCatalog.schemaOid(function.name().schema()))
                .byCaller("proowner", SqlType.OID, (caller, function) -> RoleCatalog.ownerOid(caller, function.id()))
                .fixed(SqlType.TEXT, "f", "prokind")
                .column(
                        "prorettype",
                        SqlType.OID,
                        function -> function.columns().size() == 1
                                ? function.columns().getFirst().type().oid()
                                : 0)
                .column("proretset", SqlType.BOOLEAN, InlinedDef.Function::returnsSet)
                .column("proisstrict", SqlType.BOOLEAN, InlinedDef.Function::strict)
                .column(
                        "proargtypes",
                        SqlType.OID.array(),
                        function ->
                                function.signature().stream().map(SqlType::oid).toList())
                .column(
                        "proargnames",
                        SqlType.TEXT.array(),
                        function -> function.parameters().stream()
                                .map(ColumnDef::name)
                                .toList())
                .column("prosrc", SqlType.TEXT, function -> function.query().sql())
                .fixed(SqlType.OID.array(), null, "proallargtypes")
                .fixed(SqlType.TEXT.array(), null, "proargmodes");
    }
}
