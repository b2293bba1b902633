package io.freshet.expr;

import io.freshet.core.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random regular expressions over a small alphabet, where nearly every match can be divided in several ways. */
class RegexesTest {
    private static final List<String> ATOMS =
            List.of("a", "a", "b", "b", "c", ".", "[ab]", "[^a]", "\\w", "\\s", "\\W", "A", " ", "\\n", "😀");
    private static final List<String> CONSTRAINTS = List.of("^", "$", "\\y", "\\Y", "\\m", "\\M", "\\A", "\\Z");
    private static final List<String> OPENINGS = List.of("(", "(", "(", "(?:", "(?:");
    private static final List<String> LOOKS = List.of("(?=", "(?!", "(?<=", "(?<!");
    private static final List<String> QUANTIFIERS =
            List.of("", "", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{1,2}", "{0,2}?", "{1,1}?", "{2,}", "{0}");
    private static final List<String> NOISE = List.of(
            "(",
            ")",
            "[",
            "]",
            "{",
            "}",
            "^",
            "-",
            "*",
            "?",
            "|",
            "\\",
            "1",
            "0",
            "8",
            ",",
            ":",
            "a",
            "x",
            "d",
            "b",
            "[:alpha:]",
            "[.a.]",
            "[=a=]",
            "(?i)",
            "(?#",
            "#",
            " ",
            "***=",
            "u0061");

    private final Samples samples = new Samples();
    private final SplittableRandom random = samples.random;

    @Test
    void matchesAndGroupsArePostgresOwn() throws SQLException {
        compare(() -> pattern(2), List.of("g", "g", "gi", "gn", "gp", "gw"));
    }

    @Test
    void backReferencesMatchTheSameText() throws SQLException {
        compare(
                () -> "(" + pattern(0) + ")" + pattern(0).replace('|', 'b') + "\\1"
                        + samples.pick(List.of("", "+", "*", "{2}")),
                List.of("g", "gi"));
    }

    @Test
    void oddSpellingsAreReadOrRefusedAlike() throws SQLException {
        compare(() -> some(1 + random.nextInt(6), () -> samples.pick(NOISE)), List.of("g", "gx", "gq"));
    }

    private void compare(Supplier<String> patterns, List<String> flags) throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (int i = 0; i < 3000 * Samples.ROUNDS; i++) {
                String text = some(
                        random.nextInt(9),
                        () -> samples.pick(List.of("a", "a", "a", "b", "b", "c", "A", " ", "\n", "😀", "-", "1")));
                oracle.check(
                        Term.call(
                                "regexp_replace",
                                Stream.of(text, patterns.get(), "<\\&|\\1|\\2|\\3>", samples.pick(flags))
                                        .map(argument -> Term.literal(argument, SqlType.TEXT))
                                        .toList()),
                        (ours, theirs) -> ours.equals(theirs)
                                || (ours.failedWith(SqlState.FEATURE_NOT_SUPPORTED) && theirs.failed()));
            }
        }
    }

    private String pattern(int depth) {
        String branch = some(1 + random.nextInt(3), () -> switch (random.nextInt(depth == 0 ? 8 : 14)) {
            case 0 -> samples.pick(CONSTRAINTS);
            case 8 -> samples.pick(LOOKS) + pattern(0) + ")";
            case 9, 10, 11, 12, 13 -> samples.pick(OPENINGS) + pattern(depth - 1) + ")" + samples.pick(QUANTIFIERS);
            default -> samples.pick(ATOMS) + samples.pick(QUANTIFIERS);
        });
        return random.nextInt(5) == 0 ? branch + "|" + pattern(depth) : branch;
    }

    private static String some(int count, Supplier<String> piece) {
        return Stream.generate(piece).limit(count).collect(Collectors.joining());
    }
}
