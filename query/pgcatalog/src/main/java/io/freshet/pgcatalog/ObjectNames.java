package io.freshet.pgcatalog;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.CatalogTypes;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.ObjectNameType;
import io.freshet.expr.value.ValueType;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.syntax.Parser;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The casts to {@code regclass} and its like, and the functions that give NULL where those fail. */
final class ObjectNames {
    private static final Pattern CALL = Pattern.compile("([^(]++)\\((.*)\\)\\s*+", Pattern.DOTALL);

    private ObjectNames() {}

    static void define() {
        for (TypeKind kind : TypeKind.values()) {
            if (kind.namesObjects()) {
                define(kind, kind.sqlName());
            }
        }
        CatalogFunctions.define("to_regtypemod(text) int4", call -> {
            TypeName name = Parser.parseType(call.text(0));
            return SqlType.isNamed(name.name())
                    ? Optional.of(name.resolve().modifier())
                    : type(call.search(), call.text(0)).map(_ -> SqlType.NO_MODIFIER);
        });
    }

    private static void define(TypeKind kind, String type) {
        CatalogFunctions.define(
                type + "(text|oid) " + type,
                call -> cast(call, kind, call.arguments().getFirst()));
        CatalogFunctions.define(
                type + "[](text[]|oid[]) " + type + "[]",
                call -> ArrayValues.map(call.arguments().getFirst(), each -> cast(call, kind, each)));
        CatalogFunctions.define(
                "to_" + type + "(text) " + type,
                call -> find(call.search(), kind, call.text(0)).map(oid -> named(call.search(), kind, oid)));
    }

    private static Datum cast(Call call, TypeKind kind, Datum value) {
        long oid = call.types().getFirst().isCollatable()
                ? find(call.search(), kind, value.text()).orElseThrow(() -> missing(kind, value.text()))
                : value.word();
        return named(call.search(), kind, oid);
    }

    static Datum named(Search search, TypeKind kind, long oid) {
        Image image = search.image();
        Optional<String> name = switch (kind) {
            case REGCLASS -> image.relation(oid).map(search::written);
            case REGTYPE ->
                Types.find(image, oid)
                        .filter(_ -> CatalogTypes.withOid((int) oid).isEmpty())
                        .map(_ -> Types.format(search, oid));
            case REGNAMESPACE -> image.schema(oid).map(Identifiers::quote);
            case REGROLE -> image.roleName(oid).map(Identifiers::quote);
            case REGCOLLATION ->
                Optional.ofNullable(Types.collations(image).get(oid)).map(Identifiers::quote);
            case REGPROC ->
                Routine.find(image, oid)
                        .map(routine -> Routine.named(image, routine.name()).size() > 1
                                ? routine.name().quoted()
                                : search.written(
                                        routine.name(),
                                        other -> !Routine.named(image, other).isEmpty()));
            case REGPROCEDURE ->
                Routine.find(image, oid)
                        .map(routine -> search.written(routine.name(), routine.twinIn(image))
                                + parameters(search, routine.parameterTypes()));
            case REGOPER, REGOPERATOR ->
                operators()
                        .filter(each -> each.oid() == oid)
                        .findAny()
                        .map(each -> each.text("oprname")
                                + (kind == TypeKind.REGOPER ? "" : parameters(search, operands(each))));
            default -> Optional.empty();
        };
        return name.map(text -> ObjectNameType.of(oid, text))
                .orElseGet(() -> kind == TypeKind.REGPROC ? Routine.builtInName(oid) : Datum.of(oid));
    }

    private static String parameters(Search search, List<Long> types) {
        return "(" + String.join(",", Lists.map(types, type -> type == 0 ? "NONE" : Types.format(search, type))) + ")";
    }

