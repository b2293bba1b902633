package io.freshet.source;

import static io.freshet.source.SimulatedSource.REPLICAS;
import static io.freshet.source.SimulatedSource.VOTERS;
import static io.freshet.source.SimulatedSource.state;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A dropped table leaves the heap, and is still known to writers and to readers of the log. */
class DroppedTablesTest {
    private final SimulatedSource source = new SimulatedSource(
            1,
            "CREATE TABLE s.gone (id bigint PRIMARY KEY); CREATE TABLE s.kept (id bigint PRIMARY KEY)",
            "consensus.checkpoint_bytes",
            2000,
            "source.window_bytes",
            2000);

    @Test
    void aDroppedTableHasNoMapsAndKeepsItsChangesThroughCheckpointsAndCopies() {
        TableDef gone = source.sql.table("gone");
        source.commit("INSERT INTO s.kept VALUES (0)");
        source.sim.runFor(ofSeconds(1));
        List<Integer> before = VOTERS.stream().map(this::maps).toList();
        source.commit("INSERT INTO s.gone VALUES (1)");
        source.sim.<TransactionResult>await(
                done -> source.writer.begin().commit(List.of(new Operation.Drop(gone)), done));
        source.sim.runFor(ofSeconds(2));
        assertThat(VOTERS.stream().map(this::maps)).isEqualTo(before);

        for (int id = 1; id <= 300; id++) {
            source.commit("INSERT INTO s.kept VALUES (" + id + ")");
        }
        source.sim.runFor(ofSeconds(3));
        VOTERS.forEach(voter -> source.sim.node(voter).restart());
        source.sim.node(REPLICAS.getFirst()).kill();
        source.sim.node(REPLICAS.getFirst()).disk().wipe();
        source.sim.node(REPLICAS.getFirst()).restart();
        source.sim.runFor(ofSeconds(15));
        source.sim.node(REPLICAS.getLast()).kill();

        assertThat(state(source.commit("INSERT INTO s.gone VALUES (2)"))).isEqualTo("42P01");
        assertThat(changedTables(3)).containsExactly("kept", "gone", "gone");
    }

    private int maps(String voter) {
        AtomicInteger maps = new AtomicInteger();
        source.voter(voter).forEachMap(_ -> maps.incrementAndGet());
        return maps.get();
    }

    private List<String> changedTables(long upto) {
        List<String> names = new ArrayList<>();
        return source.sim.await(done -> source.reader.log(0, upto, new SourceReader.Sink<>() {
            @Override
            public void onChunk(List<SourceReader.LoggedChange> changes) {
                changes.forEach(change -> names.add(change.table().name()));
            }

            @Override
            public void onComplete() {
                done.accept(names);
            }

            @Override
            public void onNotKept() {
                done.accept(List.of());
            }
        }));
    }
}
