package io.freshet.e2e.differential;

import io.freshet.dataflow.batch.Sizes;
import io.freshet.testkit.OwnJvm;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Other random cases, and the listed queries, while chunks, pages and messages fill after a few rows. */
class TinyDifferentialTest {
    @Test
    void viewsEqualPostgresAfterEveryTransaction(@TempDir Path folder) throws IOException, InterruptedException {
        OwnJvm.pass(
                folder,
                Map.of(Sizes.TINY_PROPERTY, true, "differential.first", 1_000_000),
                DifferentialTest.class.getName() + "#viewsEqualPostgresAfterEveryTransaction",
                QueriesTest.class.getName());
    }
}
