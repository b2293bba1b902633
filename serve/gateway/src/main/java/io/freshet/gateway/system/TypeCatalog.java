package io.freshet.gateway.system;

import io.freshet.core.Check;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.plan.Catalog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of {@code pg_catalog} about types and collations. A followed database's enums are shown in {@code public}. */
final class TypeCatalog {
    private static final long DEFAULT_COLLATION = 100;

    private record Label(SqlType type, int place, String text) {}

    private TypeCatalog() {}

    static Stream<SystemRelation.Builder<?>> relations() {
        return Stream.of(types(), labels(), ranges(), collations());
    }

    /** {@code attcollation}. */
    static long collationOid(SqlType type) {
        return !type.isCollatable()
                ? 0
                : type.scalar().collated() == null
                        ? DEFAULT_COLLATION
                        : oid(type.collation().name());
    }

    private static long oid(String name) {
        return PgCatalog.FIRST_FREE_OID + Math.floorMod(name.hashCode(), 1L << 28);
    }

    private static SystemRelation.Builder<SqlType> types() {
        return SystemRelation.of("pg_catalog.pg_type", Types::all)
                .column("oid", SqlType.OID, SqlType::oid)
                .column("typname", SqlType.NAME, Types::name)
                .column("typlen", SqlType.INT2, type -> type.kind().length())
                .column("typcategory", SqlType.CHAR, type -> type.kind().category())
                .column(
                        "typelem",
                        SqlType.OID,
                        type -> type.isArray() ? type.elementType().oid() : 0)
                .column(
                        "typarray",
                        SqlType.OID,
                        type -> type.isArray() ? 0 : type.array().oid())
                .column("typinput", SqlType.TEXT, TypeCatalog::input)
                .column(
                        "typnamespace",
                        SqlType.OID,
                        type -> PgCatalog.schemaOid(Types.isUsers(type) ? Catalog.PUBLIC : "pg_catalog"))
                .fixed(SqlType.OID, 0, "typrelid", "typbasetype")
                .column("typcollation", SqlType.OID, TypeCatalog::collationOid)
                .column(
                        "typtype",
                        SqlType.CHAR,
                        type -> type.kind() == TypeKind.ENUM ? 'e' : type.kind().boundKind() != null ? 'r' : 'b')
                .fixed(SqlType.CHAR, ',', "typdelim")
                .fixed(SqlType.INT4, -1, "typtypmod")
                .fixed(SqlType.TEXT, null, "typdefault")
                .fixed(SqlType.BOOLEAN, false, "typnotnull");
    }

    private static String input(SqlType type) {
        return switch (type.kind().category()) {
            case 'A' -> "array_in";
            case 'E' -> "enum_in";
            case 'R' -> "range_in";
            default -> Types.name(type) + "in";
        };
    }

    private static SystemRelation.Builder<Label> labels() {
        return SystemRelation.of(
                        "pg_catalog.pg_enum",
                        caller -> Types.all(caller).stream()
                                .flatMap(TypeCatalog::labelsOf)
                                .toList())
                .column("oid", SqlType.OID, label -> oid(label.type() + "." + label.text()))
                .column("enumtypid", SqlType.OID, label -> label.type().oid())
                .column("enumsortorder", SqlType.FLOAT4, label -> Datum.ofDouble(label.place()))
                .column("enumlabel", SqlType.NAME, Label::text);
    }

    private static Stream<Label> labelsOf(SqlType type) {
        List<String> labels =
                type.detail() instanceof TypeDetail.Enumeration enumeration ? enumeration.labels() : List.of();
        return IntStream.range(0, labels.size()).mapToObj(i -> new Label(type, i + 1, labels.get(i)));
    }

    private static SystemRelation.Builder<TypeKind> ranges() {
        return SystemRelation.of(
                        "pg_catalog.pg_range",
                        _ -> Stream.of(TypeKind.values())
                                .filter(kind -> kind.boundKind() != null)
                                .toList())
                .column("rngtypid", SqlType.OID, TypeKind::oid)
                .column(
                        "rngsubtype",
                        SqlType.OID,
                        kind -> Check.notNull(kind.boundKind(), "a range's bounds")
                                .oid())
                .fixed(SqlType.OID, 0, "rngmultitypid");
    }

    private static SystemRelation.Builder<SqlType> collations() {
        return SystemRelation.of("pg_catalog.pg_collation", caller -> {
                    Map<Long, SqlType> byOid = new TreeMap<>(Map.of(DEFAULT_COLLATION, SqlType.TEXT));
                    Types.ofColumns(caller)
                            .filter(SqlType::isCollatable)
                            .forEach(type -> byOid.putIfAbsent(collationOid(type), type));
                    return List.copyOf(byOid.values());
                })
                .column("oid", SqlType.OID, TypeCatalog::collationOid)
                .column(
                        "collname",
                        SqlType.NAME,
                        type -> type.collated() == null
                                ? "default"
                                : type.collation().name())
                .fixed(SqlType.OID, PgCatalog.schemaOid("pg_catalog"), "collnamespace")
                .column(
                        "collisdeterministic",
                        SqlType.BOOLEAN,
                        type -> type.collation().deterministic());
    }
}
