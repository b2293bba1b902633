package io.freshet.pgcatalog;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.IndexDef;
import io.freshet.catalog.InlinedDef;
import io.freshet.expr.Expr;
import io.freshet.expr.ExprText;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.ObjectNameType;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.bind.StoredQuery;
import io.freshet.sql.print.QueryText;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions that write an object's definition as SQL. */
final class Definitions {
    private Definitions() {}

    static void define() {
        for (String parameters : List.of("oid|text", "oid|text, bool", "oid, int4")) {
            CatalogFunctions.define(
                    "pg_get_viewdef(" + parameters + ") text",
                    call -> call.relation(0).map(view -> ofView(call.image(), view)));
        }
        for (String pretty : List.of("", ", bool")) {
            CatalogFunctions.define("pg_get_expr(text, oid" + pretty + ") text", call -> call.text(0));
            CatalogFunctions.define(
                    "pg_get_constraintdef(oid" + pretty + ") text",
                    call -> Optional.ofNullable(Constraint.all(call.image()).get(call.oid(0)))
                            .map(Constraint::definition));
            CatalogFunctions.define(
                    "pg_get_ruledef(oid" + pretty + ") text",
                    call -> call.relation(0)
                            .flatMap(view -> Optional.ofNullable(ofView(call.image(), view))
                                    .map(query -> "CREATE RULE \"_RETURN\" AS\n    ON SELECT TO "
                                            + view.qualifiedName().quoted() + " DO INSTEAD " + query)));
            CatalogFunctions.define("pg_get_triggerdef(oid" + pretty + ") text", _ -> null);
        }
        CatalogFunctions.define("pg_get_indexdef(oid) text", Definitions::ofIndex);
        CatalogFunctions.define("pg_get_indexdef(oid, int4, bool) text", Definitions::ofIndex);
        CatalogFunctions.define(
                "pg_get_partkeydef pg_get_partition_constraintdef pg_get_statisticsobjdef pg_get_statisticsobjdef_columns(oid) text",
                _ -> null);
        CatalogFunctions.define("pg_get_statisticsobjdef_expressions(oid) text[]", _ -> null);
        CatalogFunctions.define(
                "pg_get_serial_sequence(text, text) text",
                call -> call.relation(0).stream()
                        .flatMap(Sequence::of)
                        .filter(each -> each.key().name().equals(call.text(1)))
                        .findAny()
                        .map(each -> each.asRelation().qualifiedName().quoted()));
        CatalogFunctions.define("format_type(oid, int4) text", false, Definitions::formatType);
        CatalogFunctions.define(
                "oidvectortypes(oidvector) text",
                call -> ArrayValues.elements(call.arguments().getFirst()).stream()
                        .map(type -> Types.format(call.search(), type.word()))
                        .collect(Collectors.joining(", ")));
        CatalogFunctions.define("pg_describe_object(oid, oid, int4) text", Definitions::describe);
        defineForFunctions();
    }

    private static void defineForFunctions() {
        CatalogFunctions.define(
                "pg_get_function_arguments(oid) text",
                call -> call.routine().map(each -> parameters(call.search(), each, true)));
        CatalogFunctions.define(
                "pg_get_function_identity_arguments(oid) text",
                call -> call.routine().map(each -> parameters(call.search(), each, false)));
        CatalogFunctions.define(
                "pg_get_function_result(oid) text", call -> call.routine().map(each -> result(call.search(), each)));
        CatalogFunctions.define(
                "pg_get_function_arg_default(oid, int4) text",
                call -> call.routine()
                        .map(Routine::made)
                        .filter(function -> call.number(1) >= 1
                                && call.number(1) <= function.parameters().size())
                        .map(function -> text(function.parameters()
                                .get((int) call.number(1) - 1)
                                .defaultValue())));
        CatalogFunctions.define(
                "pg_get_function_sqlbody(oid) text",
                call -> call.routine()
                        .map(Routine::made)
                        .filter(function -> !function.quoted())
                        .map(function -> body(call.image(), function)));
        CatalogFunctions.define(
                "pg_get_functiondef(oid) text",
                call -> call.routine()
                        .map(Routine::made)
                        .map(function -> "CREATE OR REPLACE FUNCTION "
                                + function.name().quoted() + StoredQuery.headerOf(function, call.image().catalog) + "\n"
                                + body(call.image(), function) + "\n"));
    }

    /** Null for what is no view that a statement has made. Clients expect the semicolon. */
    static @Nullable String ofView(Image image, Relation view) {
        if (!view.isView() || view.isBuiltIn()) {
            return null;
        }
        Catalog catalog = image.catalog;
        return " "
                + catalog.viewOfRelation(view.id())
                        .map(stored -> QueryText.of(stored, catalog))
                        .orElseGet(() -> QueryText.of(catalog.inlined(view.id()).orElseThrow(), catalog, image.system))
                + ";";
    }

