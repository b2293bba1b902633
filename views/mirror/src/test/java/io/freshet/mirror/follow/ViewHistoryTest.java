package io.freshet.mirror.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.mirror.contents.Changes;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The view has one row, which is its position. */
class ViewHistoryTest {
    private static final long HEAD = 1000;
    private static final long ROOM_BYTES = 500;

    @Test
    void recalledStepsWithNoRoomAreAddedUpForThoseWhoWait() {
        List<Long> awaited = List.of(1L, 400L, HEAD - 1);
        ViewHistory history = new ViewHistory(new Pins(), at(HEAD));
        for (long position = HEAD; position > 1; position--) {
            history.prepend(stepTo(position), awaited.contains(position - 1), ROOM_BYTES);
        }
        history.append(stepTo(HEAD + 1));

        assertThat(history.byteSize()).isLessThan(2 * ROOM_BYTES);
        assertThat(history.since(at(300))).isNull();
        for (long position : awaited) {
            Changes changes = Objects.requireNonNull(history.since(at(position)));
            RowBag rest = new RowBag();
            rest.subtract(change(position, HEAD + 1));
            changes.batches().forEach(rest::add);
            Pieces<RowBatch> summed = Pieces.of(changes.bags()).flatMap(RowBag::piecesOf);
            for (RowBatch rows = summed.next(); rows != null; rows = summed.next()) {
                rest.add(rows);
            }
            assertThat(rest.size()).isZero();
        }
    }

    private static ViewStep stepTo(long position) {
        return new ViewStep(
                at(position - 1), new Moment(position, 0, 0, at(position)), List.of(change(position - 1, position)));
    }

    private static RowBatch change(long from, long to) {
        return RowBatch.builder()
                .add(-1, new RowBuilder().addWord(from))
                .add(1, new RowBuilder().addWord(to))
                .build();
    }

    private static Frontier at(long position) {
        return Frontier.of("a", position);
    }
}
