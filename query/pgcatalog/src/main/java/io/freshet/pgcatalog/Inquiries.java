package io.freshet.pgcatalog;

import io.freshet.core.Check;
import io.freshet.expr.SqlType;
import io.freshet.plan.SortKey;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The catalogs' smaller functions: comments, visibility, properties, and those about storage, of which nothing is known. */
final class Inquiries {
    /** The bits for UPDATE, INSERT and DELETE. */
    private static final int ALL_WRITES = 28;

    private Inquiries() {}

    static void define() {
        CatalogFunctions.define("obj_description(oid) text", call -> Comments.on(call.image(), call.oid(0)));
        CatalogFunctions.define(
                "obj_description shobj_description(oid, name) text",
                call -> Comments.on(call.image(), call.text(1), call.oid(0), 0));
        CatalogFunctions.define(
                "col_description(oid, int4) text",
                call -> Comments.on(call.image(), "pg_class", call.oid(0), (int) call.number(1)));
        CatalogFunctions.define(
                "pg_encoding_to_char(int4) name", call -> call.number(0) == ServerListings.UTF8 ? "UTF8" : "");
        CatalogFunctions.define(
                "pg_char_to_encoding(name) int4",
                call -> call.text(0).matches("(?i)utf-?8|unicode") ? ServerListings.UTF8 : -1);
        CatalogFunctions.define("nameconcatoid(name, oid) name", call -> call.text(0) + "_" + call.oid(1));
        defineVisibility();
        defineProperties();
        defineStorage();
        Map.of("_pg_char_max_length", "character_maximum_length", "_pg_char_octet_length", "character_octet_length")
                .forEach(Inquiries::defineFigure);
        Stream.of(
                        "numeric_precision",
                        "numeric_precision_radix",
                        "numeric_scale",
                        "datetime_precision",
                        "interval_type")
                .forEach(figure -> defineFigure("_pg_" + figure, figure));
        CatalogFunctions.define(
                "_pg_index_position(oid, int2) int4",
                call -> call.image()
                        .index(call.oid(0))
                        .map(each -> each.keyNumbers().indexOf((int) call.number(1)) + 1)
                        .filter(place -> place > 0));
    }

    private static void defineFigure(String function, String figure) {
        CatalogFunctions.define(
                function + "(oid, int4) " + (figure.equals("interval_type") ? "text" : "int4"),
                call -> SqlType.ofOid((int) call.oid(0))
                        .filter(type -> !type.isArray())
                        .map(type ->
                                new SqlType(type.kind(), Math.max(SqlType.NO_MODIFIER, (int) call.number(1)), null))
                        .map(Check.notNull(StandardTypes.FIGURES.get(figure), figure)));
    }

    private static void defineVisibility() {
        CatalogFunctions.define(
                "pg_table_is_visible(oid) bool", call -> call.relation(0).map(call.search()::isVisible));
        CatalogFunctions.define(
                "pg_type_is_visible(oid) bool",
                call -> Types.find(call.image(), call.oid(0))
                        .map(type -> call.search()
                                .isVisible(
                                        Types.nameOf(call.image(), type),
                                        other -> Types.find(call.image(), other).isPresent())));
        CatalogFunctions.define(
                "pg_function_is_visible(oid) bool",
                call -> call.routine()
                        .map(routine -> call.search().isVisible(routine.name(), routine.twinIn(call.image()))));
        // All of these are in pg_catalog.
        CatalogFunctions.define(
                "pg_collation_is_visible pg_operator_is_visible pg_opclass_is_visible pg_opfamily_is_visible(oid) bool",
                _ -> true);
        CatalogFunctions.define(
                "pg_conversion_is_visible pg_statistics_obj_is_visible pg_ts_config_is_visible pg_ts_dict_is_visible pg_ts_parser_is_visible"
                        + " pg_ts_template_is_visible(oid) bool",
                _ -> null);
        CatalogFunctions.define("pg_is_other_temp_schema(oid) bool", _ -> false);
        CatalogFunctions.define("pg_my_temp_schema() oid", _ -> 0);
    }

    private static void defineProperties() {
        CatalogFunctions.define(
                "pg_relation_is_updatable(regclass, bool) int4", call -> isWritable(call) ? ALL_WRITES : 0);
        CatalogFunctions.define("pg_column_is_updatable(regclass, int2, bool) bool", Inquiries::isWritable);
        CatalogFunctions.define("pg_relation_is_publishable row_security_active(regclass) bool", _ -> false);
        CatalogFunctions.define("pg_partition_root(regclass) regclass", _ -> null);
        CatalogFunctions.define("pg_get_replica_identity_index(regclass) regclass", _ -> null);
        CatalogFunctions.define(
                "pg_indexam_has_property(oid, text) bool",
                call -> call.text(1).matches("can_(order|unique|multi_col)"));
        CatalogFunctions.define(
                "pg_index_has_property(regclass, text) bool",
                call -> call.image().index(call.oid(0)).map(_ -> call.text(1).matches("(index|backward)_scan")));
        CatalogFunctions.define(
                "pg_index_column_has_property(regclass, int4, text) bool",
                call -> call.image()
                        .index(call.oid(0))
                        .map(each -> each.index().keys())
                        .filter(keys -> call.number(1) >= 1 && call.number(1) <= keys.size())
                        .map(keys -> hasProperty(keys.get((int) call.number(1) - 1), call.text(2))));
    }

    private static boolean isWritable(Call call) {
        return call.relation(0)
                .filter(relation -> Privileges.isWritable(call.image(), relation))
                .isPresent();
    }

    private static boolean hasProperty(SortKey key, String property) {
        return switch (property) {
            case "asc", "desc" -> key.descending() == property.equals("desc");
            case "nulls_first", "nulls_last" -> key.nullsFirst() == property.equals("nulls_first");
            default -> property.matches("orderable|returnable");
        };
    }

    private static void defineStorage() {
        for (String declaration : List.of(
                "pg_relation_size pg_table_size pg_indexes_size pg_total_relation_size pg_sequence_last_value(regclass) int8",
                "pg_relation_size(regclass, text) int8",
                "pg_database_size pg_tablespace_size(oid|name) int8",
                "pg_relation_filenode(regclass) oid",
                "pg_relation_filepath(regclass) text",
                "pg_collation_actual_version pg_database_collation_actual_version(oid) text",
                "pg_stat_get_numscans pg_stat_get_live_tuples pg_stat_get_dead_tuples pg_stat_get_tuples_returned pg_stat_get_tuples_fetched"
                        + " pg_stat_get_tuples_inserted pg_stat_get_tuples_updated pg_stat_get_tuples_deleted(oid) int8",
                "age mxid_age(xid) int4")) {
            CatalogFunctions.define(declaration, _ -> null);
        }
        CatalogFunctions.define("pg_tablespace_location(oid) text", _ -> "");
    }
}
