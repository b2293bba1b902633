package io.freshet.expr;

import io.freshet.core.SqlState;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.Signature;
import io.freshet.expr.function.TypePattern;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Calls everything in the catalog, so a new function is compared with PostgreSQL as soon as it is declared. */
class FunctionsTest {
    /** Their last bits depend on the C library that PostgreSQL was built with. */
    private static final Set<String> APPROXIMATE = Set.of(
            "^", "pow", "power", "exp", "ln", "log", "log10", "cbrt", "||/", "sin", "cos", "tan", "cot", "asin", "acos",
            "atan", "atan2", "sinh", "cosh", "tanh", "sind", "cosd", "tand", "cotd", "asind", "acosd", "atand",
            "atan2d");
    /** Their integers are kept small, since a result grows with them or PostgreSQL's own arithmetic wraps. */
    private static final Set<String> GROWING = Set.of("repeat", "lpad", "rpad", "round", "trunc", "right");

    /** They refuse some inputs by name. */
    private static final Set<String> PARTIAL = Set.of("to_char", "to_number");

    private static final List<SqlType> ELEMENTS = List.of(SqlType.INT4, SqlType.NUMERIC, SqlType.TEXT);

    private final Samples samples = new Samples();

    /** Enums exist only in followed databases, and are tested with those. */
    static List<String> names() {
        return Builtins.names().stream()
                .filter(name -> !name.startsWith("$") && !name.startsWith("enum_"))
                .map(Builtins::unrevised)
                .distinct()
                .toList();
    }

