package io.freshet.mirror.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Exprs;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.KeyColumns;
import io.freshet.mirror.contents.RunMemory;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.plan.Plan;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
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
        Env env = new Simulation(1, SimClusters.of(List.of(), 1, 1, 1)).tool("gateway");
        RunMemory memory = new RunMemory(env, 1 << 30, List::of);
        KeyColumns none = Filter.compile(
                        new ViewDef(1, "v", "", List.of(), new Plan.Values(List.of(), List.of()), List.of()),
                        Exprs.TRUE)
                .keyColumns();
        ViewHistory history =
                new ViewHistory(new Pins(), at(HEAD), () -> new ViewContents(env, memory, none, () -> {}));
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
            assertThat(changes.bags()).isEmpty();
            assertThat(changes.runs()).isEmpty();
            assertThat(rest.size()).isZero();
        }
    }

    private static ViewStep stepTo(long position) {
        return new ViewStep(
                at(position - 1),
                new Moment(position, 0, 0, at(position)),
                Changes.of(List.of(change(position - 1, position))));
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
