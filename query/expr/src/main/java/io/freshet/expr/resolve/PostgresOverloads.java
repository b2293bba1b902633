package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.PostgresCatalog;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Signature;
import io.freshet.expr.function.TypePattern;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** PostgreSQL's own overloads, over all its types. They decide which calls are mistakes. */
final class PostgresOverloads {
    private static final Map<String, List<Signature>> KNOWN = new ConcurrentHashMap<>();

    private PostgresOverloads() {}

    /** None for a name that PostgreSQL lacks. Their results are not known. */
    static List<Signature> of(String name) {
        List<Signature> known = KNOWN.get(name);
        if (known != null) {
            return known;
        }
        List<Signature> signatures = PostgresCatalog.overloads(name).stream()
                .map(PostgresOverloads::parse)
                .toList();
        if (!signatures.isEmpty()) {
            KNOWN.put(name, signatures);
        }
        return signatures;
    }

    private static Signature parse(String parameters) {
        return new Signature(
                Stream.of(parameters.split("[(,.)]"))
                        .filter(type -> !type.isEmpty())
                        .map(PostgresOverloads::pattern)
                        .toList(),
                parameters.contains("..."),
                TypePattern.Family.ANY);
    }

    private static TypePattern pattern(String type) {
        String element = type.replace("[]", "");
        boolean ours = !element.equals("unknown")
                && Stream.of(TypeKind.values())
                        .anyMatch(
                                kind -> kind.isComplete() && kind.catalogName().equals(element));
        return ours
                ? TypePattern.parse(type.replaceFirst("^char\\b", "\"char\""))
                : new TypePattern.Declared(
                        type, PostgresCatalog.categoryOf(type).orElse('A'));
    }

    static boolean takesAbsentType(Signature signature) {
        return signature.parameters().stream()
                .anyMatch(pattern -> pattern instanceof TypePattern.Declared declared
                        && (!declared.name().startsWith("any")
                                || declared.name().endsWith("multirange")));
    }

    /** The "compatible" places need a common type, and the other polymorphic ones the very same. */
    static boolean agree(Signature signature, List<SqlType> types) {
        List<SqlType> same = elements(signature, types, false);
        return same.stream().map(SqlType::oid).distinct().count() <= 1
                && CastRules.commonType(elements(signature, types, true)) != null
                && !(same.isEmpty() && has(signature, "anyenum"::equals));
    }

    /** Whether nothing tells what a polymorphic place stands for. */
    static boolean isIndeterminate(Signature signature, List<SqlType> types) {
        return has(signature, name -> isPolymorphic(name, false))
                && elements(signature, types, false).isEmpty();
    }

    static SqlException indeterminate() {
        return new SqlException(
                SqlState.DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown");
    }

    private static boolean has(Signature signature, Predicate<String> name) {
        return signature.parameters().stream()
                .anyMatch(pattern -> pattern instanceof TypePattern.Declared declared && name.test(declared.name()));
    }

    private static boolean isPolymorphic(String name, boolean compatible) {
        return name.startsWith("any") && !name.equals("any") && name.startsWith("anycompatible") == compatible;
    }

    private static List<SqlType> elements(Signature signature, List<SqlType> types, boolean compatible) {
        List<SqlType> elements = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            SqlType type = types.get(i);
            if (type.kind() != TypeKind.UNKNOWN
                    && signature.parameter(i) instanceof TypePattern.Declared(String name, char _)
                    && isPolymorphic(name, compatible)) {
                TypeKind bound = name.endsWith("range") ? type.kind().boundKind() : null;
                elements.add(bound != null ? SqlType.of(bound) : name.endsWith("array") ? type.scalar() : type);
            }
        }
        return elements;
    }
}