    @ParameterizedTest
    @MethodSource("names")
    void everyOverload(String name) throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (Signature signature : Builtins.signatures(name)) {
                for (int i = 0; i < 60 * Samples.ROUNDS; i++) {
                    SqlType element = samples.pick(ELEMENTS);
                    int count = signature.parameters().size() + (signature.variadic() ? samples.random.nextInt(4) : 0);
                    List<Term> arguments = IntStream.range(0, count)
                            .mapToObj(place ->
                                    argument(name, place, draw(signature.parameter(place), element), signature))
                            .toList();
                    oracle.check(Term.call(name, arguments), agreement(name, signature));
                }
            }
        }
    }

    /** Arguments of other types, and quoted literals, must lead to the same overload or the same refusal. */
    @ParameterizedTest
    @MethodSource("names")
    void resolution(String name) throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (Signature signature : Builtins.signatures(name)) {
                for (int i = 0; i < 20 * Samples.ROUNDS; i++) {
                    SqlType element = samples.pick(ELEMENTS);
                    List<Term> arguments = signature.parameters().stream()
                            .map(parameter -> nullNear(draw(parameter, element)))
                            .toList();
                    boolean open = leavesRangeOpen(signature, arguments);
                    oracle.check(
                            Term.call(name, arguments),
                            (ours, theirs) -> ours.equals(theirs) || (open && isOtherRefusal(ours, theirs)));
                }
            }
        }
    }

    /** Whether the overload takes a range, and only quoted literals stand where it does. */
    private static boolean leavesRangeOpen(Signature signature, List<Term> arguments) {
        List<Term> ranges = IntStream.range(0, arguments.size())
                .filter(place -> signature.parameter(place) instanceof TypePattern.Exact(SqlType type)
                        && type.kind().category() == 'R')
                .mapToObj(arguments::get)
                .toList();
        return !ranges.isEmpty()
                && ranges.stream()
                        .allMatch(range -> range.sql().equals(Term.unknown(null).sql()));
    }

    /** We have an overload for each range, where PostgreSQL has one that is polymorphic. */
    private static boolean isOtherRefusal(Oracle.Answer ours, Oracle.Answer theirs) {
        return ours.failedWith(SqlState.AMBIGUOUS_FUNCTION) && theirs.failedWith(SqlState.DATATYPE_MISMATCH);
    }

    private Term nullNear(SqlType type) {
        if (samples.random.nextInt(4) == 0) {
            return Term.unknown(null);
        }
        List<SqlType> near = Samples.TYPES.stream()
                .filter(other -> other.kind().category() == type.kind().category()
                        && other.kind() != TypeKind.OID
                        && other.kind() != TypeKind.TIME)
                .toList();
        return Term.literal(null, samples.random.nextBoolean() ? type : samples.pick(near));
    }

    private static BiPredicate<Oracle.Answer, Oracle.Answer> agreement(String name, Signature signature) {
        if (name.equals("abbrev")
                && signature.parameter(0) instanceof TypePattern.Exact(SqlType type)
                && type.kind() == TypeKind.CIDR) {
            // Only an IPv6 cidr is refused.
            return (ours, theirs) -> String.valueOf(theirs.text()).contains(":")
                    ? ours.failedWith(SqlState.FEATURE_NOT_SUPPORTED)
                    : ours.equals(theirs);
        }
        return APPROXIMATE.contains(name)
                ? Oracle.Answer::isCloseTo
                : (ours, theirs) -> ours.equals(theirs)
                        || (PARTIAL.contains(name) && ours.failedWith(SqlState.FEATURE_NOT_SUPPORTED));
    }

    private SqlType draw(TypePattern pattern, SqlType element) {
        return switch (pattern) {
            case TypePattern.Exact(SqlType type) -> type;
            case TypePattern.Family.ANYELEMENT, TypePattern.Family.ANYENUM -> element;
            case TypePattern.Family.ANYARRAY -> element.array();
            case TypePattern.Declared _ -> throw new IllegalArgumentException("not one of Freshet's patterns");
            case TypePattern.Family.ANY -> samples.pick(Samples.TYPES);
            case TypePattern.Family.ANYNONARRAY ->
                samples.pick(Samples.TYPES.stream().filter(t -> !t.isArray()).toList());
        };
    }

    private Term argument(String name, int place, SqlType type, Signature signature) {
        if (name.equals("timezone") && type.equals(SqlType.INTERVAL)) {
            return Term.literal(samples.pick(List.of("-08:00", "5:45", "1 day")), type);
        }
        if (name.startsWith("regexp_") && type.equals(SqlType.INT4)) {
            return Term.literal(samples.pick(List.of("0", "1", "1", "1", "1", "2", "2", "5")), type)
                    .asColumn();
        }
        if (name.equals("circle") && place == 1) {
            // PostgreSQL too makes a circle of a negative radius, and can't read it back.
            return Term.call("abs", samples.term(type));
        }
        if (name.startsWith("convert_") && place == 1) {
            return Term.literal("UTF8", type);
        }
        String vocabulary = type.equals(SqlType.TEXT) ? vocabulary(name, place, signature) : null;
        if (vocabulary != null) {
            return Term.literal(samples.pick(Samples.lines(vocabulary)), type).asColumn();
        }
        if (type.equals(SqlType.INT4) && (GROWING.contains(name) || name.startsWith("make_"))) {
            return Term.literal(Integer.toString(samples.random.nextInt(-2, 14)), type)
                    .asColumn();
        }
        return samples.term(type);
    }

    /** The file of samples for a text argument that has a language of its own. */
    private static @Nullable String vocabulary(String name, int place, Signature signature) {
        return switch (name) {
            case "extract", "date_part", "date_trunc" -> place == 0 ? "units" : "zones";
            case "to_number" -> place == 0 ? "formatted-numbers" : "number-formats";
            case "timezone", "make_timestamptz", "date_add", "date_subtract" -> "zones";
            case "encode", "decode" -> place == 0 ? "encoded" : "encodings";
            case "format" -> place == 0 ? "format-strings" : null;
            case "to_char" ->
                signature.parameter(0).accepts(SqlType.TIMESTAMP)
                                || signature.parameter(0).accepts(SqlType.TIMESTAMPTZ)
                                || signature.parameter(0).accepts(SqlType.INTERVAL)
                        ? "time-formats"
                        : "number-formats";
            case "to_date", "to_timestamp" -> place == 0 ? "formatted-times" : "time-input-formats";
            case "~", "!~", "~*", "!~*", "substring" -> place == 1 ? "regexes" : null;
            case "regexp_like",
                    "regexp_match",
                    "regexp_count",
                    "regexp_split_to_array",
                    "regexp_substr",
                    "regexp_instr" -> place == 0 ? null : place == 1 ? "regexes" : "regex-flags";
            case "regexp_replace" ->
                place == 0
                        ? null
                        : List.of("regexes", "replacements", "regex-flags").get(Math.min(place, 3) - 1);
            default -> null;
        };
    }

    @Test
    void ageKeepsDaysThatFillTheEarlierMonth() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            oracle.check(Term.call("age", Term.literal("2024-08-31", SqlType.TIMESTAMP), Term.unknown("2002-11-01")));
        }
    }

    @Test
    void patternsMatchAsInPostgres() throws SQLException {
        List<String> pieces = List.of("a", "b", "é", "%", "_", "|", "b*", "(a|ab)", "[ab]", "[^a]", "a{2}", ".", "\\%");
        try (Oracle oracle = new Oracle()) {
            for (int i = 0; i < 1500 * Samples.ROUNDS; i++) {
                Term text = Term.literal(joined(List.of("a", "a", "b", "é", "%", ".")), SqlType.TEXT)
                        .asColumn();
                oracle.check(Term.call("~~", text, Term.unknown(joined(List.of("a", "b", "%", "%", "_", "\\%")))));
                oracle.check(Term.call("~", text, Term.call("similar_to_escape", Term.unknown(joined(pieces)))));
                oracle.check(Term.call(
                        "regexp_replace",
                        text,
                        Term.unknown(joined(pieces)),
                        Term.unknown("<\\&>"),
                        Term.unknown("g")));
            }
        }
    }

    private String joined(List<String> pieces) {
        return Stream.generate(() -> samples.pick(pieces))
                .limit(samples.random.nextInt(5))
                .collect(Collectors.joining());
    }
}
