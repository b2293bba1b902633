package io.freshet.checker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.sink.TopicContents.Change;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopicContentsTest {
    private static final Frontier FIRST = Frontier.of("orders", 1);
    private static final Frontier SECOND = Frontier.of("orders", 2);

    private Verdict verdict;
    private TopicContents contents;

    @BeforeEach
    void loadInTwoPieces(@TempDir Path folder) throws IOException {
        verdict = new Verdict(folder.resolve("record"), new PrintWriter(Writer.nullWriter()));
        contents = new TopicContents("topic", verdict);
        contents.apply(List.of(new Change("a", "a1", FIRST)), null);
        contents.apply(List.of(new Change("b", "b1", FIRST)), FIRST);
    }

    @AfterEach
    void close() {
        verdict.close();
    }

    @Test
    void eachKeyKeepsItsLastRow() {
        contents.apply(List.of(), FIRST);
        contents.apply(List.of(new Change("a", "a2", SECOND), new Change("b", null, SECOND)), SECOND);

        assertThat(contents.rows().counts()).isEqualTo(Map.of("a2", 1L));
        assertThat(verdict.violations()).isEmpty();
    }

    @Test
    void aPutThatComesAgainIsCaught() {
        assertCaught(SECOND, new Change("a", "a1", SECOND));
    }

    @Test
    void aTombstoneOfNoRowIsCaught() {
        assertCaught(SECOND, new Change("c", null, SECOND));
    }

    @Test
    void aChangeThatPassesForARepeatIsCaught() {
        assertCaught(SECOND, new Change("a", "a2", SECOND, true));
    }

    @Test
    void anUpdateAsADeleteAndAnInsertIsCaught() {
        assertCaught(SECOND, new Change("a", null, SECOND), new Change("a", "a2", SECOND));
    }

    @Test
    void aChangeInAnotherFrontiersTransactionIsCaught() {
        assertCaught(SECOND, new Change("a", "a2", FIRST));
    }

    @Test
    void aFrontierInTwoTransactionsIsCaught() {
        assertCaught(FIRST, new Change("c", "c1", FIRST));
    }

    @Test
    void aLaterLoadInPiecesIsCaught() {
        assertCaught(null, new Change("c", "c1", SECOND));
    }

    private void assertCaught(Frontier frontier, Change... changes) {
        contents.apply(List.of(changes), frontier);
        assertThat(verdict.violations()).isEqualTo(Map.of(Promise.SENT_ONCE, 1L));
    }
}
