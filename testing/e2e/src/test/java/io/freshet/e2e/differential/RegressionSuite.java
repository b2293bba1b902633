package io.freshet.e2e.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Check;
import io.freshet.sql.rel.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Runs the queries of PostgreSQL's regression tests, from the folder {@code -Dregress} (its {@code src/test/regress}), on
 * both sides. {@code -Dregress.files=REGEX} chooses among the files of {@code regress-files.txt}. It writes each query's
 * verdict to {@code verdicts.txt} in {@code -Dregress.out}, and {@code -Dregress.baseline} names such a file from an
 * earlier build. Its right answers must all still be given, and so must those of {@code regress-answered.txt}. Its name keeps it out of a default run.
 */
class RegressionSuite {
    private static final int THREADS = Integer.getInteger("differential.threads", 2);
    private static final Pattern QUERY = Pattern.compile(
            "(?is)[(\\s]*(select|values|table|with)\\b(?!.*\\b(into|update\\s+\\w+\\s+(\\w+\\s+)?set|delete\\s+from)\\b).*");

    /** The files on types try most spellings by storing them. */
    private static final Pattern ONE_VALUE =
            Pattern.compile("(?is)insert into (\\w+)\\s*(?:\\((\\w+)\\))?\\s*values\\s*\\(('[^']*')\\)");

    /** They try others without raising the error. */
    private static final Pattern INPUT_CHECK =
            Pattern.compile("(?is)select (?:\\* from )?pg_input_(?:is_valid|error_info)\\(('[^']*'), '([^']*)'\\)");

    private record Result(String place, String query, Verdict verdict, String detail) {
        @Override
        public String toString() {
            return "== " + verdict + " " + place + "\n" + query + "\n" + detail + "\n";
        }
    }

    private final Path folder =
            Path.of(Check.notNull(System.getProperty("regress"), "-Dregress, the folder of the tests"));

    @Test
    void nothingIsWrongOrBlamedOrAcceptedAndNoAnswerIsLost() throws Exception {
        try (RegressionOracle setup = new RegressionOracle("regress", "template0")) {
            prepare(setup, "test_setup");
        }
        Map<String, Map<String, Verdict>> reviewed = Scripts.lines("regress-reviewed.txt").stream()
                .map(line -> line.split(" ", 4))
                .collect(Collectors.groupingBy(
                        words -> words[0], Collectors.toMap(words -> words[1], words -> Verdict.valueOf(words[2]))));
        List<Callable<List<Result>>> files = Scripts.lines("regress-files.txt").stream()
                .map(line -> List.of(line.split(" ")))
                .filter(names -> names.getFirst().matches(System.getProperty("regress.files", ".*")))
                .<Callable<List<Result>>>map(
                        names -> () -> run(names.getFirst(), names.subList(1, names.size()), reviewed))
                .toList();
        List<Result> results = new ArrayList<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            for (Future<List<Result>> file : threads.invokeAll(files)) {
                results.addAll(file.get());
            }
        }
        Path out = Files.createDirectories(Path.of(System.getProperty("regress.out", "target/regress")));
        Files.write(out.resolve("verdicts.txt"), Lists.map(results, result -> result.place + " " + result.verdict));
        Files.write(
                out.resolve("details.txt"),
                results.stream()
                        .filter(r -> r.verdict != Verdict.RIGHT)
                        .map(result -> new String(result.toString().getBytes(UTF_8), UTF_8))
                        .toList());
        System.out.println(results.size() + " queries: "
                + results.stream()
                        .collect(Collectors.groupingBy(Result::verdict, TreeMap::new, Collectors.counting())));

        String baseline = System.getProperty("regress.baseline");
        Map<String, Verdict> before =
                new HashMap<>(verdicts(baseline == null ? List.of() : Files.readAllLines(Path.of(baseline))));
        for (String line : Scripts.lines("regress-answered.txt")) {
            List<String> words = List.of(line.split(" "));
            words.stream().skip(1).forEach(place -> before.put(words.getFirst() + ":" + place, Verdict.RIGHT));
        }
        assertThat(results).anyMatch(result -> result.verdict == Verdict.RIGHT);
        assertThat(results.stream()
                        .filter(result -> result.verdict.isFault()
                                || (before.get(result.place) == Verdict.RIGHT
                                        && result.verdict != Verdict.RIGHT
                                        && result.verdict != Verdict.OPEN))
                        .map(result -> result.place + " " + result.verdict))
                .as("see %s", out.resolve("details.txt"))
                .isEmpty();
    }

    private static Map<String, Verdict> verdicts(List<String> lines) {
        return lines.stream()
                .map(line -> line.split(" "))
                .collect(Collectors.toMap(words -> words[0], words -> Verdict.valueOf(words[1])));
    }

    private void prepare(RegressionOracle oracle, String file) throws IOException {
        for (PsqlScript.Step step : PsqlScript.read(folder, file)) {
            oracle.run(step);
        }
    }

    private List<Result> run(String file, List<String> prerequisites, Map<String, Map<String, Verdict>> reviewed)
            throws SQLException, IOException {
        List<Result> results = new ArrayList<>();
        Map<Integer, Integer> onLine = new HashMap<>();
        try (RegressionOracle oracle = new RegressionOracle("regress_" + file.replace('.', '_'), "regress")) {
            for (String prerequisite : prerequisites) {
                prepare(oracle, prerequisite);
            }
            for (PsqlScript.Step step : PsqlScript.read(folder, file)) {
                String query = queryOf(step, oracle);
                if (query != null) {
                    int nth = onLine.merge(step.line(), 1, Integer::sum);
                    String place = file + ":" + step.line() + (nth > 1 ? "." + nth : "");
                    Judge.Finding finding = new Judge(oracle, query, reviewed.getOrDefault(place, Map.of())).decide();
                    results.add(new Result(place, query, finding.verdict(), finding.detail()));
                }
            }
        }
        return results;
    }

    /** The query that a step is or stands for, or null. Any other statement is run. */
    private static String queryOf(PsqlScript.Step step, RegressionOracle oracle) throws SQLException, IOException {
        Matcher checked = INPUT_CHECK.matcher(step.sql());
        if (checked.matches()) {
            return "SELECT " + checked.group(1) + "::" + checked.group(2);
        } else if (QUERY.matcher(step.sql()).matches()) {
            return step.sql();
        }
        oracle.run(step);
        Matcher stored = ONE_VALUE.matcher(step.sql());
        return !stored.matches()
                ? null
                : oracle.typeOf(stored.group(1), stored.group(2))
                        .map(type -> "SELECT " + stored.group(3) + "::" + type)
                        .orElse(null);
    }
}
