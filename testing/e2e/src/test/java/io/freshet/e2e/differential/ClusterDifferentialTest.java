package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The random comparison through real processes: {@code -Ddifferential.cluster.cases} seeds from {@code -Ddifferential.first} on. */
class ClusterDifferentialTest {
    private static final long FIRST = Long.getLong("differential.first", 0);
    private static final long CASES = Long.getLong("differential.cluster.cases", 10);

    @Test
    void randomCasesEqualPostgresWhileAColumnComesAndGoes() throws SQLException {
        assertAgreement(
                LongStream.range(FIRST, FIRST + CASES)
                        .mapToObj(CaseGenerator::generate)
                        .toList(),
                Map.of(2, "ALTER TABLE s.t0 ADD COLUMN z integer DEFAULT 7", 5, "ALTER TABLE s.t0 DROP COLUMN z"));
    }

    @Test
    void writtenQueriesEqualPostgres() throws SQLException, IOException {
        List<String> queries = Scripts.lines("queries.sql");
        List<Case.View> views = IntStream.range(0, queries.size())
                .mapToObj(i -> new Case.View("written" + i, Fragment.of(queries.get(i)), List.of(), List.of(0)))
                .toList();
        assertAgreement(
                List.of(CaseGenerator.around(views.getFirst(), QueriesTest.COLUMNS, FIRST + 1)
                        .withViews(views)),
                Map.of());
    }

    private static void assertAgreement(List<Case> cases, Map<Integer, String> alterations) throws SQLException {
        try (Oracle oracle = new Oracle();
                ClusterTrial trial = new ClusterTrial(TestCluster.shared(), oracle, alterations)) {
            int agreed = 0;
            for (Case subject : cases) {
                Outcome outcome = trial.run(subject);
                if (outcome instanceof Outcome.Failed failed) {
                    System.out.println("Shrinking " + failed);
                    throw new AssertionError(Shrinker.report(subject, failed, trial::run));
                }
                agreed += outcome instanceof Outcome.Agreed ? 1 : 0;
            }
            System.out.printf("%d cases agreed, with %d reads in binary%n", agreed, trial.binaryReads());
            assertThat(agreed).as("cases that PostgreSQL accepts").isGreaterThan(cases.size() / 2);
            assertThat(trial.binaryReads()).isPositive();
        }
    }
}
