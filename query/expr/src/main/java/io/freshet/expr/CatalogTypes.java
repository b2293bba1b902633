package io.freshet.expr;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The types that only PostgreSQL's catalogs use. A statement may cast to them, but nothing is declared with one. */
public final class CatalogTypes {
    public static final SqlType INT2_VECTOR = fromZero(SqlType.INT2, true);
    public static final SqlType OID_VECTOR = fromZero(SqlType.OID, true);
    static final int INT2_VECTOR_OID = 22;
    static final int OID_VECTOR_OID = 30;

    private static final Map<String, SqlType> BY_NAME = Stream.concat(
                    Stream.of(TypeKind.values()).filter(TypeKind::isOfCatalogs).map(SqlType::of),
                    Stream.of(INT2_VECTOR, OID_VECTOR))
            .collect(Collectors.toUnmodifiableMap(SqlType::toString, type -> type));

    private CatalogTypes() {}

    public static Optional<SqlType> named(String name) {
        return Optional.ofNullable(BY_NAME.get(name));
    }

    /** Reads a name of these or of any other built-in type, such as {@code regclass} or {@code text[]}. */
    public static SqlType parse(String name) {
        String scalar = name.replace("[]", "");
        SqlType type = named(scalar).orElseGet(() -> SqlType.named(scalar, List.of()));
        return name.endsWith("[]") ? type.array() : type;
    }

    /** One of these or any other built-in type, if there is one with this OID. */
    public static Optional<SqlType> withOid(int oid) {
        return BY_NAME.values().stream()
                .flatMap(type -> Stream.of(type, type.array()))
                .filter(type -> type.oid() == oid)
                .findAny()
                .or(() -> SqlType.ofOid(oid));
    }

    /** The type of an array that is cast from another, whose first index it keeps. */
    public static SqlType castFrom(SqlType from, SqlType to) {
        return from.firstIndex() == 0 && to.isArray() && !to.isVector() ? fromZero(to.elementType(), false) : to;
    }

    private static SqlType fromZero(SqlType element, boolean isVector) {
        return new SqlType(TypeKind.ARRAY, element.modifier(), element, null, new TypeDetail.FromZero(isVector));
    }
}
