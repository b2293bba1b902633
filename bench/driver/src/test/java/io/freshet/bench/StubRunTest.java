package io.freshet.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import io.freshet.bench.verify.History;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StubRunTest {
    private static final PrintWriter UNSEEN = new PrintWriter(Writer.nullWriter());

    @TempDir
    static Path folder;

    private static Report report;

    @BeforeAll
    static void run() throws Exception {
        report = StubRun.run(
                new Load(Workload.LUMEN, 1, 0.01, 500), Duration.ofSeconds(1), Duration.ofSeconds(5), folder);
        report.write(folder);
    }

    @Test
    void everyCommitThatTheStubTookIsAcknowledgedAndRecorded() throws Exception {
        assertThat(report.wrongAnswers()).isEmpty();
        assertThat(new ObjectMapper()
                        .readTree(report.json())
                        .get("commits_per_s")
                        .asInt())
                .isPositive();
        assertThat(new History(folder).changedFile(Table.SHIPMENTS)).isNotEmptyFile();
    }

    @Test
    void aReportIsTheSameWhenItIsReadBack() throws Exception {
        assertThat(Merge.of(List.of(Merge.Part.read(folder)), UNSEEN).json()).isEqualTo(report.json());
    }

    @Test
    void aMergeRefusesARecordThatIsGivenTwiceOrIsNone() throws Exception {
        List<Merge.Part> twice = List.of(Merge.Part.read(folder), Merge.Part.read(folder));
        assertThatThrownBy(() -> Merge.of(twice, UNSEEN)).hasMessageContaining("one record of each");
        assertThatThrownBy(() -> Merge.Part.read(folder.resolve("other"))).hasMessageContaining("has no report.json");
    }
}
