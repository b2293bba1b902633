package io.freshet.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.freshet.bench.data.ChorusData;
import io.freshet.bench.data.Source;
import io.freshet.bench.data.Workload;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChorusTest {
    @Test
    void noTwoViewsDifferOnlyInConstants() {
        assertThat(Workload.CHORUS.views())
                .extracting(view -> view.query().replaceAll("'[^']*'|\\b\\d+\\b", "?"))
                .hasSize(240)
                .doesNotHaveDuplicates();
    }

    @Test
    void everyCommitChangesARowAndEachSourceGetsItsShare() {
        int count = 50_000;
        Commits commits = Commits.on(ChorusData.generate(1, 0.01));
        Map<Source, Integer> bySource = new EnumMap<>(Source.class);
        for (int i = 0; i < count; i++) {
            Commit commit = commits.next();
            Change change = commit.changes().getFirst();
            assertThat(change.after()).isNotEqualTo(change.before());
            commits.acknowledge(commit);
            bySource.merge(commit.source(), 1, Integer::sum);
        }

        for (Source source : Workload.CHORUS.sources()) {
            assertThat((double) bySource.get(source) / count).isCloseTo(source.share(), within(0.01));
        }
    }
}
