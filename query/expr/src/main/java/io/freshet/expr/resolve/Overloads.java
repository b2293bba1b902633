package io.freshet.expr.resolve;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Signature;
import io.freshet.expr.function.TypePattern;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses among overloads by the steps of "Type Conversion" in PostgreSQL's manual. */
final class Overloads {
    /** The chosen overload, with its polymorphic places filled in. */
    record Choice(List<SqlType> parameters, SqlType result, Signature signature) {
        /** Whether this place takes a value of any type, so that PostgreSQL gives a literal there none. */
        boolean takesAny(int place) {
            return signature.parameter(place) == TypePattern.Family.ANY;
        }
    }

    private static final char POLYMORPHIC = 'P';
    private static final char STRING = 'S';

    private final String name;
    private final boolean isOperator;
    private final List<SqlType> arguments;

    private Overloads(String name, List<SqlType> arguments) {
        this.name = name;
        this.isOperator = !arguments.isEmpty() && "+-*/<>=~!@#%^&|`?".indexOf(name.charAt(0)) >= 0;
        this.arguments = arguments;
    }

    /** @throws SqlException 42883 if none fits, 42725 if no one fits best, or 0A000 if one that only PostgreSQL has does */
    static Choice choose(String name, List<Signature> signatures, List<SqlType> arguments) {
        Overloads call = new Overloads(name, arguments);
        boolean valid = call.isValidInPostgres();
        List<Signature> viable = call.viable(signatures);
        if (valid && viable.isEmpty()) {
            throw call.unsupported(!signatures.isEmpty());
        }
        return call.instantiate(call.best(viable));
    }

    /** Refuses what PostgreSQL would. False if its catalog can't tell, as for a call of Freshet's own or on an extension's type. */
    private boolean isValidInPostgres() {
        List<Signature> signatures = PostgresOverloads.of(name);
        if (signatures.isEmpty()
                || arguments.stream()
                        .map(type -> type.scalar().kind())
                        .anyMatch(kind -> kind == TypeKind.CITEXT || kind == TypeKind.OPAQUE)) {
            return false;
        }
        Signature chosen = best(viable(signatures));
        if (PostgresOverloads.isIndeterminate(chosen, arguments)) {
            throw PostgresOverloads.indeterminate();
        }
        if (PostgresOverloads.takesAbsentType(chosen)) {
            throw unsupported(signatures.size() > 1);
        }
        return true;
    }

    private List<Signature> viable(List<Signature> signatures) {
        List<Signature> fitting = signatures.stream()
                .filter(signature -> signature.takes(arguments.size()) && fits(signature, arguments))
                .toList();
        return fitting.stream()
                .filter(signature -> fitting.stream().noneMatch(other -> hides(other, signature)))
                .toList();
    }

    private static boolean hides(Signature fixed, Signature variadic) {
        return variadic.variadic() && !fixed.variadic() && fixed.parameters().equals(variadic.parameters());
    }

