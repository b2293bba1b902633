package io.freshet.pgcatalog;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.QualifiedName;
import io.freshet.core.Check;
import io.freshet.expr.CatalogTypes;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The types that the catalogs list: all that PostgreSQL has built in, {@code citext}, and in {@code public} a followed database's enums. */
final class Types {
    static final long DEFAULT_COLLATION = 100;

    private static final Map<Long, Facts.Fact> BUILT_IN = builtIn();
    private static final Map<String, Facts.Fact> BY_NAME = BUILT_IN.values().stream()
            .collect(Collectors.toUnmodifiableMap(type -> type.text("typname"), type -> type));

    /** Those that Freshet lacks, and that SQL has another name for. */
    private static final Map<String, String> SQL_NAMES =
            Map.of("timetz", "time with time zone", "varbit", "bit varying", "any", "\"any\"");

    private static final Map<Long, Long> OPERATOR_CLASSES = Facts.of("pg_opclass").stream()
            .collect(Collectors.toUnmodifiableMap(each -> each.number("opcintype"), Facts.Fact::oid));

    private Types() {}

    private static Map<Long, Facts.Fact> builtIn() {
        Map<Long, Facts.Fact> types = new TreeMap<>(Facts.byOid("pg_type"));
        SqlType citext = SqlType.of(TypeKind.CITEXT);
        for (SqlType type : List.of(citext, citext.array())) {
            Facts.Fact text = Check.notNull(
                    types.get((long) (type.isArray() ? SqlType.TEXT.array() : SqlType.TEXT).oid()), "text");
            types.put((long) type.oid(), like(text, type, "citext").with("typispreferred", "f"));
        }
        return types;
    }

    private static Facts.Fact like(Facts.Fact model, SqlType type, String name) {
        return model.with("oid", type.oid())
                .with("typname", type.isArray() ? "_" + name : name)
                .with(
                        type.isArray() ? "typelem" : "typarray",
                        (type.isArray() ? type.elementType() : type.array()).oid());
    }

    static Collection<Facts.Fact> builtIns() {
        return BUILT_IN.values();
    }

    /** The type in which a column of the catalogs gives its values. A domain's is its base, and any that Freshet lacks is text. */
    static SqlType standIn(long oid) {
        Facts.Fact type = BUILT_IN.get(oid);
        if (type != null && type.number("typbasetype") != 0) {
            return standIn(type.number("typbasetype"));
        }
        return CatalogTypes.withOid((int) oid)
                .orElse(oid == TypeKind.ARRAY.oid() ? SqlType.TEXT.array() : SqlType.TEXT);
    }

    /** Whether Freshet has values of it, or it stands for any of a family. */
    static boolean isSupported(long oid) {
        return CatalogTypes.withOid((int) oid).isPresent()
                || Stream.ofNullable(BUILT_IN.get(oid))
                        .anyMatch(type ->
                                type.text("typname").matches("any(compatible)?(element|array|nonarray|enum|range)?"));
    }

    /** Of the columns that the role may see, by their OIDs. */
    static Map<Long, SqlType> enums(Image image) {
        return image.once("enums", () -> {
            Map<Long, SqlType> enums = new TreeMap<>();
            Stream.concat(ofColumns(image), ofColumns(image).map(EnumNamesakes::inPlans))
                    .filter(type -> type.kind() == TypeKind.ENUM)
                    .flatMap(type -> Stream.of(type, type.array()))
                    .forEach(type -> enums.putIfAbsent((long) type.oid(), type));
            return enums;
        });
    }

    static Stream<SqlType> ofColumns(Image image) {
        return image.relations.stream()
                .flatMap(relation -> relation.liveColumns().stream())
                .map(column -> column.type().scalar());
    }

    /** An enum's or its array's row. */
    static Facts.Fact describe(Image image, SqlType type) {
        String name = ((TypeDetail.Named) Check.notNull(type.scalar().detail(), "the enum's name")).name();
        // Drivers join it with pg_namespace, where a role that has only a plain view finds no source.
        Facts.Fact described = like(modelOf(type), type, name)
                .with(
                        "typnamespace",
                        EnumNamesakes.sourceOf(type).map(image.schemas::get).orElse(Oids.PUBLIC_SCHEMA));
        return type.isArray()
                ? described
                : described
                        .with("typtype", 'e')
                        .with("typcategory", 'E')
                        .with("typinput", Routine.builtInOid("enum_in"))
                        .with("typoutput", Routine.builtInOid("enum_out"))
                        .with("typreceive", Routine.builtInOid("enum_recv"))
                        .with("typsend", Routine.builtInOid("enum_send"));
    }

