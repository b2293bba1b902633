package io.freshet.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random paths over random documents, compared with PostgreSQL. */
class JsonPathsTest {
    private static final SqlType JSONPATH = SqlType.of(TypeKind.JSONPATH);
    private static final List<String> FUNCTIONS = List.of(
            "jsonb_path_query_array",
            "jsonb_path_query_array",
            "jsonb_path_query_first",
            "jsonb_path_exists",
            "jsonb_path_match");

    private final Samples samples = new Samples();

    @Test
    void everyFunctionAnswersAsPostgresDoes() throws SQLException {
        int calls = 20_000 * Samples.ROUNDS;
        int withItems = 0;
        int refused = 0;
        try (Oracle oracle = new Oracle()) {
            for (int i = 0; i < calls; i++) {
                String path = one("", "", "strict ") + (chance(4) ? condition("$", 2) : term("$", 2));
                Term call = Term.call(
                        samples.pick(FUNCTIONS),
                        Term.literal(document(3), SqlType.JSONB).asColumn(),
                        Term.unknown(path),
                        Term.unknown("{\"n\": 2, \"s\": \"a\", \"list\": [1, \"ab\"]}"),
                        Term.unknown(one("t", "f")));
                Oracle.Answer ours = Oracle.ours(call);
                withItems += ours.failed() || ours.text() == null || ours.text().matches("\\[]|f") ? 0 : 1;
                refused += ours.failedWith(SqlState.FEATURE_NOT_SUPPORTED) ? 1 : 0;
                boolean mayBeRefused = path.contains("keyvalue");
                oracle.check(
                        call.sql(),
                        ours,
                        (_, theirs) -> ours.equals(theirs)
                                || (mayBeRefused && ours.failedWith(SqlState.FEATURE_NOT_SUPPORTED)));
            }
        }
        assertThat(withItems).isGreaterThan(calls / 10);
        assertThat(refused).isLessThan(calls / 50);
    }

