package io.freshet.pgcatalog;

import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.access.Privilege;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ObjectNameType;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.Sql;
import io.freshet.sql.rel.Lists;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A function or an aggregate.
 *
 * @param row its columns of {@code pg_proc}, as far as built-in ones have them
 * @param made null for one that is built in
 */
record Routine(QualifiedName name, Facts.Fact row, InlinedDef.@Nullable Function made) {
    private static final long RECORD = 2249;
    private static final Map<Long, Facts.Fact> ALL_OF_POSTGRES = Facts.byOid("pg_proc");
    private static final Pattern VOLATILITY = Pattern.compile("(?i) LANGUAGE sql\\b.*\\b(immutable|stable)\\b");
    private static final Pattern PARALLEL =
            Pattern.compile("(?i) LANGUAGE sql\\b.*\\bparallel\\s+(safe|restricted)\\b");

    /** Those that Freshet has, and those that the listed types, casts and operators refer to. */
    private static final class BuiltIn {
        static final Map<Long, Routine> BY_OID = list();

        private static Map<Long, Routine> list() {
            Set<Long> referredTo = Stream.of(
                            Types.builtIns().stream()
                                    .flatMap(type -> Stream.of(
                                                    "typinput",
                                                    "typoutput",
                                                    "typreceive",
                                                    "typsend",
                                                    "typmodin",
                                                    "typmodout",
                                                    "typsubscript")
                                            .map(type::number)),
                            Stream.of("enum_in", "enum_out", "enum_recv", "enum_send")
                                    .map(Routine::builtInOid),
                            TypeListings.casts().map(cast -> cast.number("castfunc")),
                            TypeListings.operators().map(operator -> operator.number("oprcode")))
                    .flatMap(oids -> oids)
                    .collect(Collectors.toSet());
            Map<Long, Routine> routines = new TreeMap<>();
            for (Facts.Fact row : Facts.of("pg_proc")) {
                if (referredTo.contains(row.oid()) || isSupported(row.text("proname"), row.numbers("proargtypes"))) {
                    routines.put(
                            row.oid(), new Routine(new QualifiedName(Schemas.SYSTEM, row.text("proname")), row, null));
                }
            }
            return routines;
        }
    }

    static boolean isSupported(String name, List<Long> parameters) {
        return parameters.stream().allMatch(Types::isSupported)
                && (Sql.isBuiltIn(name) || CatalogFunctions.isDefined(name));
    }

    static Collection<Routine> builtIns() {
        return BuiltIn.BY_OID.values();
    }

    /** As a {@code regproc}. */
    static Datum builtInName(long oid) {
        Facts.Fact row = ALL_OF_POSTGRES.get(oid);
        return row == null ? Datum.of(oid) : ObjectNameType.of(oid, row.text("proname"));
    }

    static long builtInOid(String name) {
        return Facts.of("pg_proc").stream()
                .filter(row -> row.text("proname").equals(name))
                .findFirst()
                .orElseThrow()
                .oid();
    }

    /** Those that CREATE FUNCTION has made in the schemas that the role may use, by their OIDs. */
    static Map<Long, Routine> made(Image image) {
        return image.once(Routine.class, () -> {
            Map<Long, Routine> routines = new LinkedHashMap<>();
            for (InlinedDef each : image.catalog.inlined()) {
                if (each instanceof InlinedDef.Function function
                        && image.catalog
                                .rights()
                                .allows(
                                        image.role,
                                        Privilege.USAGE,
                                        image.catalog
                                                .schemaNamed(function.name().schema())
                                                .orElseThrow())) {
                    routines.put(image.oids.of(function.id()), of(image, function));
                }
            }
            return routines;
        });
    }

    private static Routine of(Image image, InlinedDef.Function function) {
        Facts.Fact row = new Facts.Fact(
                        Map.of("prokind", "f", "proname", function.name().name()))
                .with("oid", image.oids.of(function.id()))
                .with("proisstrict", function.strict() ? 't' : 'f')
                .with("proretset", function.returnsSet() ? 't' : 'f')
                .with("provolatile", initial(VOLATILITY, function, 'v'))
                .with("proparallel", initial(PARALLEL, function, 'u'))
                .with(
                        "prorettype",
                        function.columns().size() == 1
                                ? function.columns().getFirst().type().oid()
                                : RECORD)
                .with(
                        "proargtypes",
                        String.join(" ", Lists.map(function.signature(), type -> Integer.toString(type.oid()))));
        return new Routine(function.name(), row, function);
    }

    private static char initial(Pattern option, InlinedDef.Function function, char otherwise) {
        Matcher matcher = option.matcher(function.header());
        return matcher.find() ? Character.toLowerCase(matcher.group(1).charAt(0)) : otherwise;
    }

    static Optional<Routine> find(Image image, long oid) {
        return Optional.ofNullable(made(image).get(oid)).or(() -> Optional.ofNullable(BuiltIn.BY_OID.get(oid)));
    }

    /** The overloads of a name. */
    static List<Routine> named(Image image, QualifiedName name) {
        Map<QualifiedName, List<Routine>> byName = image.once(
                "routines by name",
                () -> Stream.concat(builtIns().stream(), made(image).values().stream())
                        .collect(Collectors.groupingBy(Routine::name)));
        return byName.getOrDefault(name, List.of());
    }

    long oid() {
        return row.oid();
    }

    List<Long> parameterTypes() {
        return row.numbers("proargtypes");
    }

    /** The columns of RETURNS TABLE, or none. */
    List<ColumnDef> tableColumns() {
        return made == null || made.columns().getFirst().name().isEmpty() ? List.of() : made.columns();
    }

    /** Whether a function of this name has the same parameters, and so could hide it. */
    Predicate<QualifiedName> twinIn(Image image) {
        return other -> named(image, other).stream()
                .anyMatch(twin -> twin.parameterTypes().equals(parameterTypes()));
    }
}
