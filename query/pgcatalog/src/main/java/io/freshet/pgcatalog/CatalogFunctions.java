package io.freshet.pgcatalog;

import io.freshet.core.Check;
import io.freshet.expr.CatalogTypes;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.sql.bind.EnumParameters;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that read the catalogs. Each is a pure function of an image, a search path and its arguments. */
public final class CatalogFunctions {
    private static final Map<String, List<SystemObjects.CatalogFunction>> BY_NAME = new HashMap<>();
    private static final Map<String, Defined> BY_SIGNATURE = new HashMap<>();

    private record Defined(List<SqlType> parameters, boolean strict, Body body) {}

    /** Gives what {@link Sheet#datum} takes. */
    @FunctionalInterface
    interface Body {
        @Nullable
        Object apply(Call call);
    }

    static {
        ObjectNames.define();
        Definitions.define();
        Privileges.define();
        Inquiries.define();
    }

    private CatalogFunctions() {}

    /** A declaration reads {@code one other(oid|text, bool) text}: the names, each parameter's choice of types, and the result. */
    static void define(String declaration, Body body) {
        define(declaration, true, body);
    }

    /** @param strict whether a NULL argument makes the result NULL without a call */
    static void define(String declaration, boolean strict, Body body) {
        String[] parts = declaration.split("[()]", -1);
        List<List<SqlType>> overloads = List.of(List.of());
        for (String choices : parts[1].isEmpty() ? new String[0] : parts[1].split(", ", -1)) {
            overloads = overloads.stream()
                    .flatMap(earlier -> Stream.of(choices.split("\\|"))
                            .map(type -> Lists.append(earlier, CatalogTypes.parse(type))))
                    .toList();
        }
        for (String name : parts[0].split(" ", -1)) {
            for (List<SqlType> parameters : overloads) {
                String signature = name + "(" + String.join(", ", Lists.map(parameters, SqlType::toString)) + ")";
                Check.that(
                        BY_SIGNATURE.put(signature, new Defined(parameters, strict, body)) == null,
                        "%s is declared twice",
                        signature);
                BY_NAME.computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(new SystemObjects.CatalogFunction(
                                signature, parameters, CatalogTypes.parse(parts[2].strip())));
            }
        }
    }

    static boolean isDefined(String name) {
        return BY_NAME.containsKey(name);
    }

    public static List<SystemObjects.CatalogFunction> named(String schema, String name) {
        return schema.equals(name.startsWith("_pg_") ? Schemas.STANDARD : Schemas.SYSTEM)
                ? BY_NAME.getOrDefault(name, List.of())
                : List.of();
    }

    public static Datum call(Search search, String signature, List<Datum> arguments) {
        Defined function = Check.notNull(BY_SIGNATURE.get(signature), signature);
        return function.strict && arguments.stream().anyMatch(Datum::isNull)
                ? Datum.NULL
                : Sheet.datum(function.body.apply(new Call(search, function.parameters, arguments)));
    }

    /** For a client that declares a parameter's type as it was told it. An OID that comes from a name alone may mean any enum of that name. */
    public static Optional<SqlType> enumWithOid(Image image, int oid) {
        return Optional.ofNullable(Types.enums(image).get((long) oid))
                .map(type -> EnumNamesakes.sourceOf(type).isPresent()
                        ? EnumNamesakes.inPlans(type)
                        : EnumParameters.byName(type));
    }
}
