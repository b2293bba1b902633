package io.freshet.expr.resolve;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.expr.function.Signature;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * PostgreSQL's functions, so that a call of one that we lack is told from a mistake. {@code postgres-functions.txt} has
 * each name with the numbers of arguments that it takes, where + means "or more".
 */
final class AbsentFunctions {
    private static final Map<String, List<String>> COUNTS = load();

    /** The parameters of the overloads that we lack although we have another with as many. */
    private static final Map<String, List<String>> OVERLOADS = Map.of(
            "bit_length", List.of("bytea"),
            "reverse", List.of("bytea"),
            "btrim", List.of("bytea, bytea"),
            "ltrim", List.of("bytea, bytea"),
            "rtrim", List.of("bytea, bytea"),
            "position", List.of("bytea, bytea"),
            "like_escape", List.of("bytea, bytea"),
            "overlay", List.of("bytea, bytea, int4..."),
            "substring", List.of("text, text, text"),
            "overlaps", List.of("time, interval, time, interval"));

    private AbsentFunctions() {}

    /** Refuses a call that none of our signatures takes, if PostgreSQL might take it. */
    static void check(String name, List<Signature> signatures, int arguments, Predicate<Signature> fits) {
        if (OVERLOADS.getOrDefault(name, List.of()).stream()
                .map(parameters -> Signature.parse("(" + parameters + ") any"))
                .anyMatch(fits)) {
            throw SqlException.unsupported("the function " + name + " for these types");
        }
        if (signatures.stream().noneMatch(signature -> signature.takes(arguments))
                && existsInPostgres(name, arguments)) {
            throw SqlException.unsupported(
                    Character.isJavaIdentifierStart(name.charAt(0))
                            ? "the function " + name + (signatures.isEmpty() ? "" : " with " + arguments + " arguments")
                            : "the operator " + name);
        }
    }

    private static boolean existsInPostgres(String name, int arguments) {
        return COUNTS.getOrDefault(name, List.of()).stream()
                .anyMatch(count -> count.endsWith("+")
                        ? arguments >= Integer.parseInt(count.replace("+", ""))
                        : arguments == Integer.parseInt(count));
    }

    private static Map<String, List<String>> load() {
        try (InputStream list = Check.notNull(
                AbsentFunctions.class.getResourceAsStream("postgres-functions.txt"), "the list of functions")) {
            return Stream.of(new String(list.readAllBytes(), StandardCharsets.UTF_8).split("\\s+"))
                    .map(entry -> entry.split(":", 2))
                    .collect(Collectors.toMap(entry -> entry[0], entry -> List.of(entry[1].split(","))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
