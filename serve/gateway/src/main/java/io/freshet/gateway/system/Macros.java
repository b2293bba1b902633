package io.freshet.gateway.system;

import io.freshet.sql.Sql;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The catalog's functions that are applied to each row, written as SQL over their arguments. Those that look something
 * up use two arrays from {@link CatalogFunctions}, which the session computes once for the statement.
 */
final class Macros {
    private static final Map<String, Expression> BODIES = new HashMap<>();

    static {
        define(
                "pg_table_is_visible/1",
                "($1::oid >= '" + Relation.FIRST_VIEW_OID + "') <> ($1::oid = ANY (\"$unusually_visible\"()))");
        define("pg_type_is_visible/1 pg_function_is_visible/1", "$1 IS NOT NULL");
        define("pg_get_userbyid/1", lookUp("$roles", "$role_oids", "$1::oid"));
        define(
                "obj_description/1 obj_description/2 shobj_description/2",
                lookUp("$comments", "$commented", "$1::oid::text || ' 0'"));
        define("col_description/2", lookUp("$comments", "$commented", "$1::oid::text || ' ' || $2::int::text"));
        define(
                "pg_get_function_arguments/1 pg_get_function_identity_arguments/1",
                lookUp("$function_arguments", "$function_oids", "$1::oid"));
        define("pg_get_function_result/1", lookUp("$function_results", "$function_oids", "$1::oid"));
        define("pg_encoding_to_char/1", "'UTF8'::name");
        define("pg_get_expr/2 pg_get_expr/3", "$1::text");
        define("pg_get_viewdef/1 pg_get_viewdef/2", lookUp("$definitions"));
        define("pg_get_constraintdef/1 pg_get_constraintdef/2", "'PRIMARY KEY (' || " + lookUp("$keys") + " || ')'");
        define("pg_get_indexdef/1", lookUp("$definitions"));
        define(
                "pg_get_indexdef/3",
                "CASE $2 WHEN 0 THEN " + lookUp("$definitions") + " ELSE split_part(" + lookUp("$keys")
                        + ", ', ', $2::int) END");
        define(
                "format_type/2",
                "coalesce((\"$type_names\"())[array_position(\"$type_oids\"(), $1::oid)], \"$format_type\"($1, $2))");
        define("pg_partition_ancestors/1", "$1::oid");
        define("pg_relation_is_publishable/1", "false");
        define("pg_get_ruledef/2 pg_get_statisticsobjdef_columns/1", "NULL::text");
        define("pg_table_size/1 pg_relation_size/1 pg_total_relation_size/1", "NULL::bigint");

        // A cast to one of the reg types: from a name it gives the OID, and from an OID the name.
        define("text::regclass/1", "\"$regclass\"($1)");
        define("oid::regclass/1", lookUp("$names"));
        define("text::regtype/1", "\"$regtype\"($1)");
        define("oid::regtype/1", "format_type($1::oid, NULL)");
        define("oid::regnamespace/1", "(\"$schemas\"())[array_position(\"$schema_oids\"(), $1::oid)]");
        define("text::regproc/1", "replace($1, 'pg_catalog.', '')");
    }

    private Macros() {}

    static Optional<Expression> find(String name, int arguments) {
        return Optional.ofNullable(BODIES.get(name + "/" + arguments));
    }

    private static String lookUp(String values) {
        return lookUp(values, "$oids", "$1::oid");
    }

    private static String lookUp(String values, String keys, String key) {
        return "(\"" + values + "\"())[array_position(\"" + keys + "\"(), " + key + ")]";
    }

    private static void define(String signatures, String body) {
        Statement.Select select =
                (Statement.Select) Sql.parse("SELECT " + body).getFirst().statement();
        Expression expression =
                ((Query.Select) select.query().body()).items().getFirst().value();
        for (String signature : signatures.split(" ", -1)) {
            BODIES.put(signature, expression);
        }
    }
}
