package io.freshet.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.store.publish.RangeOutput;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatherTest {
    private final Gather gather = new Gather(2);

    /** Adds a piece, and describes what comes out as "step:views", with a full stop if it ends its step. */
    private List<String> add(int branch, long step, long view, int bytes, boolean last) {
        RangeOutput.ViewChanges changes =
                new RangeOutput.ViewChanges(view, new RowBatch(1, new byte[bytes]), RowBatch.EMPTY);
        gather.add(branch, new RangeOutput(new Moment(step, 0, 0, Frontier.of("a", step)), List.of(changes), last));
        List<String> pieces = new ArrayList<>();
        for (RangeOutput piece = gather.poll(); piece != null; piece = gather.poll()) {
            pieces.add(piece.moment().seq() + ":"
                    + piece.changes().stream()
                            .map(RangeOutput.ViewChanges::view)
                            .toList()
                    + (piece.last() ? "." : ""));
        }
        return pieces;
    }

    @Test
    void aBranchThatIsAheadIsKeptOutOfTheCurrentStep() {
        assertThat(add(0, 1, 10, 1, true)).isEmpty();
        assertThat(add(0, 2, 20, 1, true)).isEmpty();
        assertThat(add(1, 1, 11, 1, true)).containsExactly("1:[10, 11].");
        assertThat(add(1, 2, 21, 1, true)).containsExactly("2:[20, 21].");
    }

    @Test
    void aBigStepGoesOnInPiecesAndEndsOnlyWithItsLastBranch() {
        assertThat(add(0, 1, 10, 1 << 20, false)).containsExactly("1:[10]");
        assertThat(add(0, 1, 11, 1 << 20, true)).containsExactly("1:[11]");
        assertThat(add(1, 1, 12, 1, false)).isEmpty();
        assertThat(add(1, 1, 13, 1, true)).containsExactly("1:[12, 13].");
    }
}