    /** PostgreSQL's text for an operator that a step follows can lack its brackets. */
    @Test
    void aPathIsWrittenAsPostgresWritesIt() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (int i = 0; i < 3000 * Samples.ROUNDS; i++) {
                String path = chance(2) ? condition("$", 2) : term("$", 2);
                oracle.check(
                        Term.literal(path, JSONPATH),
                        (ours, theirs) -> ours.equals(theirs)
                                || (path.contains(" )") && unbracketed(ours).equals(unbracketed(theirs))));
            }
        }
    }

    @Test
    void theLongestAndDeepestPathsRunAndOthersAreRefused() {
        for (String fits : List.of(
                "$" + "[*]".repeat(499), "1" + " + 1".repeat(199), "$" + " ? (exists(@".repeat(99) + "))".repeat(99))) {
            assertThat(Oracle.ours(Term.call("@?", Term.literal("1", SqlType.JSONB), Term.unknown(fits)))
                            .text())
                    .isEqualTo("t");
        }
        for (String beyond : List.of("$" + ".a".repeat(100_000), "(".repeat(100_000), "-".repeat(100_000) + "1")) {
            assertThat(Oracle.ours(Term.literal(beyond, JSONPATH)).text())
                    .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED.code());
        }
    }

    private static String unbracketed(Oracle.Answer answer) {
        return String.valueOf(answer.text()).replaceAll("[()]", "");
    }

    private String document(int depth) {
        return switch (depth == 0 ? 0 : samples.random.nextInt(depth == 3 ? 6 : 3)) {
            case 0 -> chance(4) ? string() : scalar();
            case 1, 3 -> "[" + several(() -> document(depth - 1), ", ") + "]";
            default -> "{" + several(() -> one("\"a\": ", "\"b\": ", "\"id\": ") + document(depth - 1), ", ") + "}";
        };
    }

    private String scalar() {
        return one(
                "0",
                "1",
                "2",
                "-1",
                "2.50",
                "-0.5",
                "3000000000",
                "1e20",
                "true",
                "false",
                "null",
                "\"a\"",
                "\"ab\"",
                "\"12\"");
    }

    private String string() {
        return '"'
                + one(
                        "A\\nb",
                        "é",
                        " 7 ",
                        "1.25e1",
                        "yes",
                        "NaN",
                        "",
                        "2027-01-08",
                        "2027-02-30",
                        "2027-01-08 00:00:00",
                        "2027-01-08T10:30:00.250",
                        "2027-01-08T10:30:00Z",
                        "2027-01-08 12:00:00+01:30")
                + '"';
    }

    /** @param place what a path may start from here */
    private String term(String place, int depth) {
        return switch (samples.random.nextInt(depth == 0 ? 9 : 13)) {
            case 0 -> scalar();
            case 1 -> one("$n", "$s", "$list", "$list", "$n", "$", chance(5) ? "$absent" : "1");
            case 9, 10 -> term(place, depth - 1) + one(" + ", " - ", " * ", " / ", " % ") + term(place, depth - 1);
            case 11 -> one("-", "+") + term(place, depth - 1);
            case 12 ->
                "(" + (chance(3) ? condition(place, depth - 1) : term(place, depth - 1)) + " )"
                        + step(place, depth - 1);
            default -> place + several(() -> step(place, depth), "");
        };
    }

    private String step(String place, int depth) {
        return switch (samples.random.nextInt(depth == 0 ? 6 : 9)) {
            case 0, 1 -> one(".a", ".b");
            case 2 ->
                one(
                        ".*",
                        "[*]",
                        "[*]",
                        ".**",
                        ".**",
                        ".**{1}",
                        ".**{last}",
                        ".**{0 to 1}",
                        ".**{2 to last}",
                        ".**{last to 2}");
            case 3 -> one("[0]", "[last]", "[1 to 2]", "[0, last - 1]", "[-1 to 0.9]", "[*]");
            case 4, 5 ->
                one(
                        ".type()",
                        ".size()",
                        ".abs()",
                        ".floor()",
                        ".ceiling()",
                        ".double()",
                        ".integer()",
                        ".bigint()",
                        ".number()",
                        ".decimal(3, 1)",
                        ".decimal(1)",
                        ".boolean()",
                        ".string()",
                        ".keyvalue()",
                        ".keyvalue().value",
                        ".datetime()",
                        ".date()",
                        ".timestamp()",
                        ".timestamp_tz()");
            case 6 -> "[" + term(place, depth - 1) + "]";
            default -> " ? (" + condition("@", depth - 1) + ")";
        };
    }

    private String condition(String place, int depth) {
        return switch (samples.random.nextInt(depth == 0 ? 7 : 11)) {
            case 0 -> "exists(" + term(place, depth) + ")";
            case 1 -> term(place, depth) + " starts with " + one("\"a\"", "$s", "$list");
            case 2 ->
                term(place, depth) + " like_regex " + one("\"^a\"", "\"^b$\"", "\"a.b\"", "\"\\\\d+\"") + " flag "
                        + one("\"\"", "\"i\"", "\"is\"", "\"m\"", "\"qi\"");
            case 3 -> place + ".**.datetime()" + comparison() + string() + ".datetime()";
            case 7, 8 -> condition(place, depth - 1) + one(" && ", " || ") + condition(place, depth - 1);
            case 9 -> "!(" + condition(place, depth - 1) + ")";
            case 10 -> "(" + condition(place, depth - 1) + ") is unknown";
            default -> term(place, depth) + comparison() + (chance(2) ? scalar() : term(place, depth));
        };
    }

    private String comparison() {
        return one(" == ", " != ", " < ", " <= ", " > ", " >= ");
    }

    private String several(Supplier<String> part, String separator) {
        return IntStream.range(0, samples.random.nextInt(4))
                .mapToObj(_ -> part.get())
                .collect(Collectors.joining(separator));
    }

    private String one(String... choices) {
        return samples.pick(List.of(choices));
    }

    private boolean chance(int oneIn) {
        return samples.random.nextInt(oneIn) == 0;
    }
}