    private Signature best(List<Signature> viable) {
        if (viable.isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, describe("does not exist"));
        }
        List<Signature> best = viable.size() == 1 ? viable : narrow(viable);
        if (best.size() != 1) {
            throw new SqlException(SqlState.AMBIGUOUS_FUNCTION, describe("is not unique"));
        }
        return best.getFirst();
    }

    private SqlException unsupported(boolean forTheseTypes) {
        return SqlException.unsupported(
                (isOperator ? "the operator " : "the function ") + name + (forTheseTypes ? " for these types" : ""));
    }

    private List<Signature> narrow(List<Signature> viable) {
        List<SqlType> assumed = assumingKnownType();
        if (isOperator) {
            for (Signature signature : viable) {
                if (count(i -> isExactly(signature.parameter(i), assumed.get(i))) == arguments.size()) {
                    return List.of(signature);
                }
            }
        }
        List<Signature> exact = best(viable, s -> count(i -> isExactly(s.parameter(i), arguments.get(i))));
        List<Signature> preferred = best(exact, s -> count(i -> isExactOrPreferred(s.parameter(i), arguments.get(i))));
        List<Signature> byCategory = byCategoryOfUnknowns(preferred);
        return byCategory.size() == 1
                ? byCategory
                : byCategory.stream().filter(s -> fits(s, assumed)).toList();
    }

    /** The arguments, with the unknown ones given the type of the known ones, if those have just one. */
    private List<SqlType> assumingKnownType() {
        List<SqlType> known = arguments.stream()
                .filter(type -> type.kind() != TypeKind.UNKNOWN)
                .map(type -> type.withoutModifier().with(null))
                .distinct()
                .toList();
        return known.size() == 1 ? Collections.nCopies(arguments.size(), known.getFirst()) : arguments;
    }

    /** An unknown argument goes to a string if it can, else to the one category on offer, and to its preferred type. */
    private List<Signature> byCategoryOfUnknowns(List<Signature> candidates) {
        List<Signature> kept = new ArrayList<>(candidates);
        for (int i = 0; i < arguments.size(); i++) {
            if (arguments.get(i).kind() != TypeKind.UNKNOWN) {
                continue;
            }
            int place = i;
            List<TypePattern> offered =
                    candidates.stream().map(s -> s.parameter(place)).toList();
            Set<Character> categories =
                    offered.stream().map(Overloads::category).collect(Collectors.toSet());
            if (categories.size() > 1 && !categories.contains(STRING)) {
                return candidates;
            }
            char category = categories.contains(STRING) ? STRING : category(offered.getFirst());
            boolean hasPreferred = offered.stream().anyMatch(pattern -> isPreferred(pattern, category));
            kept.removeIf(s -> category(s.parameter(place)) != category
                    || (hasPreferred && !isPreferred(s.parameter(place), category)));
        }
        return kept.isEmpty() ? candidates : kept;
    }

    private boolean fits(Signature signature, List<SqlType> types) {
        int fitting = count(i -> switch (signature.parameter(i)) {
            case TypePattern.Exact(SqlType type) -> CastRules.isImplicit(types.get(i), type);
            case TypePattern open -> types.get(i).kind() == TypeKind.UNKNOWN || open.accepts(types.get(i));
        });
        if (fitting < types.size() || !PostgresOverloads.agree(signature, types)) {
            return false;
        }
        if (signature.parameters().stream().anyMatch(Overloads::isRange)
                && count(i -> types.get(i).kind() == TypeKind.UNKNOWN
                                || signature.parameter(i).accepts(types.get(i)))
                        < types.size()) {
            // PostgreSQL's functions of ranges are polymorphic, so nothing is cast for them.
            return false;
        }
        SqlType element = CastRules.commonType(elementTypes(signature, types));
        return element != null
                && (element.kind() == TypeKind.ENUM || !signature.parameters().contains(TypePattern.Family.ANYENUM))
                && !(element.isArray() && signature.parameters().contains(TypePattern.Family.ANYARRAY));
    }

    /** The types that the polymorphic places must agree on. */
    private static List<SqlType> elementTypes(Signature signature, List<SqlType> types) {
        List<SqlType> elements = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            if (signature.parameter(i) == TypePattern.Family.ANYELEMENT
                    || signature.parameter(i) == TypePattern.Family.ANYENUM) {
                elements.add(types.get(i));
            } else if (signature.parameter(i) == TypePattern.Family.ANYARRAY
                    && types.get(i).isArray()) {
                elements.add(types.get(i).elementType());
            }
        }
        return elements;
    }

    private Choice instantiate(Signature signature) {
        SqlType element = Check.notNull(CastRules.commonType(elementTypes(signature, arguments)), "the element type")
                .withoutModifier();
        List<SqlType> parameters = IntStream.range(0, arguments.size())
                .mapToObj(i -> instantiate(signature.parameter(i), element, arguments.get(i)))
                .toList();
        return new Choice(parameters, instantiate(signature.result(), element, SqlType.UNKNOWN), signature);
    }

    private static SqlType instantiate(TypePattern pattern, SqlType element, SqlType given) {
        return switch (pattern) {
            case TypePattern.Exact(SqlType type) -> type;
            case TypePattern.Family.ANYELEMENT, TypePattern.Family.ANYENUM -> element;
            case TypePattern.Family.ANYARRAY -> element.array();
            case TypePattern.Declared _ -> throw new IllegalArgumentException("not one of Freshet's overloads");
            case TypePattern.Family.ANY, TypePattern.Family.ANYNONARRAY ->
                given.kind() == TypeKind.UNKNOWN ? SqlType.TEXT : given;
        };
    }

    private int count(IntPredicate ofArgument) {
        return (int) IntStream.range(0, arguments.size()).filter(ofArgument).count();
    }

    private static List<Signature> best(List<Signature> candidates, ToIntFunction<Signature> score) {
        int top = candidates.stream().mapToInt(score).max().orElseThrow();
        return candidates.stream()
                .filter(candidate -> score.applyAsInt(candidate) == top)
                .toList();
    }

    private static boolean isRange(TypePattern pattern) {
        return pattern instanceof TypePattern.Exact(SqlType type) && type.kind().boundKind() != null;
    }

    private static boolean isExactly(TypePattern pattern, SqlType type) {
        return pattern instanceof TypePattern.Exact && pattern.accepts(type);
    }

    private static boolean isExactOrPreferred(TypePattern pattern, SqlType type) {
        return isExactly(pattern, type) || isPreferred(pattern, type.kind().category());
    }

    private static boolean isPreferred(TypePattern pattern, char category) {
        return pattern instanceof TypePattern.Exact(SqlType type)
                && type.kind().isPreferred()
                && category(pattern) == category;
    }

    private static char category(TypePattern pattern) {
        return switch (pattern) {
            case TypePattern.Exact(SqlType type) -> type.kind().category();
            case TypePattern.Declared declared -> declared.category();
            case TypePattern.Family _ -> POLYMORPHIC;
        };
    }

    private String describe(String verdict) {
        List<String> types = arguments.stream()
                .map(type -> type.withoutModifier().toString())
                .toList();
        if (!isOperator) {
            return "function " + name + "(" + String.join(", ", types) + ") " + verdict;
        }
        return "operator " + verdict + ": " + (types.size() == 2 ? types.getFirst() + " " : "") + name + " "
                + types.getLast();
    }
}
