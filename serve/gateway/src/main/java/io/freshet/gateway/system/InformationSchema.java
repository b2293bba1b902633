package io.freshet.gateway.system;

import static io.freshet.expr.SqlType.INT4;
import static io.freshet.expr.SqlType.NAME;
import static io.freshet.expr.SqlType.TEXT;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The standard's catalog. Unlike PostgreSQL's, it lists materialized views, since they are what people come to read. */
final class InformationSchema {
    private InformationSchema() {}

    static List<SystemRelation> relations() {
        return List.of(
                SystemRelation.of("information_schema.schemata", PgCatalog::schemas)
                        .fixed(NAME, Caller.DATABASE, "catalog_name")
                        .column("schema_name", NAME, schema -> schema)
                        .build(),
                SystemRelation.of("information_schema.tables", Relation::of)
                        .fixed(NAME, Caller.DATABASE, "table_catalog")
                        .column("table_schema", NAME, Relation::schema)
                        .column("table_name", NAME, Relation::name)
                        .column("table_type", TEXT, each -> each.kind() != Relation.TABLE ? "VIEW" : "BASE TABLE")
                        .build(),
                columns());
    }

    private static SystemRelation columns() {
        return SystemRelation.of("information_schema.columns", Relation::attributes)
                .fixed(NAME, Caller.DATABASE, "table_catalog")
                .column("table_schema", NAME, each -> each.relation().schema())
                .column("table_name", NAME, each -> each.relation().name())
                .column("column_name", NAME, each -> each.column().name())
                .column("ordinal_position", INT4, Relation.Attribute::number)
                .column(
                        "column_default",
                        TEXT,
                        each -> Types.describe(each.column().defaultValue()))
                .column("is_nullable", TEXT, each -> each.column().notNull() ? "NO" : "YES")
                .column("data_type", TEXT, each -> dataType(each.column().type()))
                .column("character_maximum_length", INT4, each -> modifier(each, TypeKind.VARCHAR, SqlType::maxLength))
                .column("numeric_precision", INT4, each -> modifier(each, TypeKind.NUMERIC, SqlType::numericPrecision))
                .column("numeric_scale", INT4, each -> modifier(each, TypeKind.NUMERIC, SqlType::numericScale))
                .column(
                        "collation_name",
                        NAME,
                        each -> each.column().type().scalar().collated() == null
                                ? null
                                : each.column().type().collation().name())
                .column("udt_name", NAME, each -> Types.name(each.column().type()))
                .build();
    }

    private static String dataType(SqlType type) {
        return type.isArray()
                ? "ARRAY"
                : Types.isUsers(type) ? "USER-DEFINED" : type.kind().sqlName();
    }

    private static @Nullable Integer modifier(
            Relation.Attribute attribute, TypeKind kind, ToIntFunction<SqlType> part) {
        SqlType type = attribute.column().type();
        return type.kind() == kind && type.hasModifier() ? part.applyAsInt(type) : null;
    }
}
