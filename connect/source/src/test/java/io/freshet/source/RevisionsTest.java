package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Statements that were bound to different revisions of a table, as those of a gateway that is cut off are. */
class RevisionsTest {
    private static final String SCHEMA = "CREATE TABLE s.t (id bigint PRIMARY KEY, n bigint)";

    private final SimulatedSource source = new SimulatedSource(1, SCHEMA);
    private final Statements stale = new Statements(SimulatedSource.NAME, SCHEMA);

    private String commit(Operation operation) {
        return SimulatedSource.state(
                source.sim.await(done -> source.writer.begin().commit(List.of(operation), done)));
    }

    @Test
    void staleWritesKeepTheColumnsThatTheyDoNotKnow() {
        source.sql.alter("ALTER TABLE s.t ADD tier text DEFAULT 'basic'");
        source.commit("INSERT INTO s.t VALUES (1, 1, 'gold'), (2, 2, 'silver')");

        commit(stale.operation("UPDATE s.t SET id = 11, n = n + 10 WHERE id = 1"));
        commit(stale.operation(
                "INSERT INTO s.t AS t VALUES (2, 5), (3, 3) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n"));

        assertThat(source.select("SELECT * FROM s.t")).containsExactly("11,11,gold", "2,7,silver", "3,3,basic");
    }

    @Test
    void aStaleInsertLacksARequiredColumnEvenAfterAFailover() {
        source.sql.alter("ALTER TABLE s.t ADD must bigint NOT NULL");
        commit(new Operation.Alter(source.sql.table("t")));
        source.commit("INSERT INTO s.t VALUES (1, 1, 1)");
        source.sim.node(source.primary()).kill();

        assertThat(commit(stale.operation("INSERT INTO s.t VALUES (2, 2)"))).isEqualTo("23502");
        assertThat(commit(stale.operation("UPDATE s.t SET n = 5"))).isEqualTo("ok");
        assertThat(source.select("SELECT * FROM s.t")).containsExactly("1,5,1");
    }

    @Test
    void anIndexOnAnAddedColumnCoversTheRowsThatLackIt() {
        source.load("t", 1, 10, id -> new long[] {id, id});
        source.sql.alter("ALTER TABLE s.t ADD code bigint DEFAULT 7");
        source.load("t", 11, 5000, id -> new long[] {id, id, id});

        // The third scan starts the index.
        for (int scan = 0; scan < 6; scan++) {
            commit(stale.operation("INSERT INTO s.t VALUES (" + -scan + ", 0)"));
            assertThat(source.select("SELECT * FROM s.t WHERE code = 7")).hasSize(11 + scan);
            source.sim.runFor(Duration.ofSeconds(1));
        }
    }
}
