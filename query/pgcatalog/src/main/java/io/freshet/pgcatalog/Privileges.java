package io.freshet.pgcatalog;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** {@code has_table_privilege} and its like. A role may ask about itself, and about the others whose names it is told. */
final class Privileges {
    private static final String ON_TABLES = "SELECT|INSERT|UPDATE|DELETE|TRUNCATE|REFERENCES|TRIGGER|MAINTAIN";
    private static final String ON_COLUMNS = "SELECT|INSERT|UPDATE|REFERENCES";
    private static final String GRANT_OPTION = " WITH (GRANT|ADMIN) OPTION";

    /** A question whether a role has one privilege on the object whose name or OID is the argument at {@code at}. */
    private record Question(Call call, int at, long role, String privilege, boolean toGrant) {
        Catalog catalog() {
            return call.image().catalog;
        }

        boolean isSuperuser() {
            return catalog().roles().isSuperuser(role);
        }

        boolean isAllowedOn(long object) {
            return Stream.of(Privilege.values())
                    .filter(known -> !toGrant && known.name().equals(privilege))
                    .findFirst()
                    .map(known -> catalog().rights().allows(role, known, object))
                    .orElseGet(() -> catalog().rights().owns(role, object));
        }

        /** For what everyone may do, and only a superuser could grant. */
        boolean isOpen() {
            return !toGrant || isSuperuser();
        }

        Optional<Long> oid(TypeKind kind) {
            return call.isText(at)
                    ? Optional.of(ObjectNames.find(call.search(), kind, call.text(at))
                            .orElseThrow(() -> ObjectNames.missing(kind, call.text(at))))
                    : Optional.of(call.oid(at));
        }
    }

    private Privileges() {}

    static void define() {
        define("has_table_privilege", "", ON_TABLES, Privileges::onRelation);
        define("has_any_column_privilege", "", ON_COLUMNS, Privileges::onRelation);
        define("has_column_privilege", ", text|int2", ON_COLUMNS, Privileges::onColumn);
        define("has_schema_privilege", "", "USAGE|CREATE", Privileges::onSchema);
        define("has_database_privilege", "", "CREATE|CONNECT|TEMP|TEMPORARY", Privileges::onDatabase);
        define(
                "has_function_privilege",
                "",
                "EXECUTE",
                asked -> asked.oid(TypeKind.REGPROCEDURE)
                        .flatMap(oid -> Routine.find(asked.call.image(), oid))
                        .map(_ -> asked.isOpen()));
        define(
                "has_type_privilege",
                "",
                "USAGE",
                asked -> asked.oid(TypeKind.REGTYPE)
                        .flatMap(oid -> Types.find(asked.call.image(), oid))
                        .map(_ -> asked.isOpen()));
        define("has_language_privilege", "", "USAGE", asked -> Optional.of(asked.isOpen()));
        define(
                "has_tablespace_privilege has_parameter_privilege",
                "",
                "CREATE|SET|ALTER SYSTEM",
                asked -> Optional.of(asked.isSuperuser()));
        define(
                "has_sequence_privilege has_server_privilege has_foreign_data_wrapper_privilege has_largeobject_privilege",
                "",
                "USAGE|SELECT|UPDATE",
                _ -> Optional.empty());
        define("pg_has_role", "", "USAGE|MEMBER|SET", Privileges::onRole);
        CatalogFunctions.define(
                "acldefault(\"char\", oid) aclitem[]",
                call -> Grants.initial(call.image(), (char) call.number(0), call.oid(1)));
        CatalogFunctions.define(
                "pg_get_userbyid(oid) name",
                call -> call.image().roleName(call.oid(0)).orElse("unknown (OID=" + call.oid(0) + ")"));
    }

    static boolean isWritable(Image image, Relation relation) {
        return relation.kind() == Relation.TABLE
                && !relation.isBuiltIn()
                && image.catalog.followed(relation.schema()).isEmpty();
    }

    private static void define(
            String names, String column, String privileges, Function<Question, Optional<Boolean>> answer) {
        Pattern valid = Pattern.compile("(" + privileges + ")(" + GRANT_OPTION + ")?");
        CatalogFunctions.define(
                names + "(text|oid" + column + ", text) bool", call -> ask(call, 0, call.image().role, valid, answer));
        CatalogFunctions.define(
                names + "(name|oid, text|oid" + column + ", text) bool",
                call -> role(call, 0).flatMap(role -> ask(call, 1, role, valid, answer)));
    }

