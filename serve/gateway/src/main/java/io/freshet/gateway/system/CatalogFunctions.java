package io.freshet.gateway.system;

import static io.freshet.expr.SqlType.OID;
import static io.freshet.expr.SqlType.TEXT;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.Identifiers;
import io.freshet.plan.access.RoleDef;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The session's functions behind {@link Macros}, and those that find a relation or a type by its name. */
final class CatalogFunctions {
    private CatalogFunctions() {}

    static void defineAll() {
        perRelation("$oids", OID, (relation, _) -> relation.oid());
        array(
                "$names",
                TEXT,
                caller -> Relation.withIndexes(caller).stream().map(relation -> relation.qualifiedName(caller)));
        // Under the usual search path that is none of them.
        array(
                "$unusually_visible",
                OID,
                caller -> Relation.withIndexes(caller).stream()
                        .filter(relation -> relation.isVisible(caller) != (relation.oid() >= Relation.FIRST_VIEW_OID))
                        .map(Relation::oid));
        array("$role_oids", OID, caller -> RoleCatalog.named(caller).map(role -> RoleCatalog.roleOid(role.id())));
        array("$roles", SqlType.NAME, caller -> RoleCatalog.named(caller).map(RoleDef::name));
        array(
                "$commented",
                TEXT,
                caller -> Comments.of(caller).stream().map(comment -> comment.oid() + " " + comment.column()));
        array("$comments", TEXT, caller -> Comments.of(caller).stream().map(Comments.Comment::text));
        array(
                "$function_oids",
                OID,
                caller -> FunctionCatalog.of(caller).stream().map(FunctionCatalog::oid));
        array(
                "$function_arguments",
                TEXT,
                caller -> FunctionCatalog.of(caller).stream()
                        .map(function -> FunctionCatalog.describe(function.parameters())));
        array(
                "$function_results",
                TEXT,
                caller -> FunctionCatalog.of(caller).stream().map(FunctionCatalog::result));
        perRelation("$keys", TEXT, (_, index) -> index == null ? "" : index.keyList());
        perRelation(
                "$definitions", TEXT, (relation, index) -> index == null ? relation.definition() : index.definition());
        SystemFunctions.define(
                "$type_oids",
                List.of(),
                OID.array(),
                (caller, _) -> enums(caller).map(SqlType::oid).toList());
        SystemFunctions.define(
                "$type_names",
                List.of(),
                TEXT.array(),
                (caller, _) -> enums(caller).map(SqlType::toString).toList());
        SystemFunctions.define("$schemas", List.of(), TEXT.array(), (caller, _) -> PgCatalog.schemas(caller));
        SystemFunctions.define(
                "$schema_oids",
                List.of(),
                OID.array(),
                (caller, _) -> PgCatalog.schemas(caller).stream()
                        .map(PgCatalog::schemaOid)
                        .toList());
        SystemFunctions.define(
                "$regclass",
                List.of(TEXT),
                OID,
                (caller, arguments) -> relationOid(caller, arguments.getFirst().text()));
        SystemFunctions.define(
                "to_regclass",
                List.of(TEXT),
                TEXT,
                (caller, arguments) -> find(caller, arguments.getFirst().text())
                        .map(relation -> relation.qualifiedName(caller))
                        .orElse(null));
        SystemFunctions.define(
                "$regtype",
                List.of(TEXT),
                OID,
                (caller, arguments) -> typeOid(caller, arguments.getFirst().text()));
        SystemFunctions.define(
                "to_regtype",
                List.of(TEXT),
                OID,
                (caller, arguments) ->
                        typeOidOrNull(caller, arguments.getFirst().text()));
    }

    private static void array(String name, SqlType type, Function<Caller, Stream<?>> elements) {
        SystemFunctions.define(
                name,
                List.of(),
                type.array(),
                (caller, _) -> elements.apply(caller).toList());
    }

    private static int typeOid(Caller caller, String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        return Types.all(caller).stream()
                .filter(type -> Types.isUsers(type) && List.of(name, lower).contains(type.toString()))
                .findFirst()
                .orElseGet(() -> SqlType.named(lower, List.of()))
                .oid();
    }

    private static Stream<SqlType> enums(Caller caller) {
        return Types.all(caller).stream().filter(Types::isUsers);
    }

    private static @Nullable Integer typeOidOrNull(Caller caller, String name) {
        try {
            return typeOid(caller, name);
        } catch (SqlException unknown) {
            return null;
        }
    }

    /** An array with a value for each table, index and view, given the relation and, if it is an index, what it indexes. */
    private static void perRelation(
            String name, SqlType type, BiFunction<Relation, Relation.@Nullable Indexed, @Nullable Object> value) {
        SystemFunctions.define(name, List.of(), type.array(), (caller, _) -> {
            List<@Nullable Object> values = new ArrayList<>();
            for (Relation relation : Relation.of(caller)) {
                values.add(value.apply(relation, null));
                relation.indexed().forEach(index -> values.add(value.apply(index.asRelation(), index)));
            }
            return values;
        });
    }

    /** The catalog's own tables are not listed in it, and only those that comments are filed under have OIDs. */
    private static long relationOid(Caller caller, String name) {
        if (name.matches("\\d{1,10}")) {
            return Long.parseLong(name);
        }
        if (name.matches("(pg_catalog\\.)?pg_\\w+")) {
            return Comments.CLASSES.getOrDefault(name.replace("pg_catalog.", ""), 0);
        }
        return find(caller, name)
                .orElseThrow(
                        () -> new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"))
                .oid();
    }

    private static Optional<Relation> find(Caller caller, String name) {
        List<String> parts = Identifiers.parse(name);
        return Relation.withIndexes(caller).stream()
                .filter(relation -> parts.equals(List.of(relation.schema(), relation.name()))
                        || (parts.equals(List.of(relation.name())) && relation.isVisible(caller)))
                .findFirst();
    }
}
