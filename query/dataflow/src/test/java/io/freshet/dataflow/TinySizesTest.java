package io.freshet.dataflow;

import io.freshet.dataflow.batch.Sizes;
import io.freshet.testkit.OwnJvm;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every operator again, while chunks, pages and messages fill after a few rows, and so in the middle of every update. */
class TinySizesTest {
    @Test
    void everyBuildAgreesWithPostgres(@TempDir Path folder) throws IOException, InterruptedException {
        OwnJvm.pass(
                folder,
                Map.of(Sizes.TINY_PROPERTY, true, "freshet.steps", 10),
                ViewFilesTest.class.getName() + "#everyBuildAgreesWithPostgres+everyBuildAgreesOnDenseRecursions");
    }
}
