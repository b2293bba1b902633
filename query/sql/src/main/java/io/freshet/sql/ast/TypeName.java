package io.freshet.sql.ast;

import io.freshet.expr.CatalogTypes;
import io.freshet.expr.SqlType;
import java.util.List;
import java.util.Optional;

/** A type as written, such as ("character varying", [20]) or ("interval day to second", []). */
public record TypeName(String name, List<Integer> modifiers, boolean array) {
    /** The type, if it is one that only the catalogs use. The standard's domains count as their base types. */
    public Optional<SqlType> ofCatalogs() {
        Optional<SqlType> scalar = switch (bareName()) {
            case "information_schema.sql_identifier" -> Optional.of(SqlType.NAME);
            case "information_schema.cardinal_number" -> Optional.of(SqlType.INT4);
            case "information_schema.character_data", "information_schema.yes_or_no" -> Optional.of(SqlType.VARCHAR);
            case "information_schema.time_stamp" -> Optional.of(SqlType.TIMESTAMPTZ);
            case "pg_node_tree" -> Optional.of(SqlType.TEXT);
            default -> CatalogTypes.named(bareName());
        };
        return scalar.map(type -> array ? type.array() : type);
    }

    public String bareName() {
        return name.replace("pg_catalog.", "");
    }

    /** Without any schema. */
    public String lastName() {
        return name.substring(name.indexOf('.') + 1);
    }

    /** As one of the types that are built in. */
    public SqlType resolve() {
        SqlType type = SqlType.named(name, modifiers);
        return array ? type.array() : type;
    }
}
