package io.freshet.checker.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.checker.model.Lot;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Shape;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A true record passes, and each way of doctoring it is caught. */
class ShelvesTest {
    private static final long LATE = 1000;

    private final Shelves shelves = new Shelves(2);

    @TempDir
    Path folder;

    /** Ticket 3 aborts. The answer to ticket 4 is lost, and it is found between 21 and 30. Then the second shelf is emptied. */
    @BeforeEach
    void writeTheTrueHistory() {
        for (long ticket = 1; ticket <= 4; ticket++) {
            shelves.askingToCommit(ticket, 100 * ticket);
        }
        shelves.committed(0, new Lot(1, 4), 10, 10);
        shelves.committed(1, new Lot(2, 3), 20, 20);
        shelves.committed(0, new Lot(4, 4), 21, 30);
        shelves.committed(1, Lot.EMPTY, 40, 40);
    }

    @Test
    void rightAnswersPass() throws IOException {
        totalsAt(9);
        totalsAt(10, "0 1 4 10");
        totalsAt(25, "0 1 4 10", "1 2 3 6");
        totalsAt(25, "0 4 4 10", "1 2 3 6");
        totalsAt(40, "0 4 4 10");
        shelves.answered("reader", Shape.PAIRS, 30, rows("4 2 3"), LATE);
        shelves.answered("reader", Shape.PAIRS, 40, rows(), LATE);

        assertThat(broken()).isEmpty();
    }

    @Test
    void aRowOfAnAbortedTransactionIsCaughtThoughNoFrontierFollows() throws IOException {
        shelves.glimpsed("subscriber", 3, LATE);

        assertThat(broken()).containsExactly(Promise.COMMITTED_ONLY);
    }

    @Test
    void aRowThatIsShownBeforeItsCommitIsCaught() throws IOException {
        shelves.glimpsed("subscriber", 2, 199);

        assertThat(broken()).containsExactly(Promise.COMMITTED_ONLY);
    }

    @Test
    void anAbortedTransactionInAJoinIsCaught() throws IOException {
        shelves.answered("reader", Shape.PAIRS, 20, rows("1 3 3"), LATE);

        assertThat(broken()).containsExactlyInAnyOrder(Promise.COMMITTED_ONLY, Promise.ATOMIC);
    }

    @Test
    void halfOfAnUpdateIsCaughtEvenWhileItsPositionIsInDoubt() throws IOException {
        totalsAt(25, "0 4 2 3", "0 1 2 7", "1 2 3 6");

        assertThat(broken()).containsExactly(Promise.ATOMIC);
    }

    @Test
    void aWholeTransactionAtTooEarlyAPositionIsCaught() throws IOException {
        totalsAt(20, "0 4 4 10", "1 2 3 6");

        assertThat(broken()).containsExactly(Promise.ATOMIC);
    }

    @Test
    void aDeleteThatIsShownEarlyIsCaught() throws IOException {
        totalsAt(39, "0 4 4 10");

        assertThat(broken()).containsExactly(Promise.ATOMIC);
    }

    @Test
    void aCommitThatIsMissingIsCaught() throws IOException {
        totalsAt(30, "0 1 4 10", "1 2 3 6");

        assertThat(broken()).containsExactly(Promise.ATOMIC);
    }

    private void totalsAt(long position, String... lines) {
        shelves.answered("reader", Shape.TOTALS, position, rows(lines), LATE);
    }

    private static Rows rows(String... lines) {
        Rows.Builder rows = new Rows.Builder();
        for (String line : lines) {
            rows.add(line.replace(' ', '\t'), 1);
        }
        return rows.build();
    }

    private Set<Promise> broken() throws IOException {
        try (Verdict verdict = new Verdict(folder.resolve("record.gz"), new PrintWriter(Writer.nullWriter()))) {
            shelves.judge(verdict);
            return verdict.violations().keySet();
        }
    }
}
