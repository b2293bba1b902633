package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/**
 * Runs the seeds from {@code -Ddifferential.first} on, {@code -Ddifferential.cases} of them, on {@code
 * -Ddifferential.threads} threads.
 */
class DifferentialTest {
    private static final long FIRST = Long.getLong("differential.first", 0);
    private static final long CASES = Long.getLong("differential.cases", 400);
    private static final int THREADS = Integer.getInteger("differential.threads", 2);
    private static final int MAX_FAILURES = Integer.getInteger("differential.failures", 3);

    private static final int CASES_BETWEEN_REPORTS = 20_000;

    private final AtomicLong nextSeed = new AtomicLong(FIRST);
    private final List<String> failures = Collections.synchronizedList(new ArrayList<>());
    private final Map<String, Integer> skipped = new TreeMap<>();
    private final Map<Aim, Integer> aims = new TreeMap<>();
    private long agreed;
    private long checks;
    private long nonEmpty;

    @Test
    void viewsEqualPostgresAfterEveryTransaction() throws Exception {
        runCases(false);
    }

    @Test
    void soDoViewsOverPlainViewsAndFunctionsOnceThoseAreReplaced() throws Exception {
        runCases(true);
    }

    private void runCases(boolean wraps) throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            Callable<Void> task = () -> runSeeds(wraps);
            for (Future<Void> done : threads.invokeAll(Collections.nCopies(THREADS, task))) {
                done.get();
            }
        }
        System.out.println(summary());
        assertThat(String.join("\n", failures)).isEmpty();
        assertThat(agreed).as("cases that neither side refused").isGreaterThan(CASES / 2);
        assertThat(nonEmpty).as("checks with something to compare").isGreaterThan(checks / 3);
    }

    private Void runSeeds(boolean wraps) throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (long seed = nextSeed.getAndIncrement();
                    seed < FIRST + CASES && failures.size() < MAX_FAILURES;
                    seed = nextSeed.getAndIncrement()) {
                Case subject = CaseGenerator.generate(seed);
                switch (Trial.run(subject, oracle, wraps)) {
                    case Outcome.Agreed outcome -> count(subject.aim(), outcome);
                    case Outcome.Skipped(String reason) -> skip(reason);
                    case Outcome.Failed failed ->
                        fail("Seed " + seed + ", "
                                + Shrinker.report(subject, failed, smaller -> Trial.run(smaller, oracle, wraps)));
                }
            }
        }
        return null;
    }

    /** A long run shows what it finds, and how far it is, as it goes. */
    private void fail(String report) {
        System.out.println(report);
        failures.add(report);
    }

    private synchronized void count(Aim aim, Outcome.Agreed outcome) {
        aims.merge(aim, 1, Integer::sum);
        checks += outcome.checks();
        nonEmpty += outcome.nonEmpty();
        if (++agreed % CASES_BETWEEN_REPORTS == 0) {
            System.out.println(summary());
        }
    }

    private synchronized String summary() {
        return "%d cases agreed in %d checks, %d of them not empty. %d failed. Aims: %s. Skipped: %s"
                .formatted(agreed, checks, nonEmpty, failures.size(), aims, skipped);
    }

    private synchronized void skip(String reason) {
        skipped.merge(reason.replaceAll("\"[^\"]*\"", "_"), 1, Integer::sum);
    }
}