    static Optional<Long> find(Search search, TypeKind kind, String text) {
        if (text.matches("\\d++|-")) {
            return Optional.of(ValueType.of(SqlType.of(kind)).parse(text).word());
        }
        Image image = search.image();
        return switch (kind) {
            case REGCLASS -> search.relation(text).map(Relation::oid);
            case REGTYPE -> type(search, text);
            case REGNAMESPACE ->
                Optional.of(only(text))
                        .filter(name -> image.schemas.containsKey(name) || Schemas.BUILT_IN.containsKey(name))
                        .map(image::schemaOid);
            case REGROLE -> role(image, only(text));
            case REGCOLLATION ->
                Types.collations(image).entrySet().stream()
                        .filter(each ->
                                each.getValue().equals(Identifiers.parse(text).getLast()))
                        .map(Map.Entry::getKey)
                        .findAny();
            case REGPROC ->
                search.find(
                        Identifiers.parse(text),
                        name -> unique(Lists.map(Routine.named(image, name), Routine::oid), text));
            case REGPROCEDURE ->
                search.find(
                        Identifiers.parse(call(text).group(1)),
                        name -> Routine.named(image, name).stream()
                                .filter(routine -> routine.parameterTypes().equals(types(search, text)))
                                .map(Routine::oid)
                                .findAny());
            case REGOPER -> unique(operators(text).map(Facts.Fact::oid).toList(), text);
            case REGOPERATOR ->
                operators(call(text).group(1))
                        .filter(each -> operands(each).equals(types(search, text)))
                        .map(Facts.Fact::oid)
                        .findAny();
            default -> Optional.empty();
        };
    }

    static Optional<Long> role(Image image, String name) {
        return image.catalog
                .roles()
                .find(name)
                .map(role -> image.oids.of(role.id()))
                .filter(image.roles()::containsKey);
    }

    private static Optional<Long> type(Search search, String text) {
        TypeName name = Parser.parseType(text);
        if (SqlType.isNamed(name.name())) {
            return Optional.of((long) name.resolve().oid());
        }
        return search.find(List.of(name.name().split("\\.", 2)), full -> Types.find(search.image(), full))
                .map(type -> type.number(name.array() ? "typarray" : "oid"));
    }

    private static Matcher call(String text) {
        Matcher matcher = CALL.matcher(text);
        if (!matcher.matches()) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "expected a name and its parameters in parentheses: \"" + text + "\"");
        }
        return matcher;
    }

    private static List<Long> types(Search search, String call) {
        return Stream.of(call(call).group(2).split(",(?![\\s\\d]*+\\))"))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .map(name -> name.equalsIgnoreCase("none")
                        ? Long.valueOf(0)
                        : type(search, name).orElseThrow(() -> missing(TypeKind.REGTYPE, name)))
                .toList();
    }

    private static Stream<Facts.Fact> operators() {
        return Facts.of("pg_operator").stream();
    }

    private static Stream<Facts.Fact> operators(String symbol) {
        return operators()
                .filter(each -> each.text("oprname").equals(symbol.strip().replace("pg_catalog.", "")));
    }

    private static List<Long> operands(Facts.Fact operator) {
        return List.of(operator.number("oprleft"), operator.number("oprright"));
    }

    private static Optional<Long> unique(List<Long> found, String name) {
        if (found.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_FUNCTION, "more than one function or operator is named \"" + name + "\"");
        }
        return found.stream().findAny();
    }

    private static String only(String text) {
        List<String> parts = Identifiers.parse(text);
        if (parts.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid name syntax: \"" + text + "\"");
        }
        return parts.getFirst();
    }

    static SqlException missing(TypeKind kind, String name) {
        String what = " \"" + name + "\" does not exist";
        return switch (kind) {
            case REGCLASS -> new SqlException(SqlState.UNDEFINED_TABLE, "relation" + what);
            case REGNAMESPACE -> new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema" + what);
            case REGPROC, REGPROCEDURE -> new SqlException(SqlState.UNDEFINED_FUNCTION, "function" + what);
            case REGOPER, REGOPERATOR -> new SqlException(SqlState.UNDEFINED_FUNCTION, "operator" + what);
            case REGCONFIG, REGDICTIONARY -> SqlException.unsupported("text search");
            default ->
                new SqlException(SqlState.UNDEFINED_OBJECT, kind.sqlName().substring("reg".length()) + what);
        };
    }
}
