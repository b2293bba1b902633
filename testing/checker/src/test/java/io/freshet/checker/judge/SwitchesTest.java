package io.freshet.checker.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In each history, definition 0 is seen up to position 5, and definition 1 from there on. */
class SwitchesTest {
    private Verdict verdict;
    private Switches switches;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        verdict = new Verdict(folder.resolve("record.gz"), new PrintWriter(Writer.nullWriter()));
        switches = new Switches(verdict);
        switches.saw(at(4), 0, 0);
        switches.saw(at(5), 0, 0);
        switches.saw(at(5), 1, 0);
    }

    @AfterEach
    void close() {
        verdict.close();
    }

    @Test
    void allowsARefusalOfTheLastFrontierBeforeASwitch() {
        switches.couldNotResume(at(5), 0);
        assertThat(broken()).isEmpty();
    }

    @Test
    void catchesARefusalOfAnEarlierFrontier() {
        switches.couldNotResume(at(4), 0);
        assertThat(broken()).containsExactly(Promise.RESUMABLE);
    }

    @Test
    void catchesAnOldDefinitionAtALaterFrontier() {
        switches.saw(at(6), 0, 0);
        assertThat(broken()).containsExactly(Promise.REPLACED);
    }

    @Test
    void catchesAnOldDefinitionInALaterRead() {
        switches.saw(at(5), 0, switches.known());
        assertThat(broken()).containsExactly(Promise.REPLACED);
    }

    @Test
    void catchesARefusedDefinitionThatTookOver() {
        switches.refused(1);
        assertThat(broken()).containsExactly(Promise.REPLACED);
    }

    private Set<Promise> broken() {
        switches.judge();
        return verdict.violations().keySet();
    }

    private static Sighting at(long position) {
        return new Sighting("client", View.table("orders"), null, Frontier.of("orders", position), null);
    }
}
