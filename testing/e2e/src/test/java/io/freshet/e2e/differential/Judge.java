package io.freshet.e2e.differential;

import io.freshet.core.SqlException;
import io.freshet.sql.rel.Lists;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Asks both sides a query, and gives the worse verdict of its one-off run and its view. */
final class Judge {
    record Finding(Verdict verdict, String detail) {}

    private static final Pattern WORD = Pattern.compile("\\w+|[-+*/<>=~!@#%^&|`?]+");
    private static final Pattern INEXACT = Pattern.compile(
            "(?is).*(\\b(sum|avg|var|stddev|covar|corr|regr|a?(sin|cos|tan|cot)[dh2]?\\b|exp|ln|log|pow|cbrt|l?gamma|erf)|\\^|\\|\\|/).*");

    /** Orders to put a table's rows in: by all columns, which is how Freshet breaks ties, and some that are arbitrary. */
    private static final List<String> ORDERS = List.of("*", "t::text DESC", "md5(t::text)", "md5(t::text) DESC");

    private static final Pattern SORT = Pattern.compile("(?i)order by (\\w+(?: desc)?)");

    private final RegressionOracle oracle;
    private final String query;
    private final List<RegressionOracle.Table> tables;
    private final RegressionOracle.Timed expected;
    private final Map<String, Verdict> reviewed;

    /** {@code reviewed} has a reader's verdicts on answers that differ, by their {@link Reply.Rows#digest digests}. */
    Judge(RegressionOracle oracle, String query, Map<String, Verdict> reviewed) throws SQLException {
        this.reviewed = reviewed;
        this.oracle = oracle;
        this.query = query;
        this.tables = oracle.tables(words(query));
        this.expected = oracle.ask(query);
    }

    private static Set<String> words(String text) {
        return WORD.matcher(text)
                .results()
                .flatMap(word -> Stream.of(word.group(), word.group().toLowerCase(Locale.ROOT)))
                .collect(Collectors.toSet());
    }

    Finding decide() throws SQLException {
        Answerer freshet;
        try {
            freshet = new Answerer(tables, expected.now());
        } catch (SqlException refusal) {
            return finding(
                    "on making its table", new Reply.Refusal(refusal.state().code(), refusal.getMessage()));
        }
        String asked = query;
        Reply once = freshet.oneOff(asked);
        if (once instanceof Reply.Refusal refusal
                && refusal.state().equals("42803")
                && expected.reply() instanceof Reply.Rows) {
            asked = onKeyedTables();
            once = freshet.oneOff(asked);
        }
        Finding first = finding("once", once);
        if (first.verdict == Verdict.FOREIGN) {
            // One of the file's functions may have written.
            oracle.forgetTables();
        }
        if (!(once instanceof Reply.Rows rows) || first.verdict.isFault()) {
            return first;
        }
        Finding second = finding("as a view", freshet.asView(asked, rows.columns()));
        return second.verdict.compareTo(first.verdict) > 0 ? second : first;
    }

    /** Only a table, and not the view of its name, can be grouped by its primary key. */
    private String onKeyedTables() {
        String qualified = query;
        for (RegressionOracle.Table table : tables) {
            if (!table.key().isEmpty()) {
                qualified = qualified.replaceAll(
                        "(?i)(from|join|,)\\s+(" + table.name().replace("\"", "") + ")\\b(?!\\.)", "$1 s.$2");
            }
        }
        return qualified;
    }

    private Finding finding(String how, Reply actual) throws SQLException {
        return new Finding(verdict(actual), "Freshet, " + how + ": " + actual + "\nPostgreSQL: " + expected.reply());
    }

    private Verdict verdict(Reply actual) throws SQLException {
        return switch (actual) {
            case Reply.AboutItself _ -> Verdict.FOREIGN;
            case Reply.Refusal refusal
            when expected.reply() instanceof Reply.Refusal right
                    && refusal.state().equals(right.state()) -> Verdict.SAME_ERROR;
            case Reply.Refusal refusal when lacksOwnObject(refusal) -> Verdict.FOREIGN;
            case Reply.Refusal refusal when refusal.state().equals("XX000") -> Verdict.BLAMED;
            case Reply.Refusal _ when expected.reply() instanceof Reply.Refusal -> Verdict.OTHER_ERROR;
            case Reply.Refusal refusal -> refusal.state().equals("0A000") ? Verdict.UNSUPPORTED : Verdict.BLAMED;
            case Reply.Rows rows when expected.reply() instanceof Reply.Rows right -> compare(rows, right);
            case Reply.Rows _ -> Verdict.ACCEPTED;
        };
    }

    /** Whether what Freshet says is missing, which it names first, is something that the file made. */
    private boolean lacksOwnObject(Reply.Refusal refusal) throws SQLException {
        Set<String> named = words(refusal.message().replaceAll("\\(.*|^\\w+ |does not exist", ""));
        return refusal.state().matches("42883|42704|42703|42P01|3F000")
                && oracle.ownNames().stream().anyMatch(named::contains);
    }

    private Verdict compare(Reply.Rows actual, Reply.Rows right) throws SQLException {
        if (!actual.columns().equals(right.columns())) {
            return Verdict.WRONG;
        }
        if (actual.matches(right)) {
            return Verdict.RIGHT;
        }
        if (INEXACT.matcher(query).matches() && actual.withoutLastPlaces().matches(right.withoutLastPlaces())) {
            return Verdict.OPEN;
        }
        for (String order : tables.isEmpty() ? List.<String>of() : Lists.concat(ORDERS, sortedAlready())) {
            if (oracle.askReordered(query, tables, order) instanceof Reply.Rows other && actual.matches(other)) {
                return Verdict.OPEN;
            }
        }
        return reviewed.getOrDefault(actual.digest(), Verdict.WRONG);
    }

    /** PostgreSQL's sort moves ties about, unless its input is in order. */
    private List<String> sortedAlready() {
        return SORT.matcher(query)
                .results()
                .map(sort -> sort.group(1) + ", *")
                .distinct()
                .toList();
    }
}