    static String ofIndex(Relation.Indexed each, String relation) {
        List<String> keys = Lists.map(
                each.index().keys(),
                key -> new IndexDef.Key(
                                each.on().columns().get(key.column()).name(), key.descending(), key.nullsFirst())
                        .toSql());
        return "CREATE " + (each.index().primary() ? "UNIQUE " : "") + "INDEX "
                + Identifiers.quote(each.index().name()) + " ON " + relation + " USING btree ("
                + String.join(", ", keys) + ")";
    }

    private static Optional<String> ofIndex(Call call) {
        long column = call.count() > 1 ? call.number(1) : 0;
        return call.image().index(call.oid(0)).map(each -> {
            if (column == 0) {
                return ofIndex(
                        each,
                        call.isTrue(2)
                                ? call.search().written(each.on())
                                : each.on().qualifiedName().quoted());
            }
            return column < 1 || column > each.columns().size()
                    ? ""
                    : Identifiers.quote(each.columns().get((int) column - 1).name());
        });
    }

    /** A default. Only its bound form is kept, so any but the simplest has all its casts written out. */
    static @Nullable String text(@Nullable Expr value) {
        if (value == null) {
            return null;
        }
        return value.children().isEmpty() ? ExprText.of(value, List.of()) : ExprText.exact(value);
    }

    private static @Nullable String formatType(Call call) {
        if (call.arguments().getFirst().isNull()) {
            return null;
        }
        boolean hasModifier = !call.arguments().getLast().isNull();
        String name =
                Types.format(call.search(), call.oid(0), hasModifier ? (int) call.number(1) : SqlType.NO_MODIFIER);
        // SQL would read the usual name as a length of 1.
        return hasModifier && name.matches("character(\\[])?") ? name.replace("character", "bpchar") : name;
    }

    private static String parameters(Search search, Routine routine, boolean withDefaults) {
        InlinedDef.Function function = routine.made();
        return function == null
                ? String.join(", ", Lists.map(routine.parameterTypes(), type -> Types.format(search, type)))
                : columns(function.parameters(), withDefaults);
    }

    private static String columns(List<ColumnDef> columns, boolean withDefaults) {
        return String.join(
                ", ",
                Lists.map(
                        columns,
                        each -> (each.name().isEmpty() ? "" : Identifiers.quote(each.name()) + " ")
                                + each.type()
                                + (withDefaults && each.defaultValue() != null
                                        ? " DEFAULT " + text(each.defaultValue())
                                        : "")));
    }

    private static String result(Search search, Routine routine) {
        return routine.tableColumns().isEmpty()
                ? (routine.row().is("proretset") ? "SETOF " : "")
                        + Types.format(search, routine.row().number("prorettype"))
                : "TABLE(" + columns(routine.tableColumns(), false) + ")";
    }

    private static String body(Image image, InlinedDef.Function function) {
        String query = QueryText.of(function, image.catalog, image.system);
        return function.quoted() ? "AS '" + query.replace("'", "''") + "'" : "BEGIN ATOMIC\n " + query + ";\nEND";
    }

    private static Optional<String> describe(Call call) {
        Search search = call.search();
        Image image = call.image();
        long oid = call.oid(1);
        return switch (call.relation(0).map(Relation::name).orElse("")) {
            case "pg_class" ->
                image.relation(oid)
                        .map(relation -> relation.liveColumns().stream()
                                        .filter(column -> column.number() == call.number(2))
                                        .map(column -> "column " + column.name() + " of ")
                                        .findAny()
                                        .orElse("")
                                + describe(search, relation));
            case "pg_rewrite" -> image.relation(oid).map(view -> "rule _RETURN on " + describe(search, view));
            case "pg_constraint" ->
                Optional.ofNullable(Constraint.all(image).get(oid))
                        .map(each -> "constraint " + each.name() + " on " + describe(search, each.table()));
            case "pg_attrdef" ->
                image.relations(Relation.TABLE)
                        .flatMap(table -> table.liveColumns().stream()
                                .filter(column -> column.oid() == oid)
                                .map(column ->
                                        "default value for column " + column.name() + " of " + describe(search, table)))
                        .findAny();
            case "pg_proc" ->
                Routine.find(image, oid)
                        .map(_ -> "function "
                                + new ObjectNameType(TypeKind.REGPROCEDURE)
                                        .format(ObjectNames.named(search, TypeKind.REGPROCEDURE, oid)));
            case "pg_type" -> Types.find(image, oid).map(_ -> "type " + Types.format(search, oid));
            case "pg_namespace" -> image.schema(oid).map(name -> "schema " + name);
            case "pg_authid" -> image.roleName(oid).map(name -> "role " + name);
            case "pg_database" -> Optional.of(CatalogObject.DATABASE.toString()).filter(_ -> oid == Oids.DATABASE);
            default -> Optional.empty();
        };
    }

    private static String describe(Search search, Relation relation) {
        String kind = switch (relation.kind()) {
            case Relation.TABLE -> "table";
            case Relation.VIEW -> "view";
            case Relation.INDEX -> "index";
            case Relation.SEQUENCE -> "sequence";
            default -> "materialized view";
        };
        return kind + " " + search.written(relation);
    }
}