    private static Facts.Fact modelOf(SqlType type) {
        return Check.notNull(BY_NAME.get(type.isArray() ? "_int4" : "int4"), "int4");
    }

    /** The row of a type that is stored as the column's is. */
    static Facts.Fact storageOf(Relation.Column column) {
        Facts.Fact type = BUILT_IN.get(column.typeOid());
        return type != null ? type : modelOf(column.type());
    }

    static Optional<Facts.Fact> find(Image image, long oid) {
        return Optional.ofNullable(BUILT_IN.get(oid))
                .or(() -> Optional.ofNullable(enums(image).get(oid)).map(type -> describe(image, type)));
    }

    /** By its {@code typname}, or by the name that SQL has for it. */
    static Optional<Facts.Fact> find(Image image, QualifiedName name) {
        String own = SQL_NAMES.entrySet().stream()
                .filter(each -> each.getValue().equals(name.name()))
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(name.name());
        Stream<Facts.Fact> candidates = name.schema().equals(Catalog.PUBLIC)
                        || image.catalog.followed(name.schema()).isPresent()
                ? enums(image).values().stream().map(type -> describe(image, type))
                : Stream.ofNullable(BY_NAME.get(own));
        return candidates
                .filter(type -> nameOf(image, type).equals(new QualifiedName(name.schema(), own)))
                .findAny();
    }

    static QualifiedName nameOf(Image image, Facts.Fact type) {
        return new QualifiedName(
                image.schema(type.number("typnamespace")).orElse(Catalog.PUBLIC), type.text("typname"));
    }

    /** What {@code format_type} gives. */
    static String format(Search search, long oid, int modifier) {
        Facts.Fact type = find(search.image(), oid).orElse(null);
        if (type == null) {
            return oid == 0 ? "-" : "???";
        }
        if (type.text("typname").startsWith("_") && type.number("typelem") != 0) {
            return format(search, type.number("typelem"), modifier) + "[]";
        }
        QualifiedName name = nameOf(search.image(), type);
        return SqlType.ofOid((int) oid)
                .map(own -> new SqlType(own.kind(), Math.max(SqlType.NO_MODIFIER, modifier), null).toString())
                .orElseGet(() -> name.schema().equals(Schemas.SYSTEM)
                        ? SQL_NAMES.getOrDefault(name.name(), name.name())
                        : search.written(
                                name, other -> find(search.image(), other).isPresent()));
    }

    static String format(Search search, long oid) {
        return format(search, oid, SqlType.NO_MODIFIER);
    }

    static long collationOid(SqlType type) {
        if (!type.isCollatable()) {
            return 0;
        }
        return type.scalar().collated() == null && type.scalar().kind() != TypeKind.NAME
                ? DEFAULT_COLLATION
                : collationOid(type.collation().name());
    }

    private static long collationOid(String name) {
        return Facts.of("pg_collation").stream()
                .filter(each -> each.text("collname").equals(name))
                .map(Facts.Fact::oid)
                .findAny()
                .orElseGet(() -> Oids.of(name));
    }

    /** The names of those that are built in, and of those that the role's columns have, by their OIDs. */
    static Map<Long, String> collations(Image image) {
        return image.once("collations", () -> {
            Map<Long, String> names = new TreeMap<>();
            Facts.of("pg_collation").forEach(each -> names.put(each.oid(), each.text("collname")));
            ofColumns(image)
                    .filter(type -> type.collated() != null)
                    .forEach(type ->
                            names.put(collationOid(type), type.collation().name()));
            return names;
        });
    }

    static long operatorClass(SqlType type) {
        long indexed = switch (type.kind()) {
            case VARCHAR, CITEXT, OPAQUE -> SqlType.TEXT.oid();
            case CIDR -> TypeKind.INET.oid();
            default ->
                type.kind().boundKind() != null
                        ? Check.notNull(BY_NAME.get("anyrange"), "anyrange").oid()
                        : type.kind().oid();
        };
        return OPERATOR_CLASSES.getOrDefault(indexed, 0L);
    }
}