    /** Of a list of privileges, any will do. */
    private static Optional<Boolean> ask(
            Call call, int at, long role, Pattern valid, Function<Question, Optional<Boolean>> answer) {
        List<Question> questions = new ArrayList<>();
        for (String privilege : call.text(call.count() - 1).split(",", -1)) {
            Matcher matcher = valid.matcher(privilege.strip().toUpperCase(Locale.ROOT));
            if (!matcher.matches()) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + privilege.strip() + "\"");
            }
            questions.add(new Question(call, at, role, matcher.group(1), matcher.group(2) != null));
        }
        return questions.stream()
                .flatMap(question -> answer.apply(question).stream())
                .reduce(Boolean::logicalOr);
    }

    /** The id of the role that an argument names. */
    private static Optional<Long> role(Call call, int index) {
        Image image = call.image();
        if (call.isText(index) && call.text(index).equals(Roles.PUBLIC.name())) {
            return Optional.of(Roles.PUBLIC.id());
        }
        long oid = call.isText(index)
                ? ObjectNames.role(image, call.text(index))
                        .orElseThrow(() -> ObjectNames.missing(TypeKind.REGROLE, call.text(index)))
                : call.oid(index);
        return Optional.ofNullable(image.roles().get(oid)).map(RoleDef::id);
    }

    /** That a relation exists is no secret, so one on which the reader has no privilege may be asked about by name. */
    private static Optional<Boolean> onRelation(Question asked) {
        Call call = asked.call;
        if (call.isText(asked.at)
                && call.search().relation(call.text(asked.at)).isEmpty()
                && call.search()
                        .find(Identifiers.parse(call.text(asked.at)), asked.catalog()::relationNamed)
                        .isPresent()) {
            return Optional.of(false);
        }
        return call.relation(asked.at)
                .map(relation -> relation.isBuiltIn()
                        ? asked.isSuperuser()
                                || (asked.privilege.equals("SELECT")
                                        && !asked.toGrant
                                        && !relation.name().matches("pg_authid|pg_shadow"))
                        : asked.isAllowedOn(relation.id()));
    }

    private static Optional<Boolean> onColumn(Question asked) {
        Call call = asked.call;
        int at = asked.at + 1;
        return call.relation(asked.at).flatMap(relation -> {
            if (call.isText(at) && relation.column(call.text(at)).isEmpty()) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"" + call.text(at) + "\" of relation \"" + relation.name() + "\" does not exist");
            }
            return call.isText(at)
                            || relation.liveColumns().stream().anyMatch(column -> column.number() == call.number(at))
                    ? onRelation(asked)
                    : Optional.empty();
        });
    }

    private static Optional<Boolean> onSchema(Question asked) {
        Call call = asked.call;
        Optional<String> schema = call.isText(asked.at)
                ? Optional.of(call.text(asked.at))
                : call.image().schema(call.oid(asked.at));
        return schema.map(name -> Catalog.SYSTEM_SCHEMAS.contains(name)
                ? asked.privilege.equals("USAGE") && asked.isOpen()
                : asked.isAllowedOn(asked.catalog()
                        .schemaNamed(name)
                        .orElseThrow(() -> ObjectNames.missing(TypeKind.REGNAMESPACE, name))));
    }

    private static Optional<Boolean> onDatabase(Question asked) {
        Call call = asked.call;
        if (call.isText(asked.at) && !call.text(asked.at).equals(CatalogObject.DATABASE.name())) {
            throw new SqlException(
                    SqlState.INVALID_CATALOG_NAME, "database \"" + call.text(asked.at) + "\" does not exist");
        }
        return Optional.of(
                        asked.privilege.equals("CONNECT")
                                ? asked.isOpen()
                                : asked.isAllowedOn(CatalogObject.DATABASE.id()))
                .filter(_ -> call.isText(asked.at) || call.oid(asked.at) == Oids.DATABASE);
    }

    /** Only a superuser counts as a member of PostgreSQL's own roles, or is told that a role doesn't exist. */
    private static Optional<Boolean> onRole(Question asked) {
        Call call = asked.call;
        Optional<Long> group = call.isText(asked.at)
                ? asked.catalog().roles().find(call.text(asked.at)).map(RoleDef::id)
                : role(call, asked.at);
        if (group.isEmpty()
                && call.isText(asked.at)
                && call.image().isSuperuser()
                && !call.text(asked.at).startsWith("pg_")) {
            throw ObjectNames.missing(TypeKind.REGROLE, call.text(asked.at));
        }
        return Optional.of(asked.isSuperuser()
                || (!asked.toGrant
                        && group.filter(id -> asked.catalog().roles().actsAs(asked.role, id))
                                .isPresent()));
    }
}
