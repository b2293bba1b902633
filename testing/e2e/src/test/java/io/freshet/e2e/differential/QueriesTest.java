package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs each line of {@code queries.sql}, which has what the generator doesn't write, through random histories. */
class QueriesTest {
    private static final int HISTORIES = Integer.getInteger("differential.histories", 3);
    static final List<Type> COLUMNS =
            List.of(Type.INTEGER, Type.INTEGER, Type.INTEGER, Type.TEXT, Type.NUMERIC, Type.DATE, Type.INTERVAL);

    @Test
    void everyQueryEqualsPostgresAfterEveryTransaction() throws SQLException, IOException {
        List<String> failures = new ArrayList<>();
        try (Oracle oracle = new Oracle()) {
            for (String query : Scripts.lines("queries.sql")) {
                Case.View view = new Case.View("v", Fragment.of(query), List.of(), List.of(0));
                for (int seed = 0; seed < HISTORIES; seed++) {
                    Case subject = CaseGenerator.around(view, COLUMNS, query.hashCode() + (long) seed);
                    switch (Trial.run(subject, oracle)) {
                        case Outcome.Agreed _ -> {}
                        case Outcome.Skipped(String reason) -> failures.add(query + "\n" + reason);
                        case Outcome.Failed failed ->
                            failures.add(Shrinker.report(subject, failed, smaller -> Trial.run(smaller, oracle)));
                    }
                }
            }
        }
        assertThat(String.join("\n", failures)).isEmpty();
    }
}
