package io.freshet.pgcatalog;

import io.freshet.expr.CatalogTypes;
import io.freshet.expr.Collation;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What {@code pg_catalog} shows of types, casts, operators and collations. */
final class TypeListings {
    private TypeListings() {}

    static void define() {
        Listings.defineBuiltIn("pg_type", sheet -> Types.builtIns().forEach(type -> type(type, sheet)));
        Listings.define(
                "pg_type",
                (image, sheet) ->
                        Types.enums(image).values().forEach(type -> type(Types.describe(image, type), sheet)));
        Listings.define("pg_enum", (image, sheet) -> Types.enums(image).values().forEach(type -> labels(type, sheet)));
        Listings.defineBuiltIn(
                "pg_range",
                sheet -> Facts.of("pg_range").forEach(range -> sheet.row().set(range)));
        Listings.defineBuiltIn(
                "pg_cast", sheet -> casts().forEach(cast -> sheet.row().set(cast)));
        Listings.defineBuiltIn(
                "pg_operator", sheet -> operators().forEach(operator -> builtIn(operator, "opr", sheet)));
        Listings.defineBuiltIn(
                "pg_opclass", sheet -> Facts.of("pg_opclass").forEach(each -> builtIn(each, "opc", sheet)));
        Listings.defineBuiltIn(
                "pg_opfamily", sheet -> Facts.of("pg_opfamily").forEach(each -> builtIn(each, "opf", sheet)));
        Listings.defineBuiltIn(
                "pg_collation",
                sheet -> Facts.of("pg_collation")
                        .forEach(each -> builtIn(each, "coll", sheet).set("collisdeterministic", true)));
        Listings.define("pg_collation", TypeListings::collations);
    }

    static Stream<Facts.Fact> casts() {
        return Facts.of("pg_cast").stream()
                .filter(cast -> isAllowed(cast.number("castsource"), cast.number("casttarget")));
    }

    static Stream<Facts.Fact> operators() {
        return Facts.of("pg_operator").stream()
                .filter(operator -> Routine.isSupported(
                        operator.text("oprname"),
                        Stream.of(operator.number("oprleft"), operator.number("oprright"))
                                .filter(oid -> oid != 0)
                                .toList()));
    }

    private static void type(Facts.Fact type, Sheet sheet) {
        sheet.row().set(type).set("typowner", Oids.FIRST_USER).set("typisdefined", true);
    }

    private static void labels(SqlType type, Sheet sheet) {
        List<String> labels =
                type.detail() instanceof TypeDetail.Enumeration enumeration ? enumeration.labels() : List.of();
        for (int i = 0; i < labels.size(); i++) {
            sheet.row()
                    .set("oid", Oids.of(EnumNamesakes.sourceOf(type).orElse("") + type + "." + labels.get(i)))
                    .set("enumtypid", type.oid())
                    .set("enumsortorder", i + 1.0)
                    .set("enumlabel", labels.get(i));
        }
    }

    private static boolean isAllowed(long from, long to) {
        return CatalogTypes.withOid((int) from)
                .flatMap(source -> CatalogTypes.withOid((int) to)
                        .filter(target -> Resolver.canCast(source, target, CastContext.EXPLICIT)))
                .isPresent();
    }

    private static Sheet builtIn(Facts.Fact fact, String prefix, Sheet sheet) {
        return sheet.row()
                .set(fact)
                .set(prefix + "namespace", Oids.SYSTEM_SCHEMA)
                .set(prefix + "owner", Oids.FIRST_USER);
    }

    private static void collations(Image image, Sheet sheet) {
        Set<Long> listed = new HashSet<>(Facts.byOid("pg_collation").keySet());
        Types.ofColumns(image)
                .filter(type -> type.collated() != null && listed.add(Types.collationOid(type)))
                .forEach(type -> {
                    boolean isIcu = type.collation().letters().provider() == Collation.Provider.ICU;
                    sheet.row()
                            .set("oid", Types.collationOid(type))
                            .set("collname", type.collation().name())
                            .set("collnamespace", Oids.SYSTEM_SCHEMA)
                            .set("collowner", Oids.FIRST_USER)
                            .set("collprovider", isIcu ? 'i' : 'c')
                            .set("collencoding", -1)
                            .set("collisdeterministic", type.collation().deterministic());
                });
    }
}
